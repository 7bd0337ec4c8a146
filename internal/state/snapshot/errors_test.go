package snapshot_test

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/snapshot"
)

func TestATableSaysHowManyOfItsRowsHaveErrors(t *testing.T) {
	x := newTable(t)
	file := func(unfit, tombstones int64) []iceberg.DataFile {
		const rows = 10
		filled := func(id int, n int64) column.Stats {
			return column.Stats{ID: id, Bytes: 1, Values: rows, Nulls: rows - n}
		}
		files := x.files(1, 1, rows)
		files[0].Stats = []column.Stats{filled(column.ValueID, unfit), filled(column.ErrorID, unfit+tombstones), filled(column.ShapeID, rows-unfit-tombstones)}
		return files
	}
	expect := func(want int64) {
		t.Helper()
		if got := x.metadata().Properties.ErrorRows; got != want {
			t.Errorf("the table says %d, want %d", got, want)
		}
	}
	first, second := file(3, 2), file(4, 0)
	x.commit(snapshot.Change{Add: first}, snapshot.Change{Add: second})
	expect(7)
	if got := x.state.Schema(layoutOf(1), iceberg.Backfill{}, file(1, 1)...).ErrorRows; got != 8 {
		t.Errorf("with a tail it says %d, want 8", got)
	}
	x.commit(snapshot.Change{Remove: first, Add: file(1, 2)})
	expect(5)

	// An earlier release has counted nothing.
	x.state.ErrorRows, x.state.ErrorsCounted = 0, false
	x.writer = snapshot.NewWriter(x.cfg, x.id)
	x.commit(snapshot.Change{Remove: second})
	expect(1)
}
