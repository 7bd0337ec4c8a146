package sim

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// An acknowledgement waits for the catalog log, which takes several requests to the store in a row.
func TestEventsAreAcknowledgedWhileEveryRequestToTheStoreIsLate(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		conn := w.connect(t, 0)
		wantOffset(t, send(conn, 0)(), 0)
		for _, n := range w.nodes {
			n.process().store.SetFaults(objstore.Faults{MinDelay: 3300 * time.Millisecond, MaxDelay: 3400 * time.Millisecond})
		}

		for sequence := int32(1); sequence <= 10; sequence++ {
			wantOffset(t, send(conn, sequence)(), int64(sequence))
		}
	})
}

// A producer with its requests all in flight holds new events back, so what an acknowledgement waits
// for delays consumers too. Here a slower store stands for a machine whose cores are full.
func TestEventsReachConsumersWithinASecondThoughTheCatalogLogIsSlow(t *testing.T) {
	slow := func(p *process) {
		p.store.SetFaults(objstore.Faults{MinDelay: 250 * time.Millisecond, MaxDelay: 300 * time.Millisecond})
	}
	script(t, slow, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		conn := w.connect(t, 0)
		wantOffset(t, send(conn, 0)(), 0)

		// With one request in flight, an event waits for the acknowledgement of the one before.
		const requests = 20
		began := time.Now()
		for sequence := int32(1); sequence <= requests; sequence++ {
			wantOffset(t, send(conn, sequence)(), int64(sequence))
		}
		if held := time.Since(began) / requests; held > 700*time.Millisecond {
			t.Errorf("an event is held back for up to %v before its own write begins", held)
		}
	})
}

// A stock producer has five requests in flight, and holds events back while none is answered.
func TestAFullWindowHoldsNoEventBackForLong(t *testing.T) {
	slow := func(p *process) {
		p.store.SetFaults(objstore.Faults{MinDelay: 200 * time.Millisecond, MaxDelay: 250 * time.Millisecond})
	}
	script(t, slow, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: surgePartitions})
		ctx, stop := context.WithCancel(t.Context())
		c := &crowd{T: t, w: w, options: []kgo.Opt{kgo.ProducerLinger(50 * time.Millisecond)}, writes: map[int32]time.Time{}}
		c.gap.Store(int64(5 * time.Millisecond))
		c.join(ctx)
		// Its first request to a broker goes alone.
		waits := c.consume(ctx, time.Now().Add(10*time.Second))
		time.Sleep(40 * time.Second)
		stop()
		c.running.Wait()

		if p99 := waits.p99(); p99 > time.Second { // in simulated time
			t.Errorf("the p99 from producer to consumer is %v", p99)
		}
	})
}
