package live_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestOnlyALargeTailWaitsForAnOverloadToEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const manyEntries = 1100
		var overloaded atomic.Bool
		b := newBroker(t)
		b.Loader = live.New(live.Config{
			Catalog: b.Catalog, Store: b.store, Bucket: tabletest.Bucket, Cluster: b.Cluster, Topics: b.Topics,
			MemoryBytes: 64 << 20, Logger: b.Logger, Overloaded: overloaded.Load,
			Now: func() time.Time { return time.Now().Add(time.Hour) },
		})
		overloaded.Store(true)
		x := b.Create("x", 1)
		b.Produce(x)
		b.expect(x, 1)

		for range manyEntries {
			b.Produce(x)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := b.Union(ctx, x.ID); err == nil {
			t.Error("a large tail was folded")
		}
		overloaded.Store(false)
		b.expect(x, 1+manyEntries)
	})
}
