package restore

import (
	"fmt"
	"path"
	"reflect"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/catalogtest"
)

// inEveryListing runs a test on a log that fits one page of a listing, and on one that does not.
func inEveryListing(t *testing.T, test func(*world)) {
	for _, others := range []int{0, 1500} {
		t.Run(fmt.Sprint("beside ", others, " objects"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				for i := range others {
					w.Must(w.Store.Put(w.ctx, objstore.Spread(segment.Folder, fmt.Sprint("another-", i)), nil))
				}
				test(w)
			})
		})
	}
}

// produceInEveryRange stores a segment in each folder that one can have. They are of no chain, so only a listing finds them.
func (w *world) produceInEveryRange() (segments []string) {
	// The folders come from the names, so that this test notices one which the listings do not know.
	folders := map[string]bool{segment.Folder: true}
	for range 1000 {
		folders[path.Dir(w.Cluster.NewSegmentName(false))+"/"] = true
	}
	for folder := range folders {
		w.SegmentFolder = folder
		segments = append(segments, w.Produce(w.a, w.b))
	}
	return segments
}

func TestARestoreFindsTheSegmentsOfEveryKeyRange(t *testing.T) {
	inEveryListing(t, func(w *world) {
		w.produceInEveryRange()
		before := w.consume()
		w.restore()
		if after := w.consume(); !reflect.DeepEqual(before, after) {
			w.t.Errorf("%v are lost", after.lost(w.t, before.events))
		}
	})
}

func TestRollingForwardFindsTheSegmentsOfEveryKeyRange(t *testing.T) {
	inEveryListing(t, func(w *world) {
		w.record()
		old := catalogtest.Copy(w.t, w.Catalog)
		w.produceInEveryRange()
		want := w.newest(0)
		w.Must(backup.CatchUp(w.ctx, must(backup.Visit(w.ctx, old, w.Store)), w.Store, quiet))
		w.Catalog = old
		if got := w.newest(0); got.Position != want.Position {
			w.t.Errorf("the band ends at position %d, want %d", got.Position, want.Position)
		}
	})
}

func TestGarbageCollectionFindsTheSegmentsOfEveryKeyRange(t *testing.T) {
	inEveryListing(t, func(w *world) {
		segments := w.produceInEveryRange()
		w.fold(w.a, w.b)
		w.Pass(3)
		w.Must(gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Logger: w.Logger}).SweepLog(w.ctx))
		for _, name := range segments {
			if len(w.Store.Objects(name)) > 0 {
				w.t.Errorf("%s is left", name)
			}
		}
	})
}
