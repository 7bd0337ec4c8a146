package route

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestABacklogIsAssumedOnlyAfterAnOutageAndOnlyForAWhile(t *testing.T) {
	for _, outage := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			cat := catalog.NewMemory()
			cfg := Config{Catalog: cat, Logger: slog.Default(), Self: Broker{ID: 1}, Traffic: func() map[lane.ID]int { return nil }, FollowsOutage: outage}
			cfg.Cluster = must(cluster.Join(t.Context(), cat, objstore.NewMemory()))
			cfg.Topics = must(topic.Open(t.Context(), cat, cfg.Cluster, cfg.Logger))
			must(cfg.Topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1}))
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			r := New(cfg)
			running.Go(func() { r.Run(ctx) })

			time.Sleep(returnTime)
			if got := r.view.Load().seating.Backlog.lasts(); got != outage {
				t.Errorf("outage: %v, and a backlog: %v", outage, got)
			}
			time.Sleep(longestCalm)
			if r.view.Load().seating.Backlog.lasts() {
				t.Error("the backlog does not end")
			}
		})
	}
}
