package read

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/lane"
)

func TestACrowdOfSearchesByTimeKeepsABrokerWithinItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests, searchers, loaders = 200, 100, 500
		s := newScene(t)
		var lanes []lane.ID
		for id := range s.states {
			lanes = append(lanes, lane.ID(id))
		}
		s.write(false, lanes...)
		s.reader.searchers.TryAcquire(int64(s.reader.replay.budget/searcherBytes - searchers)) // as if the Reader were small

		before := runtime.NumGoroutine()
		var crowd sync.WaitGroup
		defer crowd.Wait()
		for range requests {
			crowd.Go(func() {
				seeks := make([]Seek, len(lanes))
				for i := range seeks {
					seeks[i] = Seek{Topic: s.topic, Partition: int32(i) * lane.Slots}
				}
				s.reader.ListOffsets(t.Context(), seeks)
				for _, seek := range seeks {
					if seek.Offset != 0 || seek.Err != nil {
						t.Errorf("partition %d: got %d (%v)", seek.Partition, seek.Offset, seek.Err)
					}
				}
			})
		}
		synctest.Wait() // every search waits for its block
		if got := runtime.NumGoroutine() - before; got > requests+searchers+loaders {
			t.Errorf("%d requests have %d goroutines", requests, got)
		}
	})
}
