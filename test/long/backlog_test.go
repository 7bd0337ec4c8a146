package long

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// startExpedited returns a cluster with no compactor, in which the topic "orders" gets the segments
// of hours in minutes: the store has no latency, brokers flush at once, and acknowledgements
// do not wait for the catalog log. None of that changes what a reader has to do.
func startExpedited(t *testing.T, brokers int, partitions int32) *harness.Cluster {
	c := harness.Start(t, harness.Options{
		Brokers: brokers, StoreProfile: "none",
		Flags: map[up.Role][]string{up.Broker: {"--flush-after=2ms", "--min-flush-after=2ms"}},
	})
	c.CreateTopic("orders", partitions)
	return c
}

// sendOne returns a function that sends one small event, and waits for its answer.
func sendOne(ctx context.Context, c *harness.Cluster, partition int32) func() error {
	client := c.Client(kgo.DefaultProduceTopic("orders"), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0))
	return func() error {
		return client.ProduceSync(ctx, &kgo.Record{Partition: partition, Value: []byte("event")}).FirstErr()
	}
}

// Two brokers make as many segments in 53 minutes.
func TestLiveAnswersOnATailOf32000Segments(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const lanes, eventsEach, maxLoads = 2, 16_000, 5
	// The end of an hour would cut the tail into two lighter pieces of work.
	if left := time.Until(time.Now().Truncate(time.Hour).Add(time.Hour)); left < 10*time.Minute {
		time.Sleep(left)
	}
	c := startExpedited(t, lanes, lanes*lane.Slots)
	// One sender at a time, or two events could share a segment.
	senders := []func() error{sendOne(t.Context(), c, 0), sendOne(t.Context(), c, lane.Slots)}
	for n := range lanes * eventsEach {
		harness.Must(t, senders[n%lanes]())
	}
	if segments := c.Sum(up.Broker, "tarn_ingest_segments_total"); segments < lanes*eventsEach {
		t.Fatalf("the tail has only %v segments", segments)
	}

	// New brokers have none of the segments in their memory.
	c.Restart("broker-0", "broker-1")
	c.SetStoreProfile("standard")
	for load := 1; load <= maxLoads; load++ {
		began := time.Now()
		got, err := rows(t, c, "live.orders")
		t.Logf("load %d took %v: %d rows, %v", load, time.Since(began), got, err)
		if err == nil {
			if got != lanes*eventsEach {
				t.Errorf("live has %d rows of %d", got, lanes*eventsEach)
			}
			return
		}
	}
	t.Error("no load was answered")
}

func TestAConsumerJustBehindTheEndOfAFullBacklogIsServedInTime(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const producers, behind, inTime = 8, 2000, 8 * time.Second
	c := startExpedited(t, 1, 1)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var acked atomic.Int64
	for range producers {
		send := sendOne(ctx, c, 0)
		go func() {
			for send() == nil {
				acked.Add(1)
				time.Sleep(rand.N(6 * time.Millisecond)) // so that every flush finds an event
			}
		}()
	}
	for c.Sum(up.Broker, "tarn_ingest_failed_batches_total", "reason", "backlog") == 0 {
		before := acked.Load()
		time.Sleep(10 * time.Second)
		if acked.Load() == before && c.Sum(up.Broker, "tarn_ingest_failed_batches_total", "reason", "backlog") == 0 {
			t.Fatalf("producers stand still after %d events, though the backlog has room", before)
		}
	}
	stop()
	t.Logf("the backlog is full with %d events in %v segments", acked.Load(), c.Sum(up.Broker, "tarn_ingest_segments_total"))

	c.KillAll()
	c.StartAgain()
	c.SetStoreProfile("standard")
	next, end := acked.Load()-behind, acked.Load()
	consumer := c.Client(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{"orders": {0: kgo.NewOffset().At(next)}}))
	bounded, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	began := time.Now()
	for next < end {
		fetches := consumer.PollFetches(bounded)
		harness.Must(t, fetches.Err())
		for _, r := range fetches.Records() {
			if r.Offset != next {
				t.Fatalf("got offset %d, want %d", r.Offset, next)
			}
			next++
		}
	}
	took := time.Since(began)
	t.Logf("the last %d events took %v", behind, took)
	if took > inTime {
		t.Errorf("that is over %v", inTime)
	}
}
