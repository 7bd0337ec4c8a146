package ingest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestFlushesAreSpacedOnlyWhileTheCatalogIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, store := startTimed(t, 100*ms, func(*settings) {})
		orders := b.create("orders", 1)
		var commitTime atomic.Int64
		b.catalog.SetHook(func(ctx context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			_ = backoff.Sleep(ctx, time.Duration(commitTime.Load()))
			return send()
		})
		for _, phase := range []struct {
			when        string
			commit      time.Duration
			least, most int // flushes in 10 s
		}{
			{"with a catalog that is far away", 80 * ms, 95, 105},
			{"with a long queue in the catalog", 450 * ms, 55, 75},
			{"in an overload", 2 * time.Second, 55, 65},
			{"right after it", 80 * ms, 95, 105},
		} {
			commitTime.Store(int64(phase.commit))
			mustSucceed := func(err error, _ time.Duration) {
				if err != nil {
					t.Errorf("%s: %v", phase.when, err)
				}
			}
			b.trickle(orders, 100, 3*time.Second, mustSucceed)
			store.change(0)
			b.trickle(orders, 100, 10*time.Second, mustSucceed)
			if flushes, _ := store.change(0); flushes < phase.least || flushes > phase.most {
				t.Errorf("%s there are %d flushes in 10 s, want %d to %d", phase.when, flushes, phase.least, phase.most)
			}
		}
		time.Sleep(time.Second)
	})
}
