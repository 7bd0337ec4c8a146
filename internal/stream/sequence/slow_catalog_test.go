package sequence_test

// Cuts beside a catalog that is slow for everybody.

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/ingest/ingesttest"
)

// longestWait is how long a producer may go without an acknowledgement.
const longestWait = 25 * time.Second

// slowCatalog makes a call take 0.3 s on average.
func (q *quartet) slowCatalog() {
	for _, b := range q.brokers {
		b.catalog.SetFaults(catalog.Faults{Latency: 300 * time.Millisecond})
	}
}

func TestASequencerWithoutTheCatalogIsReplacedThoughTheCatalogIsSlow(t *testing.T) {
	inQuartet(t, cutOf(0, 0), ingesttest.LosesAll, func(q *quartet) {
		const pause = 2 * time.Second
		q.slowCatalog()
		q.cut()
		sent := time.Now()
		for q.brokers[1].produce(event(q.topic, 1, 2, q.next[1])).Err != nil {
			if time.Since(sent) > longestWait {
				q.t.Fatal("a producer that pauses between its tries gets nothing written")
			}
			time.Sleep(pause)
		}
		if waited := time.Since(sent); waited > longestWait {
			q.t.Errorf("the producer waited for %v", waited)
		}
	})
}

func TestABrokerThatIsCutOffGetsItsTurnsThoughTheCatalogIsSlow(t *testing.T) {
	inQuartet(t, cutOf(1, 0)|cutOf(0, 1), ingesttest.LosesAll, func(q *quartet) {
		q.slowCatalog()
		// The holder is nearer to the catalog, so no race for the next position is won by luck.
		q.brokers[1].catalog.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			time.Sleep(300 * time.Millisecond)
			return send()
		})
		ctx, stop := context.WithCancel(q.t.Context())
		var busy sync.WaitGroup
		defer busy.Wait()
		defer stop()
		busy.Go(func() {
			for backoff.Sleep(ctx, 50*time.Millisecond) == nil {
				busy.Go(func() { q.brokers[0].produce(event(q.topic, 0, record.NoProducer, 0)) })
			}
		})
		time.Sleep(5 * time.Second)
		q.cut()
		for range 10 {
			q.write(1)
			time.Sleep(15 * time.Second)
		}
		if q.worst[1] > longestWait {
			q.t.Errorf("a producer waited for %v", q.worst[1])
		}
	})
}

func TestNoBandIsHandedOverUntilASlowCatalogIsQuickAgain(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		for _, b := range z.brokers {
			b.catalog.SetFaults(catalog.Faults{Latency: 400 * time.Millisecond})
		}
		z.during(20 * time.Second)
		z.hint.Store(2)
		z.during(30 * time.Second)
		if n := z.count("sequencer_handovers_total"); n > 0 {
			t.Errorf("%d handovers", n)
		}

		for _, b := range z.brokers {
			b.catalog.SetFaults(catalog.Faults{})
		}
		z.during(10 * time.Second)
		if z.brokers[1].count("sequencer_bands") != 1 {
			t.Error("the band has not followed the hint")
		}
	})
}
