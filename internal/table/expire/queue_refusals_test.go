package expire_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/limit"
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

func TestAVetoedDeleteRecordsDoesNotRideOnAnotherUsers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Hour)
		orders := w.Create("orders", 3)
		w.Produce(orders)
		queue, release := heldQueue(t, w)
		revoked := errors.New("revoked")
		ann := limit.For(t.Context(), limit.Client{User: "ann"})
		bob := cluster.WithVeto(limit.For(t.Context(), limit.Client{User: "bob"}), func(context.Context) error { return revoked })

		// The first call has the turn, so the other two wait together.
		var calls sync.WaitGroup
		var errs [3]error
		for i, ctx := range []context.Context{ann, bob, ann} {
			calls.Go(func() { errs[i] = queue.DeleteRecords(ctx, orders.ID, map[int32]record.Offset{int32(i): 1}) })
			synctest.Wait()
		}
		release()
		calls.Wait()

		deleter := expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Index: index.NewReader(w.Store, 1<<20)}
		starts, err := deleter.DeleteRecords(t.Context(), orders.ID, nil)
		w.Must(err)
		if errs != [3]error{nil, revoked, nil} || starts.At(0) != 1 || starts.At(1) != 0 || starts.At(2) != 1 {
			t.Errorf("the calls returned %v, and the starts are %v", errs, starts)
		}
	})
}

func TestAnAbandonedDeleteRecordsDoesNotRideOnALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Hour)
		orders := w.Create("orders", 3)
		w.Produce(orders)
		queue, release := heldQueue(t, w)
		ann := limit.For(t.Context(), limit.Client{User: "ann"})
		bob := limit.For(t.Context(), limit.Client{User: "bob"})
		abandoned, abandon := context.WithCancel(bob)
		abandon()

		// The first call keeps the line busy, and the second is over before the third begins.
		var calls sync.WaitGroup
		var errs [3]error
		for i, ctx := range []context.Context{ann, abandoned, bob} {
			calls.Go(func() { errs[i] = queue.DeleteRecords(ctx, orders.ID, map[int32]record.Offset{int32(i): 1}) })
			synctest.Wait()
		}
		release()
		calls.Wait()

		deleter := expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Index: index.NewReader(w.Store, 1<<20)}
		starts, err := deleter.DeleteRecords(t.Context(), orders.ID, nil)
		w.Must(err)
		if errs != [3]error{nil, context.Canceled, nil} || starts.At(0) != 1 || starts.At(1) != 0 || starts.At(2) != 1 {
			t.Errorf("the calls returned %v, and the starts are %v", errs, starts)
		}
	})
}
