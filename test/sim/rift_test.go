package sim

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Two brokers cannot reach two others, and all four write one band, so they must take it in turns.
// The sequencer commits several times while a broker of the other pair reads the catalog and answers.
func TestBrokersThatAreCutTwoAgainstTwoAllGetOn(t *testing.T) {
	const producersEach, clientTimeout = 4, 30 * time.Second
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
		if slices.Max(waits) > clientTimeout || len(w.violations) > 0 { // in simulated time
			t.Error(waits, strings.Join(w.diary, "\n"))
		}
	})
}
