package claims

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxPassedOver is how many older segments a listing goes through. With no sweep there may be millions.
	maxPassedOver       = 5000
	maxParallelListings = 16
)

// listFrom returns at least the segments from a generation on.
func listFrom(ctx context.Context, store objstore.Store, from cluster.Generation) (listed []objstore.Object, _ error) {
	passedOver := 0
	for object, err := range store.List(ctx, segment.Folder) {
		if err != nil {
			return nil, err
		}
		listed = append(listed, object)
		if generation, ours := cluster.GenerationOf(object.Name); ours && generation < from {
			passedOver++
		}
		if passedOver > maxPassedOver {
			break
		}
	}
	if passedOver <= maxPassedOver {
		return listed, nil
	}
	return listPrefixes(ctx, store, prefixesFrom(from))
}

// prefixesFrom returns about a hundred, which cover each generation from one on once.
func prefixesFrom(from cluster.Generation) []string {
	digits := fmt.Sprintf("%08x", uint32(from))
	prefixes := []string{segment.Folder + "g" + digits}
	for i := range digits {
		for _, digit := range "0123456789abcdef" {
			if digit > rune(digits[i]) {
				prefixes = append(prefixes, segment.Folder+"g"+digits[:i]+string(digit))
			}
		}
	}
	return prefixes
}

func listPrefixes(ctx context.Context, store objstore.Store, prefixes []string) ([]objstore.Object, error) {
	listed := make([][]objstore.Object, len(prefixes))
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(maxParallelListings)
	for i, prefix := range prefixes {
		listings.Go(func() error {
			for object, err := range store.List(ctx, prefix) {
				if err != nil {
					return err
				}
				listed[i] = append(listed[i], object)
			}
			return nil
		})
	}
	err := listings.Wait()
	return slices.Concat(listed...), err
}
