package snapshot_test

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/snapshot"
)

func (x *table) commitUnder(layout shred.Layout, backfill iceberg.Backfill, changes ...snapshot.Change) {
	x.t.Helper()
	next, err := x.writer.Commit(x.ctx, x.state, x.state.Schema(layout, backfill), changes...)
	must(x.t, err)
	x.state = next
}

func TestATableSaysFromWhereItsHistoryHasTheValuesOfItsNames(t *testing.T) {
	for name, c := range map[string]struct {
		refill, rewritten, late bool
		want                    iceberg.History
	}{
		"no file gains":                    {},
		"a file with leftovers gains":      {rewritten: true, want: iceberg.History{WholeFrom: 3, AppendsFrom: 2}},
		"a file of the old layout is late": {rewritten: true, late: true, want: iceberg.History{WholeFrom: 3, AppendsFrom: 3}},
		"any file that is gone may gain":   {refill: true, want: iceberg.History{WholeFrom: 3, AppendsFrom: 2}},
	} {
		x := newTable(t)
		expect := func(want iceberg.History) {
			t.Helper()
			if got := x.metadata().Properties.History; got != want {
				t.Errorf("%s: the history is %+v, want %+v", name, got, want)
			}
		}
		grown, pending := layoutOf(2), iceberg.Backfill{Rows: 10, Settled: 1}
		grown.Gains = []shred.Gain{{Version: 2, Columns: []int{column.FirstTypedID + 1}}}
		if c.refill {
			grown.Refills = []shred.Refill{{Version: 2}}
		}
		first, second := snapshot.Change{Add: x.files(1, 1, 10)}, snapshot.Change{Add: x.files(1, 1, 10)}
		if c.late {
			second.LayoutsBehind = 1
		}

		x.commitUnder(layoutOf(1), iceberg.Backfill{}, first)
		x.commitUnder(grown, pending, second)
		x.commitUnder(grown, pending, snapshot.Change{Remove: first.Add, Add: x.files(1, 1, 10), Backfill: c.rewritten})
		expect(iceberg.History{})
		x.commitUnder(grown, iceberg.Backfill{})
		expect(c.want)

		x.writer = snapshot.NewWriter(x.cfg, x.id)
		grown.Version++
		x.commitUnder(grown, iceberg.Backfill{}, snapshot.Change{Remove: second.Add, Add: x.files(1, 1, 10)})
		expect(c.want)
		x.pass(2 * grace)
		x.commitUnder(grown, iceberg.Backfill{})
		expect(iceberg.History{})
	}
}
