package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/tier"
)

const surgePartitions = 160

// A crowd is stock producers of one topic. Each numbers its events, and keeps their order by the offsets that it is told.
type crowd struct {
	*testing.T
	w       *world
	options []kgo.Opt
	gap     atomic.Int64 // between one producer's events
	running sync.WaitGroup

	mu      sync.Mutex
	slowest time.Duration
	writes  map[int32]time.Time // when each broker was last sent a batch
}

func (c *crowd) OnProduceBatchWritten(b kgo.BrokerMetadata, _ string, _ int32, _ kgo.ProduceBatchMetrics) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writes[b.NodeID] = time.Now()
}

// brokersInUse counts those that were sent batches in the last second.
func (c *crowd) brokersInUse() (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, at := range c.writes {
		if time.Since(at) < time.Second {
			n++
		}
	}
	return n
}

func (c *crowd) join(ctx context.Context) {
	client := must(kgo.NewClient(append(c.options, kgo.SeedBrokers(anyBroker+":"+kafkaPort), kgo.Dialer(c.w.dial), kgo.WithHooks(c),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))...))
	// Later, two sinks would wait for it on a mutex, which stops simulated time.
	_, _, err := client.ProducerID(ctx)
	must(0, err)
	c.running.Go(func() {
		defer client.Close()
		var offsets [surgePartitions]int64
		for ctx.Err() == nil {
			sent := time.Now()
			event := &kgo.Record{Topic: "t", Partition: rand.N[int32](surgePartitions), Value: strconv.AppendInt(nil, sent.UnixMilli(), 10)}
			client.Produce(context.Background(), event, func(r *kgo.Record, err error) {
				c.mu.Lock()
				defer c.mu.Unlock()
				if err != nil || r.Offset < offsets[r.Partition] {
					c.Errorf("an event got offset %d after %d, and %v", r.Offset, offsets[r.Partition], err)
				}
				offsets[r.Partition] = r.Offset
				c.slowest = max(c.slowest, time.Since(sent))
			})
			time.Sleep(time.Duration(c.gap.Load()))
		}
		must(0, client.Flush(context.Background()))
	})
}

// delays are the times that events took from producer to consumer.
type delays []time.Duration

func (d delays) p99() time.Duration { return slices.Sorted(slices.Values(d))[len(d)*99/100] }

// consume starts a consumer. It returns the delays of the events sent after a time, which may be read once the crowd has stopped.
func (c *crowd) consume(ctx context.Context, after time.Time) *delays {
	waits := new(delays)
	c.running.Go(func() {
		consumer := must(kgo.NewClient(kgo.SeedBrokers(anyBroker+":"+kafkaPort), kgo.Dialer(c.w.dial), kgo.ConsumeTopics("t")))
		defer consumer.Close()
		for ctx.Err() == nil {
			consumer.PollFetches(ctx).EachRecord(func(r *kgo.Record) {
				if sent := time.UnixMilli(must(strconv.ParseInt(string(r.Value), 10, 64))); sent.After(after) {
					*waits = append(*waits, time.Since(sent))
				}
			})
		}
	})
	return waits
}

// writersListed counts the brokers that Metadata names as leaders.
func (w *world) writersListed(t *testing.T) int {
	client := must(kgo.NewClient(kgo.SeedBrokers(anyBroker+":"+kafkaPort), kgo.Dialer(w.dial)))
	defer client.Close()
	leaders := map[int32]bool{}
	for _, p := range must(kmsg.NewPtrMetadataRequest().RequestWith(t.Context(), client)).Topics[0].Partitions {
		leaders[p.Leader] = true
	}
	return len(leaders)
}

func TestASurgeRecruitsSparesAndNoProducerNotices(t *testing.T) {
	for name, options := range map[string][]kgo.Opt{"idempotent": nil, "not idempotent": {kgo.DisableIdempotentWrite()}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) { surge(t, options) })
		})
	}
}

// surge holds acknowledgements to what routing adds, so its topic does not wait for the catalog log.
func surge(t *testing.T, options []kgo.Opt) {
	// An event of a few bytes counts as half of one.
	w := newWorld(&scenario{Brokers: 6, Grace: time.Minute, WriterEvents: 110})
	w.restartAll(w.nodes)
	defer w.end()
	time.Sleep(5 * time.Second)
	w.create(topic.Spec{Name: "t", Partitions: surgePartitions})
	time.Sleep(time.Second)

	ctx, stop := context.WithCancel(t.Context())
	c := &crowd{T: t, w: w, options: options, writes: map[int32]time.Time{}}
	expect := func(what string, got, least, most int) {
		t.Helper()
		if got < least || got > most {
			t.Errorf("%s: %d", what, got)
		}
	}
	c.gap.Store(int64(20 * time.Millisecond))
	for range 7 {
		c.join(ctx)
	}
	time.Sleep(10 * time.Second)
	expect("brokers in use at first", c.brokersInUse(), 2, 2)

	c.gap.Store(int64(10 * time.Millisecond))
	c.join(ctx) // franz-go will not ask for metadata again for five seconds
	time.Sleep(5 * time.Second)
	expect("writers five seconds into the surge", w.writersListed(t), 4, 4)
	time.Sleep(6 * time.Second)
	expect("brokers in use in the surge", c.brokersInUse(), 4, 4)

	c.gap.Store(int64(time.Second))
	time.Sleep(2*time.Minute + 30*time.Second)
	expect("writers after the surge, which stay for the next", w.writersListed(t), 4, 4)

	stop()
	c.running.Wait()
	if c.slowest > 1200*time.Millisecond { // in simulated time
		t.Errorf("an event waited %v", c.slowest)
	}
	for _, v := range w.violations {
		t.Error(v.Detail)
	}
}

// Consumers do not wait for the catalog log, but an event may wait in its producer for the
// acknowledgement of the one before. Without idempotence franz-go has one request in flight.
func TestWaitingForTheCatalogLogLeavesEventsWithinASecondOfTheirConsumers(t *testing.T) {
	tier.Slow(t)
	for name, options := range map[string][]kgo.Opt{"idempotent": nil, "not idempotent": {kgo.DisableIdempotentWrite()}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) { surgeToAConsumer(t, options) })
		})
	}
}

func surgeToAConsumer(t *testing.T, options []kgo.Opt) {
	w := newWorld(&scenario{Brokers: 6, Grace: time.Minute, WriterEvents: 110})
	w.restartAll(w.nodes)
	defer w.end()
	time.Sleep(5 * time.Second)
	w.create(topic.Spec{Name: "t", Partitions: surgePartitions})
	time.Sleep(time.Second)

	ctx, stop := context.WithCancel(t.Context())
	c := &crowd{T: t, w: w, options: options, writes: map[int32]time.Time{}}
	waits := c.consume(ctx, time.Time{})
	c.gap.Store(int64(20 * time.Millisecond))
	for range 7 {
		c.join(ctx)
	}
	time.Sleep(10 * time.Second)
	c.gap.Store(int64(10 * time.Millisecond))
	c.join(ctx)
	time.Sleep(20 * time.Second)
	if writers := w.writersListed(t); writers < 3 {
		t.Errorf("%d writers in the surge, so no lane has moved", writers)
	}
	stop()
	c.running.Wait()

	if p99 := waits.p99(); p99 > time.Second { // in simulated time
		t.Errorf("the p99 from producer to consumer is %v", p99)
	}
	for _, v := range w.violations {
		t.Error(v.Detail)
	}
}

// The other seeds have every broker write. Here spares take over, and the load's ups and downs recruit them.
func TestPromisesHoldWithFewWriters(t *testing.T) {
	tier.Slow(t)
	runSeeds(t, func(seed uint64) *scenario {
		s := newScenario(seed)
		s.Brokers = 4
		s.WriterEvents = 3
		s.topics[0].Partitions = 64
		return s
	})
}
