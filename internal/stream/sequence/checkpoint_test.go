package sequence_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/sequence"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

func TestATableThatCatchesUpDuringACheckpointIsNoLongerRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Hour)
		behind, neighbour := w.Create("behind", 1), w.Create("neighbour", 1)
		a := (&rig{t: t, catalog: w.Catalog, store: w.Store}).start(1, sequence.Config{CheckpointEntries: 4, MaxBacklog: 5})
		var next int32
		for ; a.produce(event(behind, 0, 1, next)).Err == nil; next++ {
			if next > 100 {
				t.Fatal("never refused")
			}
		}

		// The neighbour makes a checkpoint due, which is tried until the table has caught up.
		a.store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
			if c.Op == objstore.OpPut && strings.HasPrefix(c.Name, lane.Folder) {
				return objstore.ErrInjected
			}
			return do()
		})
		for i := range int32(5) {
			a.produce(event(neighbour, 0, 1, i))
		}
		time.Sleep(5 * time.Second)
		w.Propose(behind)
		w.Commit(behind)
		a.store.SetHook(nil)

		time.Sleep(10 * time.Second)
		if got := a.produce(event(behind, 0, 1, next)); got.Err != nil {
			t.Error(got.Err)
		}
	})
}

// Until then every backup has to hold its entries whole, since they tell of its producers.
func TestALaneThatFallsQuietWithManyEntriesIsCheckpointed(t *testing.T) {
	for entries, want := range map[int32]lane.Position{20: 0, 150: 151} { // the opener comes first
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			a := r.start(1, defaults)
			orders := a.create("orders", 1)
			for sequence := range entries {
				must(0, a.produce(event(orders, 0, 7, sequence)).Err)
			}
			time.Sleep(time.Minute)
			id, _ := orders.Place(0)
			if got := must(lane.Log{Catalog: r.catalog}.ReadCheckpoint(t.Context(), id)).Position; got != want {
				t.Errorf("after %d entries the checkpoint is at %d", entries, got)
			}
			if retry := r.start(2, defaults).produce(event(orders, 0, 7, entries-1)); retry.Err != nil || int32(retry.Offset) != entries-1 {
				t.Errorf("a retry got offset %d, and %v", retry.Offset, retry.Err)
			}
		})
	}
}

// No table ever takes these events, so every checkpoint adds a spill, and those count as backlog.
func TestQuietLanesCheckpointsTakeLittleOfTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		a := r.start(1, sequence.Config{MaxBacklog: 32})
		orders, sequence := a.create("orders", 1), int32(0)
		for range 12 {
			for range 65 {
				must(0, a.produce(event(orders, 0, 7, sequence)).Err)
				sequence++
			}
			time.Sleep(20 * time.Second)
		}
		id, _ := orders.Place(0)
		if spills := len(must(lane.Log{Catalog: r.catalog}.ReadCheckpoint(t.Context(), id)).Spills); spills > 5 {
			t.Errorf("%d entries make %d spills", sequence, spills)
		}
	})
}

// MaxBacklog is a thirtieth of its default, which is to last for three hours.
func TestABandWithSeveralBusyWritersIsRefusedNoSoonerThanAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writers, promised = 3, 3 * time.Hour / 30
		r := newRig(t)
		r.hint.Store(1)
		for id := range int32(writers) {
			r.start(1+id, sequence.Config{MaxBacklog: 8})
		}
		orders, began := r.brokers[0].create("orders", 1), time.Now()
		var producers sync.WaitGroup
		for _, b := range r.brokers {
			producers.Go(func() {
				for time.Since(began) < 2*promised && b.produce(event(orders, 0, record.NoProducer, 0)).Err == nil {
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		producers.Wait()
		if lasted := time.Since(began); lasted < promised || lasted >= 2*promised {
			t.Errorf("producers went on for %v, want a little over %v", lasted, promised)
		}
	})
}

// Each of the default 240 spills would have to last for 45 s. The first here is not spaced, so this times the second.
func TestABandWithVeryManyWritersIsRefusedNoSoonerThanAnother(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const writers, promised = 60, 3 * time.Hour / 240
		r := newRig(t)
		r.hint.Store(1)
		for id := range int32(writers) {
			r.start(1+id, sequence.Config{MaxBacklog: 2})
		}
		orders, began := r.brokers[0].create("orders", 1), time.Now()
		var producers sync.WaitGroup
		for _, b := range r.brokers {
			producers.Go(func() {
				for time.Since(began) < promised && b.produce(event(orders, 0, record.NoProducer, 0)).Err == nil {
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		producers.Wait()
		var verdict error
		if lasted := time.Since(began); lasted < promised {
			verdict = fmt.Errorf("producers were refused after %v, and %d checkpoints", lasted, r.count("ingest_checkpoints_total"))
		}
		knownbug.Shows(t, verdict)
	})
}
