package expire_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// heldQueue returns another broker's Queue, whose uploads wait until release is called.
func heldQueue(t *testing.T, w *tabletest.World) (_ *expire.Queue, release func()) {
	topics, err := topic.Open(t.Context(), w.Catalog, w.Cluster, w.Logger)
	w.Must(err)
	store, released := objstore.NewFaulty(w.Store, 1), make(chan struct{})
	store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
		if c.Op == objstore.OpPut {
			<-released
		}
		return do()
	})
	deleter := expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: topics, Index: index.NewReader(store, 1<<20)}
	return expire.NewQueue(deleter), func() { close(released) }
}

func TestDeleteRecordsSparesATopicThatBecomesCompactedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Hour)
		orders := w.Create("orders", 1)
		w.Produce(orders)
		queue, release := heldQueue(t, w)
		var calls sync.WaitGroup
		defer calls.Wait()
		defer release()
		calls.Go(func() {
			if err := queue.DeleteRecords(t.Context(), orders.ID, map[int32]record.Offset{0: 1}); !errors.Is(err, expire.ErrOnlyCompacted) {
				t.Errorf("DeleteRecords returned %v", err)
			}
		})
		synctest.Wait()
		w.Must(w.Topics.Configure(t.Context(), orders.ID, func(config topic.Config) error {
			config[topic.CleanupPolicy] = topic.PolicyCompact
			return nil
		}))
	})
}
