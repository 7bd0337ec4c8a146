package expire_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestOverdueGetsThroughATailOfManyPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const old = 600
		w := tabletest.New(t, time.Hour)
		orders := w.Create("orders", 2)
		for range old {
			w.Produce(orders)
		}
		time.Sleep(2 * time.Minute)
		w.Produce(orders)
		w.Must(w.Topics.Configure(t.Context(), orders.ID, func(c topic.Config) error {
			c[topic.RetentionMs] = "60000"
			return nil
		}))

		var clocksAgree atomic.Bool
		past := func() time.Time {
			if !clocksAgree.Load() {
				return time.Time{}
			}
			return time.Now()
		}
		quiet := slog.New(slog.DiscardHandler)
		pages := index.NewReader(w.Store, 1<<20)
		ledger := txn.New(txn.Config{Cluster: w.Cluster, Now: time.Now, Logger: quiet})
		overdue := expire.Overdue{
			Deleter: expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Index: pages},
			Log:     lane.Log{Catalog: w.Catalog, Store: w.Store}, Ledger: ledger,
			Mine: func(*topic.Topic) bool { return true }, Past: past, Logger: quiet,
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { ledger.Run(ctx, nil, nil) })
		running.Go(func() { overdue.Run(ctx) })

		wantStartsAfter := func(d time.Duration, want record.Offset) {
			t.Helper()
			time.Sleep(d)
			starts, err := pages.Starts(ctx, w.Table(orders).Root)
			if err != nil || starts.At(0) != want || starts.At(1) != want {
				t.Fatalf("the starts are %v, %v; want %d", starts, err, want)
			}
		}
		wantStartsAfter(11*time.Second, 0)
		clocksAgree.Store(true)
		wantStartsAfter(5*time.Second, old)
		wantStartsAfter(40*time.Second, old)
		wantStartsAfter(time.Minute, old+1)
	})
}
