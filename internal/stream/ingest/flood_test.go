package ingest_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// slowTopic is a Stream in which one topic takes long to read.
type slowTopic struct {
	ingest.Stream
	name string
}

func (s slowTopic) Fetch(ctx context.Context, wants []read.PartitionFetch, limits read.Limits) {
	if wants[0].Topic.Name == s.name {
		time.Sleep(5 * time.Second)
	}
	s.Stream.Fetch(ctx, wants, limits)
}

// forgetFirstBatch sends so many batches of producer 1 that the lane no longer remembers the first.
func forgetFirstBatch(t *testing.T, b *broker, of *topic.Topic) {
	for sequence := range int32(8) {
		if got := b.produce(event(of, 0, 1, sequence)); got.Err != nil {
			t.Fatal(got.Err)
		}
	}
}

func TestAFloodOfOldRetriesHoldsUpNoOtherTopics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		first := r.start(1, nil)
		flooded, orders := first.create("flooded", 20), first.create("orders", 20)
		forgetFirstBatch(t, first, flooded)
		forgetFirstBatch(t, first, orders)

		b := r.start(2, func(cfg *settings) { cfg.Stream = slowTopic{first.reader, flooded.Name} })
		var flood []ingest.Batch
		for range 16 {
			flood = append(flood, event(flooded, 0, 1, 0))
		}
		defer b.submit(flood...)()
		time.Sleep(time.Second)
		began := time.Now()
		expect(t, b.produce(event(orders, 0, 1, 0)), 0, nil)
		if took := time.Since(began); took > time.Second {
			t.Errorf("another topic's retry took %v", took)
		}
	})
}

// crowded is a Stream that takes a moment, and notes the most reads that it has had at once.
type crowded struct {
	ingest.Stream
	mu        sync.Mutex
	now, most int
	replayed  atomic.Bool // one was no lookup
}

func (s *crowded) add(reads int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now += reads
	s.most = max(s.most, s.now)
}

func (s *crowded) Fetch(ctx context.Context, wants []read.PartitionFetch, limits read.Limits) {
	if !limits.Lookup {
		s.replayed.Store(true)
	}
	s.add(1)
	defer s.add(-1)
	time.Sleep(100 * time.Millisecond)
	s.Stream.Fetch(ctx, wants, limits)
}

func TestRetriesOfManyLanesAreReadInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitions = 3000
		r := newRig(t)
		first := r.start(1, nil)
		orders := first.create("orders", partitions)
		sendAll := func(b *broker) {
			var batches []ingest.Batch
			for partition := range int32(partitions) {
				batches = append(batches, event(orders, partition, 1, 0))
			}
			for _, got := range b.submit(batches...)() {
				expect(t, got, 0, nil)
			}
		}
		sendAll(first)
		stream := &crowded{Stream: first.reader}
		sendAll(r.start(2, func(cfg *settings) { cfg.Stream = stream }))
		if stream.most == 0 || stream.most > 1024 {
			t.Errorf("%d reads at once", stream.most)
		}
		if stream.replayed.Load() {
			t.Error("an original was read as a replay is")
		}
	})
}

func TestARequestSaysOnceThatItOnlyWaitsForTheOriginalsOfItsRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		first := r.start(1, nil)
		orders := first.create("orders", 2)
		first.submit(event(orders, 0, 1, 0), event(orders, 1, 1, 0))()
		b := r.start(2, func(cfg *settings) { cfg.Stream = slowTopic{first.reader, orders.Name} })

		var comparing, done atomic.Int32
		request := &ingest.Request{Comparing: func() { comparing.Add(1) }, Done: func() { done.Add(1) }}
		// Requests are used again, as a connection's are.
		for round := range int32(2) {
			request.Batches = []ingest.Batch{event(orders, 0, 1, 0), event(orders, 1, 1, 0)}
			b.writer.Submit(request)
			time.Sleep(time.Second)
			if comparing.Load() != round+1 || done.Load() != round {
				t.Fatalf("while round %d reads: %d calls of Comparing, and %d of Done", round, comparing.Load(), done.Load())
			}
			time.Sleep(10 * time.Second)
			synctest.Wait()
			expect(t, request.Batches[0], 0, nil)
		}

		request.Batches = []ingest.Batch{event(orders, 0, 1, 1)}
		b.writer.Submit(request)
		time.Sleep(time.Second)
		if comparing.Load() != 2 || done.Load() != 3 {
			t.Errorf("after a request without retries: %d calls of Comparing, and %d of Done", comparing.Load(), done.Load())
		}
	})
}
