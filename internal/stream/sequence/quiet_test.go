package sequence_test

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/sequence"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func (r *rig) checkpointOf(t *topic.Topic) *lane.Checkpoint {
	id, _ := t.Place(0)
	return must(lane.Log{Catalog: r.catalog}.ReadCheckpoint(r.t.Context(), id))
}

func TestAQuietBandDropsItsSpillsOnceItsTablesHaveThem(t *testing.T) {
	for _, lag := range []time.Duration{time.Second, time.Minute, 4 * time.Minute} {
		for _, hinted := range []int32{1, 2} {
			synctest.Test(t, func(t *testing.T) {
				w := tabletest.New(t, time.Hour)
				orders := w.Create("orders", 1)
				r := &rig{t: t, catalog: w.Catalog, store: w.Store}
				r.hint.Store(1)
				a := r.start(1, sequence.Config{CheckpointEntries: 4})
				r.start(2, defaults)
				const events = 30
				for i := range int32(events) {
					must(0, a.produce(event(orders, 0, 7, i)).Err)
				}
				r.hint.Store(hinted)
				time.Sleep(lag)
				if len(r.checkpointOf(orders).Spills) == 0 {
					t.Fatal("no spills, though the table lacks every event")
				}

				w.Propose(orders)
				w.Commit(orders)
				time.Sleep(20 * time.Second)
				tidied := r.checkpointOf(orders)
				if len(tidied.Spills) > 0 {
					t.Errorf("%d spills are left after a lag of %v, with broker %d hinted", len(tidied.Spills), lag, hinted)
				}
				time.Sleep(10 * time.Minute)
				if last := r.checkpointOf(orders); last.Hot != tidied.Hot {
					t.Errorf("an idle band went on from checkpoint %v to %v", tidied.Hot, last.Hot)
				}
				if retry := a.produce(event(orders, 0, 7, events-1)); retry.Err != nil || retry.Offset != events-1 {
					t.Errorf("a retry got offset %d, and %v", retry.Offset, retry.Err)
				}
			})
		}
	}
}

func TestABandThatFallsQuietWithFewLargeEntriesIsCheckpointed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		a := r.start(1, defaults)
		orders := a.create("orders", 1)
		for i := range int32(20) {
			var producers errgroup.Group
			for id := range record.ProducerID(500) {
				producers.Go(func() error { return a.produce(event(orders, 0, 1+id, i)).Err })
			}
			must(0, producers.Wait())
		}
		id, _ := orders.Place(0)
		newest := must(lane.Log{Catalog: r.catalog}.ReadBand(t.Context(), id.Band())).Newest().Position
		if newest >= lane.QuietEntries {
			t.Fatalf("%d entries are not few", newest)
		}
		time.Sleep(time.Minute)
		if got := r.checkpointOf(orders).Position; got != newest {
			t.Errorf("after %d entries the checkpoint is at %d", newest, got)
		}
	})
}

// Routing changes when a load ends, and a broker opens a band only to write it.
func TestABandThatFallsQuietAsItMovesIsCheckpointed(t *testing.T) {
	for _, writtenAgain := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.hint.Store(1)
			a, b := r.start(1, defaults), r.start(2, defaults)
			orders := a.create("orders", 1)
			const events = 150
			for i := range int32(events) {
				must(0, a.produce(event(orders, 0, 7, i)).Err)
				time.Sleep(200 * time.Millisecond)
			}
			r.hint.Store(2)
			time.Sleep(5 * time.Second)
			if writtenAgain {
				began := time.Now()
				must(0, b.produce(event(orders, 0, 7, events)).Err)
				id, _ := orders.Place(0)
				holder := must(lane.Log{Catalog: r.catalog}.ReadBand(t.Context(), id.Band())).Newest().Broker
				if took := time.Since(began); holder != 2 || took > time.Second {
					t.Errorf("broker %d took the event, after %v", holder, took)
				}
			}
			time.Sleep(time.Minute)
			if got := r.checkpointOf(orders).Position; got < events {
				t.Errorf("after %d entries the checkpoint is at %d", events, got)
			}
		})
	}
}

func TestABandIsCheckpointedThoughItsNextSequencerLacksTheCatalogAtTheHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.hint.Store(1)
		a, b := r.start(1, defaults), r.start(2, defaults)
		orders := a.create("orders", 1)
		const events = 150
		for i := range int32(events) {
			must(0, a.produce(event(orders, 0, 7, i)).Err)
			time.Sleep(200 * time.Millisecond)
		}
		b.catalog.SetFaults(catalog.Faults{FailBefore: 1})
		r.hint.Store(2)
		a.Sequencer.Drain(t.Context())
		time.Sleep(20 * time.Second)
		b.catalog.SetFaults(catalog.Faults{})
		time.Sleep(time.Minute)
		if got := r.checkpointOf(orders).Position; got < events {
			t.Errorf("after %d entries the checkpoint is at %d", events, got)
		}
	})
}

func TestABandThatIsHandedOverJustAfterItsLastEventIsCheckpointed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.hint.Store(1)
		a := r.start(1, defaults)
		r.start(2, defaults)
		orders := a.create("orders", 1)
		const events = 150
		for i := range int32(events) {
			must(0, a.produce(event(orders, 0, 7, i)).Err)
			time.Sleep(200 * time.Millisecond)
		}
		r.hint.Store(2)
		a.Sequencer.Drain(t.Context())
		time.Sleep(time.Minute)
		if got := r.checkpointOf(orders).Position; got < events {
			t.Errorf("after %d entries the checkpoint is at %d", events, got)
		}
	})
}
