package gc

// A lean entry needs its claim until a checkpoint covers it, which in a band without a sequencer can take a day. The
// events beside that claim must not stay so long. So a trailer that is needed outlives its segment, by itself.

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// maxTrailerLinger is how long beyond the horizon a segment may stay for its trailer, or the grace period if that is less.
// A busy band has been trimmed by then, so few trailers need a PUT.
const maxTrailerLinger = 2 * time.Minute

// A trailerUse is a lean entry's pointer at a trailer.
type trailerUse struct {
	*lane.Pointer
	// toLoad says that some lane cannot load without that trailer. Otherwise it only
	// helps to trace old retries, and is kept as long as the trimmed entries are.
	toLoad bool
}

// addPointers notes the trailers below the horizon that the catalog's entries point at.
//
// It needs no one revision. No entry can newly point below the horizon, and a checkpoint only ever lessens what is needed.
func (s *Sweeper) addPointers(ctx context.Context, needed *nameSet, topics *topic.Set, horizon cluster.Generation) error {
	lanes := map[lane.Band][]lane.ID{}
	for _, id := range topics.LanesInUse() {
		lanes[id.Band()] = append(lanes[id.Band()], id)
	}
	for band, inUse := range lanes {
		// A damaged entry fails the pass. It may point at any trailer, and a repair will bring it back.
		stored, err := lane.Log{Catalog: s.cfg.Catalog}.ReadBand(ctx, band)
		if err != nil {
			return err
		}
		for _, e := range stored.Entries {
			if e.Pointer != nil && below(e.Pointer.Trailer.Object, horizon) {
				isUncovered := func(id lane.ID) bool {
					return e.Filled(id) != 0 && e.Position > stored.Checkpoints[id.InBand()].Position
				}
				needed.addTrailer(trailerUse{e.Pointer, slices.ContainsFunc(inUse, isUncovered)})
			}
		}
	}
	return nil
}

func (n *nameSet) addTrailer(use trailerUse) {
	if use.toLoad {
		n.add(use.Saved())
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if first, _, _ := segment.ParseName(use.Trailer.Object); !n.trailers[first].toLoad {
		n.trailers[first] = use
	}
}

// saveTrailers returns those of some segments whose trailers are not needed, or are now stored by themselves.
func (s *Sweeper) saveTrailers(ctx context.Context, segments []objstore.Object, needed *nameSet, horizon cluster.Generation) []objstore.Object {
	var mu sync.Mutex
	judged, spent := map[string]bool{}, map[string]bool{} // by copy 0; spent is guarded by mu
	var saves errgroup.Group
	saves.SetLimit(trailersAtOnce)
	for _, object := range segments {
		first, _, _ := segment.ParseName(object.Name)
		use, isUsed := needed.trailers[first]
		if !isUsed || judged[first] || !below(first, s.lingering(horizon, maxTrailerLinger)) {
			continue
		}
		judged[first] = true
		saves.Go(func() (err error) {
			if use.toLoad || !below(first, s.lingering(horizon, maxCheckpointLinger)) {
				err = lane.Log{Store: s.cfg.Store}.SaveTrailer(ctx, use.Pointer)
			}
			mu.Lock()
			defer mu.Unlock()
			spent[first] = err == nil || !use.toLoad && damage.Is(err)
			if spent[first] {
				return nil
			}
			return err
		})
	}
	// Such a segment stays, and must not keep all the others.
	if err := saves.Wait(); err != nil && ctx.Err() == nil {
		s.cfg.Logger.Warn("garbage collection cannot save some segments' claims, and keeps them; will retry", "error", err)
	}
	return slices.DeleteFunc(segments, func(object objstore.Object) bool {
		first, _, _ := segment.ParseName(object.Name)
		_, isUsed := needed.trailers[first]
		return isUsed && !spent[first]
	})
}

// lingering returns the horizon for objects that stay for the grace period more, but no longer than most.
func (s *Sweeper) lingering(horizon cluster.Generation, most time.Duration) cluster.Generation {
	linger := cluster.Generation(min(s.cfg.Grace, most) / cluster.Tick)
	return max(horizon, linger) - linger
}
