package cluster

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
)

// withNode plays a scene with a member that keeps to one run, as a broker's or a compactor's does.
func withNode(t *testing.T, play func(t *testing.T, f *fleet, m *member, told *atomic.Bool)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{t: t, address: addressOf(catalog.NewMemory()), store: objstore.NewFaulty(objstore.NewMemory(), 1)}
		f.restartCatalog()
		m := f.start(1)
		var told atomic.Bool
		succeeded(0, m.keepToOneRun(func() { told.Store(true) }))
		time.Sleep(Tick) // of simulated time, in which the writes of its start end
		play(t, f, m, &told)
	})
}

// Its caches and its waits for the catalog log would take the new history's revisions for the lost one's.
func TestANodeThatHasSeenALostRevisionAnswersNothingMore(t *testing.T) {
	withNode(t, func(t *testing.T, f *fleet, m *member, told *atomic.Bool) {
		old := catalogtest.Copy(t, f.address.current())
		succeeded(0, write(t.Context(), m.Cluster))
		catalogtest.BusyNeighbour(t, old)
		f.address.at.Store(old)
		f.restartCatalog()

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := m.Catalog().Read(ctx, catalog.Latest); !errors.Is(err, ErrRestarted) {
			t.Fatalf("a read got %v", err)
		}
		if err := write(ctx, m.Cluster); !errors.Is(err, ErrRestarted) {
			t.Errorf("a commit got %v", err)
		}
		if err := <-m.ended; !errors.Is(err, ErrRestarted) || !told.Load() {
			t.Errorf("it ended with %v, and the node was told: %v", err, told.Load())
		}
		f.appendAll(f.start(1))
	})
}

func TestABreakOrASilenceEndsNoRun(t *testing.T) {
	withNode(t, func(t *testing.T, f *fleet, m *member, told *atomic.Bool) {
		m.client.breaks.Add(1)
		f.appendAll(m)
		cutOff(time.Minute, m)
		f.appendAll(m)
		if told.Load() {
			t.Error("the node has dropped what it read")
		}
	})
}

// None of them will stamp. Had they taken turns, one would end in each checkerTimeout.
func TestNodesDoNotWaitForEachOtherToEndTheirRuns(t *testing.T) {
	withNode(t, func(t *testing.T, f *fleet, _ *member, _ *atomic.Bool) {
		f.start(9)
		for _, m := range f.nodes[1:] {
			succeeded(0, m.keepToOneRun(func() {}))
		}
		f.restartCatalog()

		ctx, cancel := context.WithTimeout(t.Context(), checkerTimeout)
		defer cancel()
		var reads sync.WaitGroup
		for i, m := range f.nodes {
			reads.Go(func() {
				if _, err := m.Catalog().Read(ctx, catalog.Latest); !errors.Is(err, ErrRestarted) {
					t.Errorf("node %d got %v", i, err)
				}
			})
		}
		reads.Wait()
	})
}

// After a restart of the catalog no node runs, so every mark request goes unanswered.
func TestAnUnansweredMarkRequestIsNoAbsence(t *testing.T) {
	withNode(t, func(t *testing.T, f *fleet, m *member, _ *atomic.Bool) {
		m.link.CutOff(true)
		joining := succeeded(Join(t.Context(), f.address, f.store))
		var checks atomic.Int64
		joining.SetRollbackCheck(func(context.Context) error {
			checks.Add(1)
			return nil
		})

		succeeded(0, joining.Introduce(t.Context()))
		if n := checks.Load(); n != 0 {
			t.Errorf("a node that heard from the catalog throughout has checked the bucket %d more times", n)
		}
	})
}
