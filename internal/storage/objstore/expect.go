package objstore

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrChanged refuses a PUT whose body is not what its caller has verified. Nothing was sent.
var ErrChanged = errors.New("the body changed in memory before it was uploaded")

type expectedKey struct{}

// Expecting has a PUT store only a body with a CRC-32C. The store checks that same sum, so
// no moment is left at which a bit can flip unseen. It travels in the context, through every Store that wraps another.
func Expecting(ctx context.Context, sum uint32) context.Context {
	return context.WithValue(ctx, expectedKey{}, sum)
}

// checksumOf returns the CRC-32C of a PUT's body, unless another is expected.
func checksumOf(ctx context.Context, name string, data []byte) (uint32, error) {
	sum := crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
	if expected, isSet := ctx.Value(expectedKey{}).(uint32); isSet && sum != expected {
		return 0, fmt.Errorf("put %s: %w", name, ErrChanged)
	}
	return sum, nil
}
