package usage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestFreeingSchemasWaitsForEarlierEventsAndNoLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Hour)
		orders, idle := w.Create("orders", 1), w.Create("idle", 1)
		await := func() error {
			return AwaitFolds(t.Context(), lane.Log{Catalog: w.Catalog, Store: w.Store}, []*topic.Topic{orders, idle})
		}
		w.Produce(orders)
		if await() == nil {
			t.Error("it goes ahead, though an event is not folded")
		}

		done := make(chan error, 1)
		go func() { done <- await() }()
		time.Sleep(5500 * time.Millisecond)
		w.Propose(orders)
		w.Commit(orders)
		w.Produce(orders)
		w.Must(<-done)
	})
}
