package route

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A cluster that an earlier release has left with very many must run before its level can be raised.
func TestDeadLanesTakeNoMemoryAtAnyLevel(t *testing.T) {
	const deadLanes = 10_000_000
	for _, at := range []level.Level{level.Oldest, level.LiveLanes} {
		synctest.Test(t, func(t *testing.T) {
			cat := catalog.NewMemory()
			free := envelope.Format{Tag: "TC", Version: 1}.Marshal(topic.Cell(deadLanes * lane.Slots))
			must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(topic.SentinelKey, free)}}))
			cfg := Config{Catalog: cat, Logger: slog.Default(), Self: Broker{ID: 1}, Traffic: func() map[lane.ID]int { return nil }}
			cfg.Cluster = must(cluster.JoinAt(t.Context(), cat, objstore.NewMemory(), at))
			cfg.Topics = must(topic.Open(t.Context(), cat, cfg.Cluster, cfg.Logger))
			must(cfg.Topics.Create(t.Context(), topic.Spec{Name: "left", Partitions: 1}))

			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			r := New(cfg)
			running.Go(func() { r.Run(ctx) })
			time.Sleep(settleTime + 2*samplePeriod)
			runtime.ReadMemStats(&after)

			if bytes := after.TotalAlloc - before.TotalAlloc; bytes > deadLanes {
				t.Errorf("at level %d the routing took %d bytes", at, bytes)
			}
			if r.Current().Lane(deadLanes) != cfg.Self {
				t.Errorf("at level %d the lane in use has no broker", at)
			}
		})
	}
}
