package group

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const headPrefix = "groups/head/"

// slowCounts is a catalog that holds up each read of all groups' heads, and nothing else.
type slowCounts struct {
	catalog.Catalog
	hold func(context.Context) error
}

func (s slowCounts) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	if slices.Contains(ranges, catalog.Prefix(headPrefix)) {
		if err := s.hold(ctx); err != nil {
			return catalog.View{}, err
		}
	}
	return s.Catalog.Read(ctx, at, ranges...)
}

func TestGroupsAreMadeThoughNoCountEverEnds(t *testing.T) {
	simulate(t, func(w *world) {
		w.catalog = slowCounts{w.catalog, func(ctx context.Context) error { return backoff.Sleep(ctx, time.Hour) }}
		b := w.limited()
		began := time.Now()
		w.commit(b, outside, 1)
		if took := time.Since(began); took > 20*time.Second {
			t.Errorf("the first group took %v", took)
		}
	})
}

func TestAGroupGrowsThoughNoCountEverEnds(t *testing.T) {
	simulate(t, func(w *world) {
		var isSlow atomic.Bool
		w.catalog = slowCounts{w.catalog, func(ctx context.Context) error {
			if isSlow.Load() {
				return backoff.Sleep(ctx, time.Hour)
			}
			return nil
		}}
		w.commit(w.limited(), outside, 1)
		isSlow.Store(true)
		w.restartLimited()

		began := time.Now()
		if err := w.commitAs("eve", "g", 1, 4096); err != nil || time.Since(began) > 2*maxGrowthWait {
			t.Errorf("a large commit took %v, and got %v", time.Since(began), err)
		}
	})
}

func TestABrokerThatWasPausedInACountSoonCountsAgain(t *testing.T) {
	simulate(t, func(w *world) {
		const pause = 10 * time.Minute
		var isPausing atomic.Bool
		w.catalog = slowCounts{w.catalog, func(context.Context) error {
			if isPausing.Swap(false) {
				time.Sleep(pause) // which no timeout ends
			}
			return nil
		}}
		paused := w.limited()
		w.commit(paused, outside, 1)
		time.Sleep(2 * minRecountGap)
		isPausing.Store(true)
		_ = w.commitAs("eve", "interrupted", 0, 0) // it may time out
		time.Sleep(pause + time.Minute)

		counts := paused.countsBegun()
		if err := w.commitAs("eve", "new", 0, 0); err != nil {
			t.Fatal(err)
		}
		if paused.countsBegun() == counts {
			t.Error("a minute after its pause, it made a group without a count")
		}
	})
}

func (b *broker) countsBegun() uint64 {
	b.census.mu.Lock()
	defer b.census.mu.Unlock()
	return b.census.counts
}

func TestADamagedHeadHoldsUpNoNewGroupAndLiftsNoLimit(t *testing.T) {
	simulate(t, func(w *world) {
		must(w.catalog.Commit(w.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(headPrefix+"damaged", []byte("noise"))}}))
		w.limited()
		w.fill("eve", "a")
		w.restartLimited()
		if err := w.commitAs("bob", "bobs", 0, 0); err != nil {
			t.Errorf("another user: %v", err)
		}
		if err := w.commitAs("eve", "more", 0, 4096); !errors.Is(err, limit.ErrExceeded) {
			t.Errorf("a user at the limit asked for another group, and got %v", err)
		}
	})
}
