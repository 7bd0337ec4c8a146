package compactor

import (
	"context"
	"fmt"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// lagBesideAHungNode hangs one node of the store for a minute, with all objects whose names it holds, and returns the worst lag.
// holds is asked once for each name. Segments are left out: they are read from their copies, which only objstore.S3 does.
func (s *scene) lagBesideAHungNode(holds func(objstore.Call) bool) (worst time.Duration) {
	var mu sync.Mutex
	held := map[string]bool{}
	onBadNode := func(call objstore.Call) bool {
		mu.Lock()
		defer mu.Unlock()
		if _, known := held[call.Name]; !known {
			held[call.Name] = holds(call)
		}
		return held[call.Name]
	}
	topics := s.mixed(nil)
	f := s.fleet(3)
	var hangs atomic.Bool
	var hung atomic.Int64
	for _, n := range f.nodes {
		n.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
			if !hangs.Load() || call.Op == objstore.OpList || readsBlock(call) || !onBadNode(call) {
				return do()
			}
			hung.Add(1)
			<-ctx.Done()
			return ctx.Err()
		})
	}
	s.flow(20*time.Second, topics...)

	hangs.Store(true)
	for range 240 {
		s.flow(time.Millisecond, topics...)
		for _, t := range topics {
			worst = max(worst, s.lag(t))
		}
	}
	s.t.Logf("%v behind at most; %v bands were taken", worst, f.sum("tarn_compactor_moves_total", "overdue"))
	if hung.Load() == 0 {
		s.t.Error("no call hung")
	}
	return worst
}

// Names are dealt to the nodes in turn, so none has bad luck.
func TestAHungStoreNodeMakesNoTableLate(t *testing.T) {
	tier.Slow(t)
	for storeNodes, allowed := range map[uint64]time.Duration{20: targetLag, 8: promisedLag} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(storeNodes, "/", seed), func(t *testing.T) {
				play(t, seed, func(s *scene) {
					var dealt uint64
					inTurn := func(objstore.Call) bool {
						dealt++
						return (dealt-1)%storeNodes == seed
					}
					if worst := s.lagBesideAHungNode(inTurn); worst > allowed {
						s.t.Errorf("a table was %v behind", worst)
					}
				})
			})
		}
	}
}

// A real store places names by their hash, so several in a row can be on the hung node. Here they are, in each folder of each table.
func TestARunOfNamesOnAHungStoreNodeMakesNoTableLate(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		const unluckyNames = 12 // from 6 on it shows, but only just
		written := map[string]int{}
		unlucky := func(call objstore.Call) bool {
			if call.Op != objstore.OpPut || !strings.HasPrefix(call.Name, snapshot.Root) {
				return false
			}
			kind := path.Dir(call.Name) + path.Ext(call.Name)
			written[kind]++
			return written[kind] <= unluckyNames
		}
		var verdict error
		if worst := s.lagBesideAHungNode(unlucky); worst > promisedLag {
			verdict = fmt.Errorf("a table was %v behind", worst)
		}
		knownbug.Shows(s.t, verdict)
	})
}
