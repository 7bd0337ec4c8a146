package attack

import "context"

// EmptyMessages sends Protobuf messages that have no bytes, and so a zero for each of 990 columns.
func EmptyMessages(ctx context.Context, t Target) error {
	schema := `syntax = "proto3"; message M { ` + numbered(990, "int64 f%[1]d = %[1]d;", " ") + ` }`
	const firstMessage = 0
	return t.bursts(ctx, "PROTOBUF", schema, 500_000, []byte{firstMessage})
}
