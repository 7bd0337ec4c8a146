package sequence_test

// Takeovers that must happen, and those that must not.

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/sequence"
	"github.com/tarnhq/tarn/test/tier"
)

// Each band has twenty writers, and routing moves all bands in the middle of the overload.
func TestTwoHundredOverloadedBrokersTakeNoBandFromEachOther(t *testing.T) {
	tier.Slow(t)
	const brokers, bands, bandPartitions = 200, 10, lane.BandLanes * lane.Slots
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.network.Delay = 100 * time.Millisecond
		r.hint.Store(1)
		orders := r.start(1, defaults).create("orders", bands*bandPartitions)
		for id := range int32(brokers - 1) {
			r.start(2+id, defaults)
		}
		var producers sync.WaitGroup
		var sent, failed atomic.Int32
		for _, b := range r.brokers {
			b.store.SetFaults(objstore.Faults{MinDelay: 200 * time.Millisecond, MaxDelay: 2 * time.Second})
			b.catalog.SetFaults(catalog.Faults{Latency: 700 * time.Millisecond})
			producers.Go(func() {
				for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(rand.N(2 * time.Second)) {
					if b.produce(event(orders, b.id%bands*bandPartitions, record.ProducerID(sent.Add(1)), 0)).Err != nil {
						failed.Add(1)
					}
				}
			})
		}
		time.Sleep(20 * time.Second)
		r.hint.Store(2)
		producers.Wait()
		t.Logf("there were %d terms and %d lost races, and %d of %d batches failed", r.terms(), r.count("ingest_conflicts_total"), failed.Load(), sent.Load())
		for _, b := range r.brokers[2:] {
			if b.count("sequencer_terms_total") > 0 {
				t.Errorf("broker %d took a band", b.id)
			}
		}
	})
}

func TestADamagedEntryDoesNotFillTheCatalogWithOpeners(t *testing.T) {
	inQuartet(t, 0, 0, func(q *quartet) {
		ctx, key := q.t.Context(), lane.Band(0).Key(2)
		put := func(value []byte) {
			must(q.catalog.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(key, value)}}))
		}
		before, sound := len(q.entries()), must(catalog.Get(ctx, q.catalog, key)).Value
		put(sound[1:])
		q.brokers[0].stop()
		for range 5 {
			q.brokers[1].produce(event(q.topic, 0, record.NoProducer, 0))
		}
		put(sound)
		if added := len(q.entries()) - before; added != 1 {
			q.t.Errorf("%d entries were added, want one opener", added)
		}
		q.wantWritten(1)
	})
}

func TestASequencerThatCannotLearnOfAWritersEraLetsItsWritersGo(t *testing.T) {
	play(t, func(t *testing.T, a, b *puppet) {
		a.own.catalog.CutOff(true)
		o := b.newOffer(batch(7, 0))
		o.Era++
		b.send(o)
		time.Sleep(10 * time.Second)
		if take[*sequence.Redirect](b) == nil {
			t.Error("it has kept the band")
		}
	})
}
