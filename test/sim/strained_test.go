package sim

// A catalog whose time is the limit. See journal/a-catalog-that-stays-overloaded.md.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

// What a queuedCatalog's work takes, in the proportions of etcd's. They are some twenty
// times as long, since the cluster has as many times fewer bands and clients than one that fills etcd.
const (
	requestCost = 400 * time.Microsecond
	putCost     = 1000 * time.Microsecond
	walkCost    = 10 * time.Microsecond // for each key in a range that is read
)

// A queuedCatalog serves its calls one after another, including those that nobody waits for any more.
type queuedCatalog struct {
	catalog.Catalog
	slowdown atomic.Int64 // while it is zero, calls cost nothing

	mu   sync.Mutex
	last chan struct{} // closed once the newest call has been served
}

// queue returns a channel that is closed once a call has been served. That takes as long as the slowdown of its turn makes it.
func (q *queuedCatalog) queue(cost time.Duration) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	earlier, served := q.last, make(chan struct{})
	q.last = served
	go func() {
		defer close(served)
		if earlier != nil {
			<-earlier
		}
		time.Sleep(cost * time.Duration(q.slowdown.Load()))
	}()
	return served
}

func (q *queuedCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	walks := slices.Clone(ranges)
	for i, r := range walks {
		walks[i] = catalog.Range{Start: r.Start, End: r.End, KeysOnly: true}
	}
	walked, _ := q.Catalog.Read(ctx, catalog.Latest, walks...) // the real read reports any error
	keys := len(ranges) + len(slices.Concat(walked.Ranges...))
	select {
	case <-q.queue(requestCost + walkCost*time.Duration(keys)):
		return q.Catalog.Read(ctx, at, ranges...)
	case <-ctx.Done():
		return catalog.View{}, ctx.Err()
	}
}

func (q *queuedCatalog) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	puts := len(txn.Then)
	for _, part := range txn.Parts {
		puts += len(part.Then)
	}
	<-q.queue(requestCost + putCost*time.Duration(puts))
	return q.Catalog.Commit(ctx, txn)
}

// ackTimes has the time that each event has taken, by when it was sent.
type ackTimes struct {
	mu      sync.Mutex
	from    time.Time // earlier events do not count
	pending int
	took    delays
}

// measure returns the p99 of the events that are sent in the next span. It is an hour if some have had no answer in as long again.
func (a *ackTimes) measure(span time.Duration) time.Duration {
	a.mu.Lock()
	a.from = time.Now()
	a.pending = 0
	a.took = nil
	a.mu.Unlock()
	time.Sleep(span)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.pending > len(a.took) {
		return time.Hour
	}
	return a.took.p99()
}

func (a *ackTimes) send(ctx context.Context, client *kgo.Client, partition int32) {
	sent := time.Now()
	a.mu.Lock()
	a.pending++
	a.mu.Unlock()
	client.Produce(ctx, &kgo.Record{Topic: "t", Partition: partition, Value: []byte("event")}, func(_ *kgo.Record, err error) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if err == nil && sent.After(a.from) {
			a.pending--
			a.took = append(a.took, time.Since(sent))
		}
	})
}

// startThinLoad gives every band an event from each zone, ten times a second.
func (w *world) startThinLoad(ctx context.Context, clients *sync.WaitGroup, bands int) *ackTimes {
	const pause = 100 * time.Millisecond
	acks := new(ackTimes)
	for i := range len(w.Zones) {
		client := must(kgo.NewClient(kgo.SeedBrokers(anyBroker+":"+kafkaPort), kgo.Dialer(w.dial), kgo.RecordPartitioner(kgo.ManualPartitioner()),
			kgo.MaxBufferedRecords(1<<20), kgo.MetadataMinAge(time.Second), kgo.ProducerLinger(0)))
		_, _, err := client.ProducerID(ctx) // later, others would wait for its mutex, which stops simulated time
		must(0, err)
		clients.Go(func() {
			defer client.Close()
			for backoff.Sleep(ctx, pause) == nil {
				for band := range bands {
					acks.send(ctx, client, int32((band*lane.BandLanes+i)*lane.Slots))
				}
			}
		})
	}
	return acks
}

// seekCoordinators has consumers ask for theirs, each until it has had an answer within a second.
func (w *world) seekCoordinators(ctx context.Context, clients *sync.WaitGroup, consumers int) {
	for i := range consumers {
		clients.Go(func() {
			client := must(kgo.NewClient(kgo.SeedBrokers(anyBroker+":"+kafkaPort), kgo.Dialer(w.dial)))
			defer client.Close()
			request := kmsg.NewPtrFindCoordinatorRequest()
			request.CoordinatorKey = fmt.Sprint("group-", i)
			for backoff.Sleep(ctx, backoff.Jitter(200*time.Millisecond)) == nil {
				began := time.Now()
				found, err := request.RequestWith(ctx, client.SeedBrokers()[0])
				if err == nil && found.ErrorCode == 0 && time.Since(began) < time.Second {
					return
				}
			}
		})
	}
}

func TestAClusterRecoversFromASpellOfAnOverloadedCatalog(t *testing.T) {
	tier.Slow(t)
	inBubble(t, func(t *testing.T) {
		const bands, consumers = 60, 600
		w := newWorld(&scenario{Brokers: 9, Compactors: 1, Zones: []string{"a", "b", "c"}, Grace: 10 * time.Minute})
		queued := &queuedCatalog{Catalog: w.catalog}
		w.link = queued
		w.restartAll(w.nodes)
		defer w.end()
		defer queued.slowdown.Store(0)
		time.Sleep(5 * time.Second)
		w.create(topic.Spec{Name: "t", Partitions: bands * lane.BandLanes * lane.Slots})

		var clients sync.WaitGroup
		defer clients.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		acks := w.startThinLoad(ctx, &clients, bands)
		time.Sleep(5 * time.Second)
		queued.slowdown.Store(1)
		time.Sleep(5 * time.Second)
		before := acks.measure(10 * time.Second)

		queued.slowdown.Store(20)
		time.Sleep(5 * time.Second)
		w.seekCoordinators(ctx, &clients, consumers)
		time.Sleep(10 * time.Second)
		queued.slowdown.Store(1)
		time.Sleep(15 * time.Second)
		after := acks.measure(10 * time.Second)

		t.Logf("the p99 of acknowledgements was %v before the spell, and %v from 15 s after it", before, after)
		if max(before, after) > time.Second { // in simulated time
			t.Error("want at most a second")
		}
		if len(w.violations) > 0 {
			t.Error(strings.Join(w.diary, "\n"))
		}
	})
}
