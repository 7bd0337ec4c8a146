package ingest_test

import (
	"context"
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
