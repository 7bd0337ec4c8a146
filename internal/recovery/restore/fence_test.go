package restore

import (
	"context"
	"errors"
	"iter"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// No time passes for the node during the restore, and its PUT is dated by a server that is ten seconds behind. So its lease holds.
func TestAFrozenNodeAcknowledgesNothingThatARestoreHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		b := startBroker(t, cat, store, 1)
		orders := must(b.topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1}))
		time.Sleep(time.Second)
		value, first := b.produce(orders, 0, 7, 0)
		acked := map[place]string{{"orders", 0, must(first.Offset, first.Err)}: value}

		restored := catalog.NewMemory()
		b.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, segment.Folder) {
				b.store.SetHook(nil)
				must(Run(t.Context(), Config{Catalog: restored, Store: store, Logger: quiet, noNodeRuns: true}))
				store.MoveClock(cluster.LeaseWait - 10*time.Second)
			}
			return do()
		})
		if value, late := b.produce(orders, 0, 7, 1); late.Err == nil {
			acked[place{"orders", 0, late.Offset}] = value
		}
		b.stop()
		after := consume(t, restored, store)
		if lost := after.lost(t, acked); len(lost) > 0 {
			t.Errorf("%v was acknowledged", lost)
		}
	})
}

// withoutSegments lists none.
type withoutSegments struct{ objstore.Store }

func (s withoutSegments) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for object, err := range s.Store.List(ctx, prefix) {
			if !strings.HasPrefix(object.Name, segment.Folder) && !yield(object, err) {
				return
			}
		}
	}
}

func TestARestoreFindsTheSegmentsThatNoListingShows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		b := startBroker(t, catalog.NewMemory(), store, 1)
		orders := must(b.topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1}))
		acked := map[place]string{}
		for sequence := range int32(10) {
			value, answer := b.produce(orders, 0, 7, sequence)
			acked[place{"orders", 0, must(answer.Offset, answer.Err)}] = value
			b.holdCatalogLog()
		}
		b.stop()

		after := restoreAndConsume(t, withoutSegments{store})
		if lost := after.lost(t, acked); len(lost) > 0 {
			t.Errorf("%v was acknowledged", lost)
		}
	})
}

// unconditional ignores the condition of a PUT, which travels in the context.
type unconditional struct{ objstore.Store }

func (s unconditional) Put(_ context.Context, name string, data []byte) error {
	return s.Store.Put(context.Background(), name, data)
}

func TestNoRestoreBeginsOnAStoreWithoutConditionalWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		b := startBroker(t, catalog.NewMemory(), store, 1)
		time.Sleep(5 * time.Second)
		b.stop()

		_, err := Run(t.Context(), Config{Catalog: catalog.NewMemory(), Store: unconditional{store}, Logger: quiet})
		if epoch := must(cluster.ReadNewestMark(t.Context(), store)).Epoch; !errors.Is(err, objstore.ErrUnconditional) || epoch != 0 {
			t.Errorf("the bucket is at epoch %d after %v", epoch, err)
		}
	})
}
