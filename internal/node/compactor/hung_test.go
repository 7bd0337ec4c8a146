package compactor

import (
	"context"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// One node of a store hangs for a minute, with all objects whose names it holds. Each segment has a twin on another.
func TestAHungStoreNodeMakesNoTableLate(t *testing.T) {
	tier.Slow(t)
	for storeNodes, allowed := range map[uint32]time.Duration{20: targetLag, 8: promisedLag} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(storeNodes, "/", seed), func(t *testing.T) {
				play(t, seed, func(s *scene) {
					onBadNode := func(name string) bool { return crc32.ChecksumIEEE([]byte(name))%storeNodes == uint32(seed) }
					s.segmentNames = func(base string) []string {
						names := segment.CopyNames(segment.Name(base))
						for _, twin := range names[1:] {
							if !onBadNode(twin) {
								return []string{names[0], twin}
							}
						}
						return names
					}
					topics := s.mixed(nil)
					f := s.fleet(3)
					var hangs atomic.Bool
					var hungSegments, hungOthers atomic.Int64
					for _, n := range f.nodes {
						n.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
							if !hangs.Load() || call.Op == objstore.OpList || !onBadNode(call.Name) {
								return do()
							}
							if strings.HasPrefix(call.Name, segment.Folder) {
								hungSegments.Add(1)
							} else {
								hungOthers.Add(1)
							}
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
					if worst > allowed || hungSegments.Load() == 0 || hungOthers.Load() == 0 {
						s.t.Errorf("a table was %v behind, with %d calls for segments hung and %d others", worst, hungSegments.Load(), hungOthers.Load())
					}
				})
			})
		}
	}
}
