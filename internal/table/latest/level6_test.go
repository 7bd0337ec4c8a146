package latest

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

// goBackToLevel6 leaves the floor, the topic's key and the table's root as that level had them.
func (w *world) goBackToLevel6(stop func()) {
	var old level6Floor
	for _, file := range w.files() {
		w.survey(file.Object, func(e *tablefile.Event) {
			old.Current = erasure.NewSet(append(old.Current, erasure.Range{Partition: e.Partition, First: e.Offset, End: e.Offset + 1})...)
		})
	}
	stop()
	ctx, stored := w.t.Context(), w.stored()
	old.Ends = stored.Ends
	for _, object := range w.Store.Objects(index.FloorFolder(w.x.ID)) {
		w.Must(w.Store.Delete(ctx, object.Name))
	}
	object := index.FloorFolder(w.x.ID) + "000004d2-0000000000000064-" + w.Cluster.NewName()
	w.Must(w.Store.Put(ctx, object, level6FloorFormat.Marshal(old)))

	var fields map[string]json.RawMessage
	keyFormat := envelope.Format{Tag: "LT", Version: 1}
	w.Must(json.Unmarshal(envelope.JSON(stored), &fields))
	delete(fields, "moved")
	delete(fields, "edition")
	delete(fields, "removal")
	fields["floor"] = must(json.Marshal(object))
	root := w.Table(w.x).Root
	bare := *root
	bare.Floor = ""
	txn := root.Swap(w.x.ID, &bare, nil)
	txn.Then = append(txn.Then, catalog.Put(index.LatestKey(w.x.ID), keyFormat.Seal(must(json.Marshal(fields)))))
	must(w.Catalog.Commit(ctx, txn))
}

func TestWhatAFloorOfLevel6KeptAwayStaysAway(t *testing.T) {
	for name, then := range map[string]func(*world){"an upgrade": func(*world) {}, "a restore": (*world).loseKey} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, far+1, func(w *world) {
				stop := w.orphan()
				w.put(0, "moved", 1)
				w.put(far, "moved", 2)
				w.produce(0)
				w.expect("the move", "moved=2", "stays=1")
				w.goBackToLevel6(stop)
				then(w)
				w.sweep()
				w.sweep()

				w.start(w.Catalog, w.Store, 1<<20)
				w.put(0, "new", 1)
				w.produce(0)
				w.expect(name, "moved=2", "new=1", "stays=1")
				// Only what has lost its successor is buried, so this row is not.
				w.eraseRow("moved", 2)
				time.Sleep(time.Minute)
				w.loseKey()
				w.expect("an erasure and a rebuild", "moved=1", "new=1", "stays=1")
			})
		})
	}
}

func TestAFloorOfLevel6StaysReadable(t *testing.T) {
	want := level6Floor{Ends: index.Offsets{3, 5}, Current: erasure.Set{{Partition: 1, First: 2, End: 5}}}
	var got level6Floor
	err := level6FloorFormat.Unmarshal(golden.File(t, "floor.v1", level6FloorFormat.Marshal(want)), &got)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}
