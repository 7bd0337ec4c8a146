package route

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

func TestASplitThatLandsLateUndoesNoSwaps(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const hot, n = 123, 100
		cat := catalog.NewFaulty(catalog.NewMemory(), 1, catalog.Faults{})
		defer cat.Close()
		cfg := bigTopicsIn(t, cat)
		cfg.WriterEvents = SeatEvents
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()

		var surging atomic.Bool
		routers, kill := map[int32]*Router{}, map[int32]context.CancelFunc{}
		for _, self := range brokers(n) {
			var r *Router
			since := time.Now()
			cfg.Self, cfg.Traffic = self, func() map[lane.ID]int {
				events := map[lane.ID]int{}
				for _, id := range r.Current().LanesOf(self.ID) {
					rate := 1400.0
					if id == hot && surging.Load() {
						rate = 45_000
					}
					events[id] = int(time.Since(since).Seconds() * rate)
				}
				since = time.Now()
				return events
			}
			r = New(cfg)
			alive, end := context.WithCancel(ctx)
			routers[self.ID], kill[self.ID] = r, end
			running.Go(func() { r.Run(alive) })
		}
		time.Sleep(30 * time.Second)

		held := make(chan func() (catalog.Result, error), 1000)
		cat.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			for key := range txn.Puts() {
				if key == seatingKey {
					held <- send
					return catalog.Result{}, catalog.ErrUnknown
				}
			}
			return send()
		})
		surging.Store(true)
		time.Sleep(5 * time.Second)
		cat.SetHook(nil)

		before := routers[0].Current()
		dead := []int32{before.Lane(hot).ID, before.Lane(900).ID}
		for _, id := range dead {
			kill[id]()
			delete(routers, id)
		}
		time.Sleep(30 * time.Second)
		swapped := must(catalog.Get(t.Context(), cat, seatingKey))
		if len(held) == 0 {
			t.Fatal("no split was held back")
		}
		for len(held) > 0 {
			if _, err := (<-held)(); !errors.Is(err, catalog.ErrConflict) {
				t.Fatalf("a late split got %v", err)
			}
		}
		if now := must(catalog.Get(t.Context(), cat, seatingKey)); now.Revision != swapped.Revision {
			t.Error("the cells have changed")
		}
		for id, r := range routers {
			if seats := r.Current().ids(); r.Current().Writers() <= before.Writers() || slices.Contains(seats, dead[0]) || slices.Contains(seats, dead[1]) {
				t.Fatalf("broker %d lacks the split or a swap", id)
			}
		}
	})
}
