package long

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// consumers is how many of a queue's partitions have one. The last partition has none.
const consumers = 16

// A queue is a topic whose consumers delete each event as soon as it is acknowledged.
type queue struct {
	*harness.Cluster
	t         *testing.T
	deletions atomic.Int64

	mu    sync.Mutex
	acked [consumers + 1][]time.Time // by partition and offset
}

func (q *queue) produce(ctx context.Context) {
	client := q.Client(kgo.DefaultProduceTopic("jobs"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for ctx.Err() == nil {
		var jobs []*kgo.Record
		for partition := range int32(len(q.acked)) {
			jobs = append(jobs, &kgo.Record{Partition: partition, Value: []byte("job")})
		}
		if err := client.ProduceSync(q.t.Context(), jobs...).FirstErr(); err != nil {
			q.t.Error(err)
			return
		}
		q.mu.Lock()
		for partition := range q.acked {
			q.acked[partition] = append(q.acked[partition], time.Now())
		}
		q.mu.Unlock()
	}
}

func (q *queue) consume(ctx context.Context, partition int32) {
	admin := kadm.NewClient(q.Client(kgo.RequestRetries(0)))
	for start := 0; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		q.mu.Lock()
		end := len(q.acked[partition])
		q.mu.Unlock()
		if end == start {
			continue
		}
		start = end
		var offsets kadm.Offsets
		offsets.AddOffset("jobs", partition, int64(start), -1)
		answers, err := admin.DeleteRecords(q.t.Context(), offsets)
		if err = errors.Join(err, answers.Error()); err != nil {
			q.t.Errorf("DeleteRecords failed: %v", err)
		}
		q.deletions.Add(1)
	}
}

// A sighting is a snapshot, which may be nil, and the last time at which it was current.
type sighting struct {
	snapshot *iceberg.Snapshot
	until    time.Time
}

// watch only loads the table, since a scan takes too long to be repeated twice a second.
func (q *queue) watch(ctx context.Context) map[string]sighting {
	seen := map[string]sighting{}
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		table, err := q.Tables().Load(q.t.Context(), "tables.jobs")
		if err != nil {
			q.t.Error(err)
			continue
		}
		seen[table.Location] = sighting{table.Metadata.Current(), time.Now()}
	}
	return seen
}

// Deleted rows leave a table unless it has a retention of its own. Then only the partition without a consumer tells the lag.
func TestATableKeepsItsLagWhileSixteenConsumersDeleteRecords(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, settings := range map[string][]string{"rows-stay": {"table.retention.ms=-1"}, "rows-leave": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			q := &queue{Cluster: harness.Start(t, harness.Options{Brokers: 1, Compactors: 1}), t: t}
			q.CreateTopic("jobs", int32(len(q.acked)), settings...)
			ctx, cancel := context.WithTimeout(t.Context(), 75*time.Second)
			defer cancel()
			var clients sync.WaitGroup
			clients.Go(func() { q.produce(ctx) })
			tables := q.Tables()
			tables.Deleted = harness.Ends{}
			for partition := range int32(consumers) {
				clients.Go(func() { q.consume(ctx, partition) })
				if settings == nil {
					tables.Deleted[partition] = math.MaxInt64
				}
			}
			seen := q.watch(ctx)
			clients.Wait()

			var lag time.Duration
			for _, s := range seen {
				contents, err := tables.Scan(t.Context(), s.snapshot)
				harness.Must(t, err)
				for partition, acked := range q.acked {
					_, leaves := tables.Deleted[int32(partition)]
					if end := int(contents.Ends[int32(partition)]); !leaves && end < len(acked) {
						lag = max(lag, s.until.Sub(acked[end]))
					}
				}
			}
			t.Logf("%d deletions, %d snapshots, a lag of at most %v", q.deletions.Load(), len(seen), lag)
			if lag > 15*time.Second {
				t.Error("that is over 15 s")
			}
		})
	}
}
