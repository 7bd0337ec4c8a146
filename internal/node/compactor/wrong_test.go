package compactor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// denying returns a hook that now and then says of an object that it is missing or short.
func denying(seed uint64) objstore.Hook {
	var mu sync.Mutex
	random, denied := rand.New(rand.NewPCG(seed, 1)), map[string]bool{}
	return func(_ context.Context, call objstore.Call, do func() error) error {
		mu.Lock()
		draw := random.IntN(40)
		lies := draw < 2 && !denied[call.Name]
		denied[call.Name] = denied[call.Name] || lies
		mu.Unlock()
		if lies {
			return []error{objstore.ErrNotFound, objstore.ErrRange}[draw]
		}
		return do()
	}
}

// Everything that may replace or delete the only copy of an event runs at once, with a
// short grace: a backfill, trims, sweeps, scrubs, and repairs that may accept a loss.
func TestNoEventIsLostToWrongErrorsKillsAndPausesAcrossABackfill(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t, seed)
				s.grace, s.valueOf = 5*time.Second, wideValue
				time.Sleep(59 * time.Minute) // so that the run crosses an hour
				plain, trimmed := s.create("plain", 20, withoutInference), s.create("trimmed", 3, withoutInference)
				nodes := make([]*node, 3)
				for step := range 24 {
					if step == 8 {
						s.startInference(plain, trimmed)
					}
					i := s.random.IntN(len(nodes))
					if nodes[i] != nil && s.random.IntN(2) == 0 {
						nodes[i].stall(time.Duration(s.random.IntN(30)) * time.Second)
					} else {
						if nodes[i] != nil {
							nodes[i].stop()
						}
						nodes[i] = s.start(fmt.Sprint("c", i%2), func(c *Config) { c.ScrubBytesPerSecond = 1 << 20 })
						nodes[i].store.SetHook(denying(s.random.Uint64()))
					}
					s.repairFor(time.Duration(1+s.random.IntN(60)) * time.Second)
					s.flow(5*time.Second, plain, trimmed)
					s.deleteRecords(trimmed, func(partition int32) bool { return partition != 1 })
				}
				s.caughtUp(5*time.Minute, plain, trimmed)
				s.filled(time.Hour, plain, "m39")
				s.flow(3 * time.Minute)
				for _, n := range nodes {
					if n != nil {
						n.stop()
					}
				}
				report, err := check.Run(t.Context(), check.Config{Catalog: s.catalog, Store: s.store, Bucket: "tarn", Depth: check.Files})
				if s.must(err); report.Violations > 0 || report.Holes.Total() > 0 {
					t.Error(report.Summary())
				}
			})
		})
	}
}

// repairFor starts a repair of a sound cluster, on a store that errs, and kills it after a while.
func (s *scene) repairFor(d time.Duration) {
	store := objstore.NewFaulty(s.store, s.random.Uint64())
	store.SetFaults(objstore.Faults{MaxDelay: 2 * time.Second})
	store.SetHook(denying(s.random.Uint64()))
	ctx, kill := context.WithTimeout(s.t.Context(), d)
	var running sync.WaitGroup
	s.t.Cleanup(running.Wait)
	running.Go(func() {
		defer kill()
		report, _ := repair.Run(ctx, repair.Config{Catalog: s.catalog, Store: store, Bucket: "tarn", AcceptLoss: true})
		if len(report.Lost)+len(report.LostProducers) > 0 {
			s.t.Error(report.Summary())
		}
	})
}
