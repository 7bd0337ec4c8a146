package sim

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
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

// Writers in three zones share each band, so each waits for the others' uploads, and some of those take two trips.
func TestTheStreamGoesOnInThreeZonesWhileEveryRequestToTheStoreIsLate(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 4 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			zoned := &scenario{Brokers: 3, Compactors: 1, Zones: []string{"a", "b", "c"}, Grace: 10 * time.Minute}
			scriptIn(t, zoned, calm, func(t *testing.T, w *world) {
				w.create(topic.Spec{Name: "t", Partitions: 1})
				var producers sync.WaitGroup
				defer producers.Wait()
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				var answers answerCount
				for broker := range zoned.Brokers {
					for i := range 4 {
						producers.Go(func() {
							// A broker that has been out of the routing closes its connections.
							var sequence int32
							for answers.produce(ctx, w.connect(t, broker), int64(1+4*broker+i), &sequence) != nil {
								t.Logf("a producer connects to broker %d again", broker)
							}
						})
					}
				}
				time.Sleep(10 * time.Second)
				for _, n := range w.nodes {
					n.process().store.SetFaults(objstore.Faults{MinDelay: delay, MaxDelay: delay + delay/20})
				}
				time.Sleep(20 * time.Second)

				const watched = time.Minute
				answers.acked.Store(0)
				answers.timedOut.Store(0)
				time.Sleep(watched)
				// Each producer waits for its last answer. That may take two trips to the store, and a pause.
				least := int64(4*zoned.Brokers) * int64(watched/(2*delay+time.Second))
				if acked, timedOut := answers.acked.Load(), answers.timedOut.Load(); acked < least || timedOut > 0 {
					t.Errorf("%d requests were acknowledged, and %d timed out; want at least %d, and none", acked, timedOut, least)
				}
			})
		})
	}
}

type answerCount struct{ acked, timedOut atomic.Int64 }

// produce sends one event after the other to partition 0 of "t", until its connection ends. It sends again what fails.
func (a *answerCount) produce(ctx context.Context, conn *wire.Conn, producer int64, sequence *int32) error {
	batch := new(wire.Batch)
	batch.Add(&larkfield.Event{Value: []byte("event")})
	for backoff.Sleep(ctx, rand.N(time.Second)) == nil {
		request := wire.Produce{From: wire.Identity{ID: producer}, Timeout: time.Minute, Items: []wire.Item{{Topic: "t", Sequence: *sequence, Batch: batch}}}
		if _, err := conn.Write(request.AppendTo(nil)); err != nil {
			return err
		}
		reply, err := conn.ReadReply(0, true)
		if err != nil {
			return err
		}
		must(0, request.ParseReply(reply))
		switch request.Items[0].Code {
		case 0:
			a.acked.Add(1)
			*sequence++
		case kerr.RequestTimedOut.Code:
			a.timedOut.Add(1)
		}
	}
	return nil
}
