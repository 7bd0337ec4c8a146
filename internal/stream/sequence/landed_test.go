package sequence_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
)

func TestAMateReadsASegmentWhileItIsCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitTakes = 100 * time.Millisecond
		r := newRig(t)
		r.hint.Store(1)
		sequencer := r.start(1, defaults)
		orders := sequencer.create("orders", 1)
		mate := r.start(2, defaults)
		must(0, sequencer.produce(event(orders, 0, record.NoProducer, 0)).Err)
		must(0, mate.produce(event(orders, 0, 7, 0)).Err)
		fetch := func() *read.PartitionFetch {
			wants := []read.PartitionFetch{{Topic: orders, Offset: 2, MaxBytes: 1 << 20}}
			mate.reader.Fetch(t.Context(), wants, read.Limits{MaxBytes: 1 << 20})
			return &wants[0]
		}
		fetch()

		var gets atomic.Int32
		mate.before(objstore.OpGet, segment.Folder, func(context.Context) error {
			gets.Add(1)
			return nil
		})
		sequencer.catalog.SetHook(func(_ context.Context, _ catalog.Txn, commit func() (catalog.Result, error)) (catalog.Result, error) {
			time.Sleep(commitTakes)
			return commit()
		})
		answered := sequencer.submit(event(orders, 0, 8, 0))
		for gets.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		if early := fetch(); early.HighWatermark != 2 || len(early.Batches) > 0 {
			t.Errorf("the GET began only with the end at %d, and %d batches to serve", early.HighWatermark, len(early.Batches))
		}
		must(0, answered()[0].Err)
		synctest.Wait()
		if got := fetch(); got.Next() != 3 || gets.Load() != 1 {
			t.Errorf("the consumer is at offset %d after %d GETs", got.Next(), gets.Load())
		}
	})
}
