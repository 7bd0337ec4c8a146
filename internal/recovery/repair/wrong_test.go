package repair_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// Each request in turn, of any kind, is told that its object does not exist.
func TestOneWrongErrorAtAnyRequestLosesNothing(t *testing.T) {
	tier.Slow(t)
	// The others take hundreds of requests each.
	quick := []string{"lost starts", "lost proposed file", "two damaged blocks, of which one table has proposed the first"}
	eachHarm(t, func(t *testing.T, h harm) {
		if !slices.Contains(quick, h.name) {
			return
		}
		for point, reached := int64(1), true; reached; point++ {
			play(t, h, func(s *scene, lost offsetSet) {
				var requests atomic.Int64
				store := objstore.NewFaulty(s.Store, 1)
				store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error {
					if requests.Add(1) == point {
						return objstore.ErrNotFound
					}
					return do()
				})
				cfg := s.config()
				cfg.Store, cfg.AcceptLoss = store, true
				if report, err := repair.Run(s.ctx, cfg); err != nil || report.Violations > 0 {
					s.repair(acceptLoss) // an operator would try again
				}
				reached = requests.Load() >= point
				s.expectWhole(lost)
				s.expectAccounted(lost)
			})
			if t.Failed() {
				t.Fatalf("at request %d", point)
			}
		}
	})
}
