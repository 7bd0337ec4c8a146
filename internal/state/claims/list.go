package claims

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// maxPassedOver is how many unwanted objects in a row a listing goes through before it skips ahead. That is
// one page, so a small cluster needs one request for all key ranges. With no sweep there may be millions.
const maxPassedOver = 1000

// ListGenerations yields the objects of a folder whose generations are at least from and below end. They are in
// the order of their generations only within each key range (see objstore.Spread). An error ends the sequence.
func ListGenerations(ctx context.Context, store objstore.Store, folder string, from, end cluster.Generation) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		// listAfter returns where to go on, or "" when there is no more to do.
		listAfter := func(after string) string {
			passedOver := 0
			for object, err := range objstore.ListAfter(ctx, store, folder, after) {
				if err != nil {
					yield(object, err)
					return ""
				}
				generation, ours := cluster.GenerationOf(object.Name)
				switch {
				case !ours:
				case from <= generation && generation < end:
					passedOver = 0
					if !yield(object, nil) {
						return ""
					}
				case passedOver < maxPassedOver:
					passedOver++
				default:
					return skipFrom(object.Name, generation, from)
				}
			}
			return ""
		}
		for after := listAfter(""); after != ""; {
			after = listAfter(after)
		}
	}
}

// skipFrom returns a name after which the next wanted object comes, given an unwanted one.
func skipFrom(object string, generation, from cluster.Generation) string {
	keyRange := path.Dir(object) + "/"
	if generation < from {
		return max(object, nameBefore(keyRange, from))
	}
	return max(object, keyRange+"g~")
}

// ListSegments returns the objects of segment.Folder from a generation on, fences included.
// It lists them twice and returns both listings, since what a short one has missed would be lost for good.
func ListSegments(ctx context.Context, store objstore.Store, from cluster.Generation) ([]objstore.Object, error) {
	return listEachTwice(ctx, from, []listing{func(ctx context.Context) iter.Seq2[objstore.Object, error] {
		return ListGenerations(ctx, store, segment.Folder, from, cluster.NoObjects)
	}})
}

// listSegmentsAtOnce is ListSegments for when a whole cluster waits. If they
// do not fit one page, it lists all key ranges side by side.
func listSegmentsAtOnce(ctx context.Context, store objstore.Store, from cluster.Generation) ([]objstore.Object, error) {
	listed, err := listEachTwice(ctx, from, []listing{func(ctx context.Context) iter.Seq2[objstore.Object, error] {
		return firstPage(store.List(ctx, segment.Folder))
	}})
	if !errors.Is(err, errMorePages) {
		return listed, err
	}

	// Names of earlier releases are in the folder itself, and sort after the key ranges.
	var listings []listing
	for _, folder := range append(objstore.KeyRanges(segment.Folder), segment.Folder) {
		listings = append(listings, func(ctx context.Context) iter.Seq2[objstore.Object, error] {
			return objstore.ListAfter(ctx, store, folder, nameBefore(folder, from))
		})
	}
	return listEachTwice(ctx, from, listings)
}

type listing func(context.Context) iter.Seq2[objstore.Object, error]

// listEachTwice makes all listings side by side, and returns their segments from a generation on.
func listEachTwice(ctx context.Context, from cluster.Generation, listings []listing) ([]objstore.Object, error) {
	twice := slices.Concat(listings, listings)
	listed := make([][]objstore.Object, len(twice))
	requests, ctx := errgroup.WithContext(ctx)
	for i, list := range twice {
		requests.Go(func() error {
			for object, err := range list(ctx) {
				if err != nil {
					return fmt.Errorf("listing the segments: %w", err)
				}
				if generation, ours := cluster.GenerationOf(object.Name); ours && generation >= from {
					listed[i] = append(listed[i], object)
				}
			}
			return nil
		})
	}
	err := requests.Wait()
	return slices.Concat(listed...), err
}

var errMorePages = errors.New("the listing fills a page")

// firstPage ends a listing with errMorePages before that needs a second request.
func firstPage(objects iter.Seq2[objstore.Object, error]) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		count := 0
		for object, err := range objects {
			count++
			if err == nil && count == maxPassedOver {
				err = errMorePages
			}
			if !yield(object, err) || err != nil {
				return
			}
		}
	}
}

// nameBefore returns a name that sorts just before those of a generation.
func nameBefore(keyRange string, g cluster.Generation) string {
	return fmt.Sprintf("%sg%08x", keyRange, uint32(g))
}
