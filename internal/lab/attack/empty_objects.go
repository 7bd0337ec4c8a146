package attack

import (
	"context"
	"strings"
)

// EmptyObjects sends [{},{},...] under an ordinary JSON Schema, whose objects have 180
// optional members. Each value stays just within what its size allows.
func EmptyObjects(ctx context.Context, t Target) error {
	element := `{"type":"object","properties":{` + numbered(180, `"f%d":{"type":"string"}`, ",") + `}}`
	schema := `{"type":"object","properties":{"items":{"type":"array","items":` + element + `}}}`
	return t.bursts(ctx, "JSON", schema, 2_000, []byte(`{"items":[`+strings.Repeat("{},", 9_999)+`{}]}`))
}
