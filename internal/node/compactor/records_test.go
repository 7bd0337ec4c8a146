package compactor

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/test/tier"
)

// deleteQueue returns a broker's way to DeleteRecords, on a store as slow as the compactors'.
func (s *scene) deleteQueue() *expire.Queue {
	store := objstore.NewFaulty(s.store, s.random.Uint64())
	store.SetFaults(objstore.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 200 * time.Millisecond})
	return expire.NewQueue(expire.Deleter{Catalog: s.catalog, Cluster: s.member, Topics: s.topics, Index: index.NewReader(store, 1<<20)})
}

// Each consumer deletes from its partition as often as it can. Half of the partitions have
// none, so with a short retention the commits raise starts as well.
func TestATopicThatIsUsedAsAQueueKeepsItsLag(t *testing.T) {
	tier.Slow(t)
	const (
		consumers = 16
		timeout   = 8 * time.Second // of a broker, with one request
	)
	for _, brokers := range []int{1, 3} {
		for _, retentionMs := range []string{"-1", "20000"} {
			t.Run(fmt.Sprintf("brokers=%d,retention=%s", brokers, retentionMs), func(t *testing.T) {
				play(t, 1, func(s *scene) {
					jobs := s.create("jobs", 2*consumers, topic.Config{topic.RetentionMs: retentionMs})
					s.deleted[jobs.ID] = map[int32]record.Offset{}
					s.start("x")
					var queues []*expire.Queue
					for range brokers {
						queues = append(queues, s.deleteQueue())
					}

					var calls sync.WaitGroup
					defer time.Sleep(timeout) // until the queues have rested
					defer calls.Wait()
					var busy [consumers]sync.Mutex
					deleteTo := func(partition int32, start record.Offset) {
						defer busy[partition].Unlock()
						ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
						defer cancel()
						if err := queues[int(partition)%brokers].DeleteRecords(ctx, jobs.ID, map[int32]record.Offset{partition: start}); err != nil {
							s.t.Errorf("DeleteRecords failed: %v", err)
						}
					}
					for range 90 * 4 {
						for range 5 {
							s.send(jobs)
						}
						for partition := range int32(consumers) {
							if busy[partition].TryLock() {
								start := record.Offset(len(s.sent[jobs.ID][partition]))
								s.deleted[jobs.ID][partition] = start
								calls.Go(func() { deleteTo(partition, start) })
							}
						}
						s.flow(time.Millisecond)
						if lag := s.lag(jobs); lag > 15*time.Second {
							s.t.Fatalf("the table is %v behind", lag)
						}
					}

					calls.Wait()
					s.caughtUp(10*time.Second, jobs)
					starts := s.audit[jobs.ID].starts
					for partition, want := range s.deleted[jobs.ID] {
						if starts.At(partition) < want {
							s.t.Errorf("partition %d starts at %d, though it was deleted up to %d", partition, starts.At(partition), want)
						}
					}
					if expired := starts.At(consumers) > 0; expired != (retentionMs != "-1") {
						s.t.Errorf("a partition without a consumer starts at %d", starts.At(consumers))
					}
				})
			})
		}
	}
}
