package restore

import (
	"context"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestConsumersAndARestoreTakeALostSegmentFromItsCopy(t *testing.T) {
	w := newWorld(t)
	named := w.Produce(w.a, w.b)
	w.Duplicate(named)
	w.Produce(w.a)
	w.record()
	before := w.consume()
	w.Must(w.Store.Delete(w.ctx, named))
	if !reflect.DeepEqual(before, w.consume()) {
		t.Error("a consumer does not get the same events from the copy")
	}

	w.restore()
	w.wantAllBack(before)
}

func TestNoOneObjectThatIsLostWithTheCatalogTakesAnEventWithIt(t *testing.T) {
	for nth, objects := 0, 1; nth < objects; nth++ {
		synctest.Test(t, func(t *testing.T) {
			w := &world{World: tabletest.New(t, time.Minute), t: t, ctx: t.Context()}
			w.recorder = w.newRecorder()
			w.a, w.b = w.Create("a", 2), w.Create("b", 2)
			w.backUp()
			for _, then := range []func(){
				w.record, func() { w.fold(w.a, w.b) }, func() { w.Checkpoint(0) },
				func() { w.fold(w.a) }, func() { w.Checkpoint(0) }, w.record, func() { w.fold(w.a) }, func() {},
			} {
				w.Duplicate(w.Produce(w.a, w.b))
				then()
			}
			before := w.consume()

			all := w.Store.Objects("")
			objects = len(all)
			t.Log("without", all[nth].Name)
			w.Must(w.Store.Delete(w.ctx, all[nth].Name))
			w.restoreDespiteDamage()
			must(repair.Run(w.ctx, repair.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, AcceptLoss: true}))
			w.wantAllBack(before)
		})
	}
}

// A backup is stored before the log object of its entries, and has none of the producers from before its checkpoint.
func TestARetryGetsItsOffsetThoughOnlyABackupHasItsEntryAndEveryCheckpointIsLost(t *testing.T) {
	for _, trailsToo := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const batches = 29
			cat, store := catalog.NewMemory(), objstore.NewMemory()
			b := startBroker(t, cat, store, 1)
			orders := must(b.topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1}))
			for sequence := range int32(batches) {
				if sequence == batches/2 {
					b.store.SetHook(refuseLogObjectsOfEntries)
				}
				_, answer := b.produce(orders, 0, 7, sequence)
				must(0, answer.Err)
				time.Sleep(time.Second)
			}
			b.stop()
			_, _, err := cataloglog.Save(t.Context(), must(cluster.Join(t.Context(), cat, store)), store)
			must(0, err)
			for _, object := range store.Objects(lane.Folder) {
				if trailsToo || !strings.HasSuffix(object.Name, ".trimmed") {
					must(0, store.Delete(t.Context(), object.Name))
				}
			}

			cat = catalog.NewMemory()
			account := must(Run(t.Context(), Config{Catalog: cat, Store: store, Logger: quiet}))
			must(0, Accept(t.Context(), cat, store, token(account)))
			if _, retry := startBroker(t, cat, store, 2).produce(orders, 0, 7, batches-1); retry.Err != nil || retry.Offset != batches-1 {
				t.Errorf("trails lost: %v; the retry got offset %d, and %v", trailsToo, retry.Offset, retry.Err)
			}
		})
	}
}

func refuseLogObjectsOfEntries(_ context.Context, call objstore.Call, do func() error) error {
	if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, cataloglog.Folder) && strings.Contains(call.Name, ".entries") {
		return objstore.ErrInjected
	}
	return do()
}
