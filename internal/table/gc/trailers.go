package gc

// A lean entry needs its claim for as long as it is in the catalog, which in a quiet band can be a day. The
// events beside that claim must not stay so long. So a trailer that is needed outlives its segment, by itself.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxTrailerLinger is how long beyond the horizon a segment may stay for its trailer, or the grace period if that is less.
	// A band that takes five entries a second has been trimmed by then, so few trailers need a PUT.
	maxTrailerLinger = 2 * time.Minute
	// bandsAtOnce bounds the entries that a pass holds.
	bandsAtOnce = 4
)

// addPointers notes the trailers below the horizon that the catalog's entries point at.
//
// It needs no one revision. No entry can newly point below the horizon, and one that has been trimmed meanwhile needs nothing.
func (s *Sweeper) addPointers(ctx context.Context, needed *nameSet, topics *topic.Set, horizon cluster.Generation) error {
	var ranges []catalog.Range
	for _, id := range topics.LanesInUse() {
		ranges = append(ranges, id.Band().After(0))
	}
	for ranges := range slices.Chunk(slices.Compact(ranges), bandsAtOnce) {
		view, err := s.cfg.Catalog.Read(ctx, catalog.Latest, ranges...)
		if err != nil {
			return err
		}
		for _, item := range slices.Concat(view.Ranges...) {
			// A damaged entry may point at any trailer, and a repair will bring it back.
			e, err := lane.DecodeBandItem(item)
			if err != nil {
				return err
			}
			if e.Pointer != nil && below(e.Pointer.Trailer.Object, horizon) {
				first, _, _ := segment.ParseName(e.Pointer.Trailer.Object)
				needed.pointers[first] = e.Pointer
				needed.add(e.Pointer.Saved())
			}
		}
	}
	return nil
}

// saveTrailers returns those of some segments whose trailers are not needed, or are now stored by themselves.
func (s *Sweeper) saveTrailers(ctx context.Context, segments []objstore.Object, needed *nameSet, horizon cluster.Generation) []objstore.Object {
	linger := cluster.Generation(min(s.cfg.Grace, maxTrailerLinger) / cluster.Tick)
	pointerAt := func(object objstore.Object) *lane.Pointer {
		first, _, _ := segment.ParseName(object.Name)
		return needed.pointers[first]
	}

	log := lane.Log{Store: s.cfg.Store}
	saved := map[*lane.Pointer]*bool{}
	var saves errgroup.Group
	saves.SetLimit(trailersAtOnce)
	for _, object := range segments {
		p := pointerAt(object)
		if p == nil || saved[p] != nil || !below(object.Name, max(horizon, linger)-linger) {
			continue
		}
		done := new(bool)
		saved[p] = done
		saves.Go(func() error {
			if err := log.SaveTrailer(ctx, p); err != nil {
				return fmt.Errorf("saving a trailer: %w", err)
			}
			*done = true
			return nil
		})
	}
	// Such a segment stays, and must not keep all the others.
	if err := saves.Wait(); err != nil && ctx.Err() == nil {
		s.cfg.Logger.Warn("garbage collection keeps some segments for their claims; will retry", "error", err)
	}
	return slices.DeleteFunc(segments, func(object objstore.Object) bool {
		p := pointerAt(object)
		return p != nil && (saved[p] == nil || !*saved[p])
	})
}
