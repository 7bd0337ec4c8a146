package restore

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/lane"
)

func TestADamagedSegmentWhoseEntryIsTrimmedCallsForNoRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.Produce(w.a)
		damaged := w.newest(0)
		for range 3 {
			w.Produce(w.a)
			w.Checkpoint(0)
		}
		left := must(lane.Log{Catalog: w.Catalog}.ReadBand(w.ctx, 0)).Entries
		if slices.ContainsFunc(left, func(e *lane.BandEntry) bool { return e.Segment == damaged.Segment }) {
			t.Fatal("the entry is not trimmed")
		}
		w.Must(w.Store.Put(w.ctx, damaged.Object(), []byte("damaged")))
		w.Must(backup.CatchUp(w.ctx, must(backup.Visit(w.ctx, w.Catalog, w.Store)), w.Store, quiet))
	})
}
