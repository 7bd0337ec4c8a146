package read_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/test/tier"
)

// catchUpApart has a consumer for each lane read up to end. No two begin at the same offset.
func (b *backlog) catchUpApart(end record.Offset) {
	var consumers sync.WaitGroup
	for i := range int32(backlogLanes) {
		consumers.Go(func() {
			wants := b.wants(i*lane.Slots, (i+1)*lane.Slots, record.Offset(i*7%backlogLanes)*end/(3*backlogLanes/2))
			for id := read.NewConsumerID(); b.fetchAs(id, wants, time.Second) < end; {
			}
		})
	}
	consumers.Wait()
}

// replayCache returns what the replay cache holds, with its shelf, and what it may.
func (b *backlog) replayCache() (held, limit float64) {
	families, err := b.metrics.Gather()
	b.Must(err)
	values := map[string]float64{}
	for _, family := range families {
		for _, m := range family.GetMetric() {
			if labels := m.GetLabel(); len(labels) == 1 && labels[0].GetValue() == "replay" {
				values[family.GetName()] = m.GetGauge().GetValue()
			}
		}
	}
	return values["tarn_read_cache_bytes"], values["tarn_read_cache_limit_bytes"]
}

func TestConsumersThatAreNotInStepShareEachGet(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const segments = 160
		b := newBacklog(t, 32<<20)
		b.write(segments)
		time.Sleep(6 * time.Second)

		b.catchUpApart(segments)
		if gets := b.store.gets.Load(); gets > 2*segments {
			t.Errorf("%d segments took %d GETs", segments, gets)
		}

		time.Sleep(time.Minute)
		if held, _ := b.replayCache(); held != 0 {
			t.Errorf("%v bytes are still held a minute later", held)
		}
	})
}

func TestTheShelfStaysWithinTheCacheBesideConsumersThatStandStill(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const segments = 160
		b := newBacklog(t, 1<<20)
		b.write(segments)
		time.Sleep(6 * time.Second)

		stuck, moving := read.NewConsumerID(), read.NewConsumerID()
		wants := b.wants(0, lane.Slots, 0)
		for began := time.Now(); b.fetchAs(moving, wants, time.Second) < segments; {
			b.fetchAs(stuck, b.wants(lane.Slots, backlogPartitions, 0), 0)
			if held, limit := b.replayCache(); held > limit {
				t.Fatalf("the cache holds %v bytes, and may hold %v", held, limit)
			}
			if time.Since(began) > time.Minute {
				t.Fatalf("after a minute the consumer is at offset %d", wants[0].Offset)
			}
		}
	})
}

func TestAFailedGetForTheShelfFailsNoOtherConsumer(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const segments = 160
		b := newBacklog(t, 12<<20)
		store := objstore.NewFaulty(b.Store, 1)
		b.store.Store = store
		b.write(segments)
		time.Sleep(6 * time.Second)
		hindmost := read.NewConsumerID()
		wants := b.wants(0, lane.Slots, 0)
		b.fetchAs(hindmost, wants, time.Second)

		// Another consumer is beyond what that has loaded, and all its GETs fail.
		var failed atomic.Int64
		store.SetHook(func(context.Context, objstore.Call, func() error) error {
			failed.Add(1)
			return errors.New("the store is unwell")
		})
		b.reader.Fetch(t.Context(), b.wants(lane.Slots, 2*lane.Slots, segments-20), read.Limits{Consumer: read.NewConsumerID(), MinBytes: 1, MaxBytes: 1 << 20})
		time.Sleep(time.Second)
		if failed.Load() == 0 {
			t.Fatal("no GET has failed")
		}

		store.SetHook(nil)
		for b.fetchAs(hindmost, wants, time.Second) < segments {
		}
	})
}

// They load the same blocks, so dividing the room by their number would leave each far too little.
func TestAConsumerForEachPartitionLoadsAsFarAheadAsOneForAll(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const segments = 160
		b := newBacklog(t, 8<<20)
		b.write(segments)
		time.Sleep(6 * time.Second)

		began := time.Now()
		var consumers sync.WaitGroup
		for partition := range int32(backlogPartitions) {
			consumers.Go(func() {
				wants := b.wants(partition, partition+1, 0)
				wants[0].MaxBytes = read.DefaultPartitionBytes
				for id := read.NewConsumerID(); b.fetchAs(id, wants, time.Second) < segments; {
				}
			})
		}
		consumers.Wait()
		if took := time.Since(began); took > segments*segmentGap/4 {
			t.Errorf("%v of events took %v", segments*segmentGap, took)
		}
	})
}
