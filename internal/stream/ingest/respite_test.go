package ingest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

func TestAWriterOfManyBandsFlushesLessOftenWhileTheCatalogIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bands, bandPartitions = 20, lane.BandLanes * lane.Slots
		b, store := startTimed(t, 100*ms, func(*settings) {})
		wide := b.create("wide", bands*bandPartitions)
		var delay atomic.Int64
		b.catalog.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			time.Sleep(time.Duration(delay.Load()))
			return send()
		})
		// flushesIn returns how many there are in a second.
		flushesIn := func(span, commit time.Duration) float64 {
			delay.Store(int64(commit))
			store.change(0)
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(40 * ms) {
				var batches []ingest.Batch
				for band := range int32(bands) {
					batches = append(batches, event(wide, band*bandPartitions, record.NoProducer, 0))
				}
				b.submit(batches...)
			}
			segments, _ := store.change(0)
			return float64(segments) / span.Seconds()
		}

		flushesIn(2*time.Second, 10*ms)
		usual := flushesIn(2*time.Second, 10*ms)
		flushesIn(2*time.Second, 250*ms)
		slowed := flushesIn(4*time.Second, 250*ms)
		flushesIn(time.Second, 10*ms)
		if again := flushesIn(2*time.Second, 10*ms); min(usual, again) < 4.5 || slowed > 3 {
			t.Errorf("%.1f flushes a second, then %.1f with a slow catalog, then %.1f", usual, slowed, again)
		}
	})
}
