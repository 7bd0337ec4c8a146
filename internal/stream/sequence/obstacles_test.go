package sequence_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

// wantOnlyTheFirstRefused sends a hindered batch beside a sound one, time after time. Only the first time may be slow.
func wantOnlyTheFirstRefused(t *testing.T, b *broker, hindered ingest.Batch, sound func(int32) ingest.Batch) {
	t.Helper()
	for i := range int32(40) {
		began := time.Now()
		got := b.submit(hindered, sound(i))()
		limit := usualAck
		if i == 0 {
			limit = 1500 * time.Millisecond
		}
		if took := time.Since(began); !errors.Is(got[0].Err, ingest.ErrRefused) || got[1].Err != nil || took > limit {
			t.Fatalf("request %d took %v, and got %v and %v", i, took, got[0].Err, got[1].Err)
		}
	}
}

func TestALaneWhoseProducersAreDamagedStopsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		first := r.start(1, sequence.Config{CheckpointEntries: 4})
		orders := first.create("orders", 2*lane.Slots)
		for sequence := range int32(10) {
			must(0, first.produce(event(orders, 0, 7, sequence)).Err)
		}
		first.stop()
		log := lane.Log{Catalog: r.catalog, Store: r.store}
		hot := must(log.ReadCheckpoint(t.Context(), 0)).Hot
		sound := must(r.store.Get(t.Context(), hot.Object, objstore.Whole))
		damaged := append([]byte(nil), sound...)
		damaged[hot.Range.Offset+hot.Range.Length/2] ^= 1
		must(0, r.store.Put(t.Context(), hot.Object, damaged))

		var reported atomic.Bool
		b := r.start(2, sequence.Config{CheckpointEntries: 4, Damaged: func(id lane.ID) { reported.Store(id == 0) }})
		wantOnlyTheFirstRefused(t, b, event(orders, 0, 7, 9), func(i int32) ingest.Batch { return event(orders, lane.Slots, 7, i) })
		if !reported.Load() || must(log.ReadCheckpoint(t.Context(), 1)).Position < 40 {
			t.Errorf("reported: %v; or else the other lane has no checkpoint", reported.Load())
		}

		must(0, r.store.Put(t.Context(), hot.Object, sound))
		if got := b.produce(event(orders, 0, 7, 9)); got.Err != nil || got.Offset != 9 {
			t.Errorf("after the repair, a retry got offset %d, and %v", got.Offset, got.Err)
		}
	})
}

func TestARecallHoldsUpOnlyItsOwnWriter(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		b := z.brokers[2]
		must(0, b.produce(event(z.topic, 0, 100, 0)).Err)
		z.during(2*lane.IdleAfter + 30*time.Second)
		z.brokers[0].before(objstore.OpGet, lane.Folder, func(ctx context.Context) error { return backoff.Sleep(ctx, 700*time.Millisecond) })
		if got := b.produce(event(z.topic, 0, 100, 1)); got.Err != nil || got.Offset != 1 || z.count("ingest_producer_recalls_total") == 0 {
			t.Errorf("the idle producer got offset %d, and %v", got.Offset, got.Err)
		}
		z.during(5*time.Second).wantBelow(t, usualAck+usualStore.MaxDelay, 1, 2)
		z.wantTerms(1)
	})
}

// A catalog log has all that was committed up to a revision.
type catalogLog struct{ reached atomic.Int64 }

func (tr *catalogLog) catchUp(r *rig) {
	tr.reached.Store(int64(must(r.catalog.Read(r.t.Context(), catalog.Latest, topic.Keys)).Revision))
}

func (tr *catalogLog) HasTopic(change topic.Change) bool {
	return int64(change.Revision) <= tr.reached.Load()
}

func (tr *catalogLog) AwaitTopic(ctx context.Context, change topic.Change) error {
	for !tr.HasTopic(change) {
		if err := backoff.Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func (tr *catalogLog) AwaitRevision(ctx context.Context, revision catalog.Revision) error {
	return tr.AwaitTopic(ctx, topic.Change{Revision: revision})
}

func TestASlotGetsNoEventsUntilTheCatalogLogHasItsTopic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, tr := newRig(t), new(catalogLog)
		b := r.start(1, sequence.Config{CatalogLog: tr})
		old := b.create("old", 1)
		wait := b.submit(event(old, 0, 8, 0))
		time.Sleep(3 * time.Second)
		tr.catchUp(r)
		must(0, wait()[0].Err)

		fresh := b.create("fresh", 1)
		wantOnlyTheFirstRefused(t, b, event(fresh, 0, 7, 0), func(i int32) ingest.Batch { return event(old, 0, 7, i) })
		tr.catchUp(r)
		if got := b.produce(event(fresh, 0, 7, 0)); got.Err != nil || got.Offset != 0 {
			t.Errorf("got offset %d, and %v", got.Offset, got.Err)
		}
	})
}

func TestNoClaimFollowsAHoleUntilTheCatalogLogHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, tr := newRig(t), new(catalogLog)
		b := r.start(1, sequence.Config{CatalogLog: tr})
		orders := b.create("orders", 1)
		tr.catchUp(r)
		nowMs := time.Now().UnixMilli()
		repair := lane.ID(0).Hole(nil, [lane.Slots]record.Offset{5}, hole.Last, nowMs)
		must(r.catalog.Commit(t.Context(), catalog.Txn{Parts: []catalog.Part{lane.Band(0).Append(0, [][]byte{repair.Encode()})}}))

		wait := b.submit(event(orders, 0, 7, 0))
		time.Sleep(3 * time.Second)
		if b.count("sequencer_claims_total") > 0 {
			t.Error("there is a claim")
		}
		tr.catchUp(r)
		if got := wait()[0]; got.Err != nil || got.Offset != 5 {
			t.Errorf("got offset %d, and %v", got.Offset, got.Err)
		}
	})
}
