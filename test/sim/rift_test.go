package sim

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func (w *world) newestEntry() *lane.BandEntry {
	return must(lane.DecodeBandItem(must(w.catalog.Read(context.Background(), catalog.Latest, lane.Band(0).NewestEntry())).First(0)))
}

// longestAck writes one event after another to "t", until ctx ends. Producers take the brokers in turn.
func (w *world) longestAck(ctx context.Context, t *testing.T, producer int) (longest time.Duration) {
	broker := producer % w.Brokers
	conn := w.connect(t, broker)
	for sequence := int32(0); sleep(ctx, 30*time.Millisecond); sequence++ {
		batch := new(wire.Batch)
		batch.Add(&larkfield.Event{Value: []byte("event")})
		for sent, done := time.Now(), false; !done && ctx.Err() == nil; longest = max(longest, time.Since(sent)) {
			request := wire.Produce{
				CorrelationID: sequence, From: wire.Identity{ID: int64(10 + producer)}, Timeout: time.Minute,
				Items: []wire.Item{{Topic: "t", Sequence: sequence, Batch: batch}},
			}
			_, _ = conn.Write(request.AppendTo(nil)) // the read fails too
			reply, err := conn.ReadReply(sequence, true)
			if err != nil {
				conn = w.connect(t, broker) // a broker that is avoided hangs up
				continue
			}
			must(0, request.ParseReply(reply))
			done = request.Items[0].Code == 0
		}
	}
	return longest
}

// Two brokers cannot reach two others, and all four write one band, so they must take it in turns.
// The sequencer commits several times while a broker of the other pair reads the catalog and answers.
func TestBrokersThatAreCutTwoAgainstTwoAllGetOn(t *testing.T) {
	const producersEach, longestWait = 4, 10 * time.Second
	inBubble(t, func(t *testing.T) {
		w := newWorld(&scenario{Brokers: 4, Compactors: 1, Grace: time.Minute, CheckpointEntries: 64, FlushAfter: 20 * time.Millisecond})
		w.restartAll(w.nodes)
		defer w.end()
		time.Sleep(rejoinTime)
		w.create(topic.Spec{Name: "t", Partitions: 1})
		send(w.connect(t, 0), 0)()
		for _, n := range w.brokers() {
			// An uneven store would leave gaps between the commits.
			n.process().store.SetFaults(objstore.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 25 * time.Millisecond})
		}

		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		var producers sync.WaitGroup
		waits := make([]time.Duration, producersEach*w.Brokers)
		for i := range waits {
			producers.Go(func() { waits[i] = w.longestAck(ctx, t, i) })
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		sequencer := w.newestEntry().Broker
		for _, n := range w.brokers() {
			if n.id%2 != sequencer%2 {
				n.process().catalog.SetFaults(catalog.Faults{Latency: 70 * time.Millisecond})
			}
		}
		defer w.rift.shut()()
		producers.Wait()

		t.Logf("the longest wait was %v", slices.Max(waits))
		if slices.Max(waits) > longestWait || len(w.violations) > 0 { // in simulated time
			t.Error(waits, strings.Join(w.diary, "\n"))
		}
	})
}

func (w *world) isOdd(broker string) bool {
	return slices.ContainsFunc(w.brokers(), func(n *node) bool { return n.name == broker && n.id%2 == 1 })
}
