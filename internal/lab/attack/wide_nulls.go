package attack

import (
	"context"
	"encoding/binary"
)

// WideNulls sends Avro values of eight bytes, each an array of 2,300 records that have 900 null fields.
func WideNulls(ctx context.Context, t Target) error {
	element := `{"type":"record","name":"E","fields":[` + numbered(900, `{"name":"f%d","type":"null"}`, ",") + `]}`
	schema := `{"type":"record","name":"R","fields":[{"name":"a","type":{"type":"array","items":` + element + `}}]}`
	return t.bursts(ctx, "AVRO", schema, 50_000, append(binary.AppendVarint(nil, 2_300), 0))
}
