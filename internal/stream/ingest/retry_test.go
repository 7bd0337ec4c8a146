package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/test/knownbug"
)

// batchOf returns a batch of producer 1 for partition 0.
func batchOf(t *topic.Topic, sequence int32, records ...record.Record) ingest.Batch {
	builder := record.NewBuilder(nil, 0)
	for i := range records {
		builder.Add(&records[i])
	}
	batch := must(record.Parse(builder.Finish(), 1<<20))
	batch.Producer, batch.Epoch, batch.Sequence = 1, 0, sequence
	return ingest.Batch{Topic: t, Batch: batch}
}

func said(value string, timestamp int64) record.Record {
	return record.Record{Value: []byte(value), Timestamp: timestamp}
}

// The first broker dies after its commit, and the client gives the numbers to its next events.
func TestOtherEventsWithAStoredBatchsNumbersAreNotARetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		dying := r.start(1, nil)
		orders := dying.create("orders", 1)
		expect(t, dying.produce(batchOf(orders, 0, said("a", 1), said("b", 1))), 0, nil)
		dying.stop()

		b := r.start(2, nil)
		withHeader := said("b", 1)
		withHeader.Headers.Add([]byte("h"), nil)
		for _, second := range []record.Record{said("c", 1), {Key: []byte{}, Value: []byte("b")}, withHeader} {
			expect(t, b.produce(batchOf(orders, 0, said("a", 1), second)), -1, lane.ErrOutOfOrder)
		}
		expect(t, b.produce(batchOf(orders, 0, said("a", 2), said("b", 2))), 0, nil)
		if end := b.end(orders, 0); end != 2 {
			t.Errorf("the partition ends at %d", end)
		}
	})
}

func TestAForgedBatchDoesNotSwallowTheRealOneInTheSameCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRig(t).start(1, nil)
		orders := b.create("orders", 1)
		forged := batchOf(orders, 0, said("forged", 1))
		got := b.submit(forged, batchOf(orders, 0, said("real", 1)), forged)()
		expect(t, got[0], 0, nil)
		expect(t, got[1], -1, lane.ErrOutOfOrder)
		expect(t, got[2], 0, nil)
	})
}

func TestARetryIsNotConfirmedWhileItsOriginalCannotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		first := r.start(1, nil)
		orders := first.create("orders", 1)
		expect(t, first.produce(event(orders, 0, 1, 0)), 0, nil)
		var segments []string
		for object, err := range r.store.List(t.Context(), segment.Folder) {
			segments = append(segments, must(object, err).Name)
		}
		data := must(r.store.Get(t.Context(), segments[0], objstore.Range{}))
		must(0, r.store.Delete(t.Context(), segments[0]))

		expect(t, r.start(2, nil).produce(event(orders, 0, 1, 0)), -1, ingest.ErrUnknown)
		must(0, r.store.Put(t.Context(), segments[0], data))
		expect(t, r.start(3, nil).produce(event(orders, 0, 1, 0)), 0, nil)
	})
}

func TestARetryOlderThanFiveBatchesIsFoundByItsEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		first := r.start(1, nil)
		orders := first.create("orders", 1)
		late := batchOf(orders, 2, said("a", 7), said("b", 3), said("c", 9))
		for i, b := range []ingest.Batch{batchOf(orders, 0, said("twin", 7)), batchOf(orders, 1, said("twin", 7)), late} {
			expect(t, first.produce(b), record.Offset(i), nil)
		}
		for sequence := int32(5); sequence < 12; sequence++ {
			expect(t, first.produce(event(orders, 0, 1, sequence)), record.Offset(sequence), nil)
		}

		b := r.start(2, nil)
		expect(t, b.produce(late), 2, nil)
		for name, batch := range map[string]ingest.Batch{
			"other events":           batchOf(orders, 2, said("a", 7), said("b", 3), said("d", 9)),
			"other timestamps":       batchOf(orders, 2, said("a", 7), said("b", 3), said("c", 10)),
			"newer than all events":  batchOf(orders, 2, said("a", 100)),
			"events that have twins": batchOf(orders, 1, said("twin", 7)),
		} {
			if got := b.produce(batch); !errors.Is(got.Err, lane.ErrOutOfOrder) || got.Offset != -1 {
				t.Errorf("%s got offset %d and %v", name, got.Offset, got.Err)
			}
		}
	})
}

// expired is a Stream of which nothing is left.
type expired struct{ ingest.Stream }

func (expired) Fetch(_ context.Context, wants []read.Want, _ read.Limits) {
	wants[0].Err = read.ErrOutOfRange
}

func TestARetryOfExpiredEventsIsTrustedUnlessItsClientReusesNumbers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRig(t).start(1, func(c *ingest.Config, _ *read.Config) { c.Stream = expired{} })
		retry := event(b.create("orders", 1), 0, 1, 0)
		expect(t, b.produce(retry), 0, nil)
		expect(t, b.produce(retry), 0, nil)
		retry.MayReuse = true
		expect(t, b.produce(retry), -1, ingest.ErrGone)
	})
}

// acknowledged is the verdict on a batch that was not stored.
func acknowledged(b ingest.Batch) error {
	if b.Err != nil {
		return nil
	}
	return fmt.Errorf("it was acknowledged at offset %d, which holds another event", b.Offset)
}

func TestUsedNumbersPassForARetryIfOnlyTheTimestampsDiffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRig(t).start(1, nil)
		pings := b.create("pings", 1)
		expect(t, b.produce(batchOf(pings, 0, said("ping", 1))), 0, nil)
		knownbug.Shows(t, acknowledged(b.produce(batchOf(pings, 0, said("ping", 2)))))
	})
}

func TestUsedNumbersPassForARetryIfTheirEventsAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRig(t).start(1, func(c *ingest.Config, _ *read.Config) { c.Stream = expired{} })
		orders := b.create("orders", 1)
		expect(t, b.produce(batchOf(orders, 0, said("first", 1))), 0, nil)
		knownbug.Shows(t, acknowledged(b.produce(batchOf(orders, 0, said("other", 2)))))
	})
}

func TestAnOldRetryWithATwinIsRefusedThoughItIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRig(t).start(1, nil)
		pings := b.create("pings", 1)
		for sequence := range int32(6) {
			expect(t, b.produce(batchOf(pings, sequence, said("ping", 1))), record.Offset(sequence), nil)
		}
		knownbug.Shows(t, b.produce(batchOf(pings, 0, said("ping", 1))).Err)
	})
}
