package evolve

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// Try reports whether any of the values that were seen fits a schema, and returns that with the
// Messages of those that do. Other binary values can begin as if they named one, and must not
// give their table its columns.
func Try(s *shred.Sighted, schema shred.Schema) (_ shred.Schema, fits bool) {
	trial := schema
	if schema.Type == shred.Protobuf {
		trial.Messages = slices.Concat(schema.Messages, s.Messages())
	}
	layout, err := Evolve(shred.Layout{Extra: true}, []shred.Schema{trial})
	if err != nil {
		return schema, false
	}
	return s.Fit(layout, schema)
}
