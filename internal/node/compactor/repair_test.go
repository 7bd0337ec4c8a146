package compactor

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestARepairedFileGetsBackTheCellsThatALaterSchemaDropped(t *testing.T) {
	play(t, 1, func(s *scene) {
		ctx := s.t.Context()
		s.valueOf = wideValue
		orders := s.create("orders", 1, topic.Config{topic.TableColumns: topic.ColumnsSchema})
		s.register(orders, "m0", "m1")
		s.start("x")
		s.send(orders)
		s.caughtUp(time.Minute, orders)
		s.register(orders, "m0")
		s.flow(10 * time.Minute)
		s.filled(0, orders, "m1")

		object := s.audit[orders.ID].files[0].Object
		data, err := s.store.Get(ctx, object, objstore.Whole)
		s.must(err)
		data[len(data)-9] ^= 0x40 // in Parquet's footer
		s.must(s.store.Put(ctx, object, data))
		report, err := repair.Run(ctx, repair.Config{Catalog: s.catalog, Store: s.store, Bucket: "tarn"})
		s.must(err)
		if len(report.Mended) == 0 {
			s.t.Fatalf("nothing was mended: %+v", report)
		}
		s.filled(2*time.Hour, orders, "m1")
	})
}

func TestATableGoesOnAfterItsIndexIsLost(t *testing.T) {
	play(t, 1, func(s *scene) {
		wide := s.create("wide", 700, nil)
		first := s.start("x")
		for len(s.table(wide).Root.Objects()) == 0 {
			s.flow(10*time.Second, wide) // until the index's head is an object of its own
		}
		first.stop()
		root := s.table(wide).Root
		s.must(s.store.Delete(s.t.Context(), root.Objects()...))

		s.start("x")
		s.flow(10*time.Second, wide)
		time.Sleep(5 * time.Minute)
		var verdict error
		if s.table(wide).Root.Iceberg.Rows == root.Iceberg.Rows {
			verdict = errors.New("the table has got no row since")
		}
		knownbug.Shows(s.t, verdict)

		_, err := repair.Run(s.t.Context(), repair.Config{Catalog: s.catalog, Store: s.store, Bucket: "tarn"})
		s.must(err)
		s.caughtUp(2*time.Minute, wide)
	})
}

func TestStartsFromBeforeAnUpgradeAreCopiedIntoTheRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSceneAt(t, 1, level.StartsInRoot-1)
		orders := s.create("orders", 1, nil)
		s.start("x")
		s.send(orders)
		s.caughtUp(time.Minute, orders)
		s.deleteRecords(orders, func(int32) bool { return true })
		s.flow(5 * time.Minute)

		s.must(s.member.RaiseLevel(t.Context(), level.StartsInRoot))
		s.flow(2 * time.Minute)
		starts, err := index.NewReader(objstore.NewMemory(), 1<<20).SpareStarts(t.Context(), s.table(orders).Root)
		s.must(err)
		if want := s.deleted[orders.ID][0]; want == 0 || starts.At(0) != want {
			t.Errorf("the root has the starts %v, want %d", starts, want)
		}
	})
}
