package compactor

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// One node of a store hangs for a minute, with all objects whose names it holds. Segments are left out: they are
// read from their twins, which only objstore.S3 does.
func TestAHungStoreNodeMakesNoTableLate(t *testing.T) {
	tier.Slow(t)
	for storeNodes, allowed := range map[uint32]time.Duration{20: targetLag, 8: promisedLag} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(storeNodes, "/", seed), func(t *testing.T) {
				play(t, seed, func(s *scene) {
					// Names are dealt to the nodes in turn. By their hash, a run of bad luck could have any length.
					var mu sync.Mutex
					homes := map[string]uint32{}
					onBadNode := func(name string) bool {
						mu.Lock()
						defer mu.Unlock()
						if _, known := homes[name]; !known {
							homes[name] = uint32(len(homes)) % storeNodes
						}
						return homes[name] == uint32(seed)
					}
					topics := s.mixed(nil)
					f := s.fleet(3)
					var hangs atomic.Bool
					var hung atomic.Int64
					for _, n := range f.nodes {
						n.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
							if !hangs.Load() || call.Op == objstore.OpList || readsBlock(call) || !onBadNode(call.Name) {
								return do()
							}
							hung.Add(1)
							<-ctx.Done()
							return ctx.Err()
						})
					}
					s.flow(20*time.Second, topics...)

					hangs.Store(true)
					var worst time.Duration
					for range 240 {
						s.flow(time.Millisecond, topics...)
						for _, t := range topics {
							worst = max(worst, s.lag(t))
						}
					}
					s.t.Logf("%v behind at most; %v bands were taken", worst, f.sum("tarn_compactor_moves_total", "overdue"))
					if worst > allowed || hung.Load() == 0 {
						s.t.Errorf("a table was %v behind, and %d calls hung", worst, hung.Load())
					}
				})
			})
		}
	}
}
