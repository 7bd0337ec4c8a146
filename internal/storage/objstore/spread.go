package objstore

import (
	"context"
	"fmt"
	"hash/crc32"
	"iter"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// keyRanges is how many parts Spread divides a folder into.
const keyRanges = 16

// Spread returns the path of a name in a folder that takes many requests.
//
// Amazon limits the requests for each range of keys, and splits a busy range only slowly. Names
// that rise with time would all go to the last one. So a digit of the name's hash comes first.
func Spread(folder, name string) string {
	return fmt.Sprintf("%s%x/%s", folder, crc32.ChecksumIEEE([]byte(name))%keyRanges, name)
}

// KeyRanges returns the folders among which Spread divides a folder.
func KeyRanges(folder string) []string {
	ranges := make([]string, keyRanges)
	for i := range ranges {
		ranges[i] = fmt.Sprintf("%s%x/", folder, i)
	}
	return ranges
}

type afterKey struct{}

// ListAfter is List for the objects whose names come after a given one.
func ListAfter(ctx context.Context, s Store, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		// The name travels in the context. It only saves requests, so a Store may ignore it.
		for object, err := range s.List(context.WithValue(ctx, afterKey{}, after), prefix) {
			if err == nil && object.Name <= after {
				continue
			}
			if !yield(object, err) {
				return
			}
		}
	}
}

// startAfter returns the parameter of that name for a listing, or nil.
func startAfter(ctx context.Context) *string {
	if after, _ := ctx.Value(afterKey{}).(string); after != "" {
		return aws.String(after)
	}
	return nil
}
