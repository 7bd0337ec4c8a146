package restore

// Log objects have entries as the catalog did, so a lean one tells of its producers only through its claim.
// A lane that lacks one such claim keeps no producer, and holds them all: see holdProducers.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// maxParallelTrails is low, since each has megabytes.
const maxParallelTrails = 16

// completeLean gives the lean entries since each lane's checkpoint their producers.
func (b *builder) completeLean(ctx context.Context) error {
	// A claim is called lost only if several reads have failed.
	err := damage.Insist(ctx, func() error { return b.completeFromTrailers(ctx) })
	if !damage.Is(err) {
		return err
	}
	if err := b.completeFromTrails(ctx); err != nil {
		return err
	}
	if lacking := b.leanEntries(); len(lacking) > 0 && b.HadCatalogLog() && !b.fromFile {
		b.report(fmt.Errorf("the producers of lane %d cannot be read from its claims: %w", lacking[0].Lane, err))
	}
	return nil
}

// leanEntries returns those that the lanes' producers still wait for.
func (b *builder) leanEntries() (lean []*lane.Entry) {
	for _, id := range slices.Sorted(maps.Keys(b.lanes)) {
		for _, e := range b.lanes[id].producers.entries {
			if e.Pointer != nil {
				lean = append(lean, e)
			}
		}
	}
	return lean
}

func (b *builder) completeFromTrailers(ctx context.Context) error {
	whole, err := lane.Log{Store: b.store}.Whole(ctx, b.leanEntries())
	for _, e := range whole {
		b.lanes[e.Lane].producers.entries[e.Position] = e
	}
	return err
}

// completeFromTrails is for a restore from an older checkpoint than the sweep went by. Later ones have trimmed the
// entries, and the sweep has had their segments. Their trails have the claims, though nothing at hand names those.
func (b *builder) completeFromTrails(ctx context.Context) error {
	type place struct {
		band     lane.Band
		position lane.Position
	}
	waiting := map[place][]*lane.Entry{}
	oldest := cluster.NoObjects
	for _, e := range b.leanEntries() {
		at := place{e.Lane.Band(), e.Position}
		waiting[at] = append(waiting[at], e)
		generation, _ := cluster.GenerationOf(e.Block.Segment)
		oldest = min(oldest, generation)
	}

	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallelTrails)
	for object := range b.objects {
		// A sequencer's generation can be behind its writer's.
		if generation, _ := cluster.GenerationOf(object); !lane.IsTrail(object) || generation+unsweptGenerations < oldest {
			continue
		}
		reads.Go(func() error {
			var trimmed []*lane.BandEntry
			err := damage.Insist(ctx, func() (err error) {
				_, trimmed, err = lane.Log{Store: b.store}.ReadBandTrail(ctx, 0, lane.Extent{Object: object})
				return err
			})
			if damage.Is(err) {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			for _, claim := range trimmed {
				for _, e := range waiting[place{claim.Band, claim.Position}] {
					if e.Pointer.IsAt(claim) {
						b.lanes[e.Lane].producers.entries[e.Position] = e.With(claim).Clone()
					}
				}
			}
			return err
		})
	}
	return reads.Wait()
}
