package sequence_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

func TestASegmentTakesAsManyCommitsHoweverManyLanesItHas(t *testing.T) {
	for _, lanes := range []int32{10, 1000} {
		synctest.Test(t, func(t *testing.T) {
			b := newRig(t).start(1, defaults)
			wide := b.create("wide", lanes*lane.Slots)
			write := func(sequence int32) {
				batches := make([]ingest.Batch, lanes)
				for i := range lanes {
					batches[i] = event(wide, i*lane.Slots, 7, sequence)
				}
				for _, got := range b.submit(batches...)() {
					must(0, got.Err)
				}
			}
			write(0) // opens the terms

			var commits atomic.Int32
			b.catalog.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
				commits.Add(1)
				return send()
			})
			write(1)
			if got := commits.Load(); got != 1 {
				t.Errorf("a segment of %d lanes takes %d transactions", lanes, got)
			}
		})
	}
}
