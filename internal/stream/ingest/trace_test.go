package ingest_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/test/knownbug"
)

// sentByAnn is how many batches trimAnnsFirstBatches sends.
const sentByAnn = 20

func anns(orders *topic.Topic, sequence int32) ingest.Batch {
	return from("ann", event(orders, 0, 1, sequence))
}

// trimAnnsFirstBatches sends so many that the entries of the first have left the catalog.
func trimAnnsFirstBatches(r *rig) (*topic.Topic, *lane.Checkpoint) {
	b := r.start(1, func(c *settings) { c.sequencing.CheckpointEntries = 4 })
	orders := b.create("orders", 1)
	for sequence := range int32(sentByAnn) {
		expect(r.t, b.produce(anns(orders, sequence)), record.Offset(sequence), nil)
	}
	b.stop()
	id, _ := orders.Place(0)
	checkpoint, entries, err := lane.Log{Catalog: r.catalog}.Read(r.t.Context(), id)
	if err != nil || entries[0].Position <= 2 {
		r.t.Fatalf("too little was trimmed: %v", err)
	}
	return orders, checkpoint
}

// loseTrimmedEntries deletes those of a topic's band.
func (r *rig) loseTrimmedEntries(of *topic.Topic) {
	ctx := r.t.Context()
	id, _ := of.Place(0)
	trail := must(lane.Log{Catalog: r.catalog}.ReadCheckpoint(ctx, id)).Trail()
	must(0, r.store.Delete(ctx, trail.Object))
}

func TestAnOldRetryIsNotRefusedWhileItsEntriesCannotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		orders, checkpoint := trimAnnsFirstBatches(r)
		retry := anns(orders, 0)

		b := r.start(2, nil)
		b.store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
			if c.Name == checkpoint.Trimmed {
				return objstore.ErrInjected
			}
			return do()
		})
		expect(t, b.produce(retry), -1, ingest.ErrUnknown)
		b.store.SetHook(nil)
		expect(t, b.produce(retry), 0, nil)
	})
}

func TestARetryGetsItsOffsetThoughItsUsersRightsHaveChanged(t *testing.T) {
	for _, edit := range []func(*settings){nil, withoutEvents} {
		synctest.Test(t, func(t *testing.T) {
			b := newRig(t).start(1, edit)
			orders := b.create("orders", 1)
			for attempt := range int32(2) {
				for sequence := range int32(9) {
					batch := anns(orders, sequence)
					batch.WriteOnly = sequence%2 == attempt
					expect(t, b.produce(batch), record.Offset(sequence), nil)
				}
			}
		})
	}
}

func TestAnOldRetryWhoseEntriesAreLostIsSearchedForIfItsUserMayRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		orders, _ := trimAnnsFirstBatches(r)
		r.loseTrimmedEntries(orders)

		b, retry := r.start(2, nil), anns(orders, 1)
		expect(t, b.produce(retry), -1, ingest.ErrUnknown)
		retry.WriteOnly = false
		expect(t, b.produce(retry), 1, nil)
		expect(t, b.produce(batchOf(orders, 1, said("other", 1))), -1, ingest.ErrUnknown)
	})
}

// The sweep deletes trimmed entries after the grace period.
func TestAWritersOldRetryGetsItsOffsetAfterTheGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		orders, _ := trimAnnsFirstBatches(r)
		r.loseTrimmedEntries(orders)
		knownbug.Shows(t, r.start(2, nil).produce(anns(orders, 1)).Err)
	})
}

// startsLater is a Stream whose first offset has been deleted.
type startsLater struct{ ingest.Stream }

func (s *startsLater) ListOffsets(ctx context.Context, seeks []read.Seek) {
	s.Stream.ListOffsets(ctx, seeks)
	for i := range seeks {
		if seeks[i].Offset == 0 {
			seeks[i].Offset = 1
		}
	}
}

// Stored events do not say whose they are, so an offset would be a guess.
func TestASearchGivesNoOffsetIfADuplicateCouldBeTheOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		first := r.start(1, func(c *settings) { c.sequencing.CheckpointEntries = 4 })
		pings := first.create("pings", 1)
		sent, anothers := batchOf(pings, 0, said("ping", 1)), batchOf(pings, 0, said("ping", 1))
		anothers.Producer = 2
		expect(t, first.produce(sent), 0, nil)
		expect(t, first.produce(anothers), 1, nil)
		for sequence := int32(1); sequence < 20; sequence++ {
			expect(t, first.produce(event(pings, 0, 1, sequence)), record.Offset(1+sequence), nil)
		}
		first.stop()
		r.loseTrimmedEntries(pings)

		expect(t, r.start(2, nil).produce(sent), -1, ingest.ErrUnknown)
		stream := new(startsLater)
		b := r.start(3, func(c *settings) { c.Stream = stream })
		stream.Stream = b.reader
		expect(t, b.produce(sent), -1, ingest.ErrUnknown)
	})
}

// searchAmongBallast sends a small batch at each of some sequence numbers, and one of a MiB at the
// others. It loses their entries, and returns the answer to a retry of the last small one.
func searchAmongBallast(t *testing.T, small ...int32) ingest.Batch {
	r := newRig(t)
	first := r.start(1, func(c *settings) { c.sequencing.CheckpointEntries = 4 })
	replay := first.create("replay", 1)
	ballast, retried := said(strings.Repeat("x", 1<<20-100), 5), slices.Max(small)
	for sequence := range retried + sentByAnn {
		sent := said("later", 9)
		if slices.Contains(small, sequence) {
			sent = said("ping", 1)
		} else if sequence < retried {
			sent = ballast
		}
		expect(t, first.produce(batchOf(replay, sequence, sent)), record.Offset(sequence), nil)
	}
	first.stop()
	r.loseTrimmedEntries(replay)
	return r.start(2, nil).produce(batchOf(replay, retried, said("ping", 1)))
}

func TestASearchFindsABatchFarFromItsTimestampButGuessesNothingBeyondItsReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expect(t, searchAmongBallast(t, 70), 70, nil)
	})
	// The search ends between the duplicate and the original.
	synctest.Test(t, func(t *testing.T) {
		expect(t, searchAmongBallast(t, 0, 100), -1, ingest.ErrUnknown)
	})
}
