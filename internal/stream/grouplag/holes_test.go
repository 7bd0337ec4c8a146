package grouplag

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestLagInTimeIsThatOfTheFirstEventAfterAnyHoles(t *testing.T) {
	for _, folded := range []bool{false, true} {
		simulate(t, 1, func(w *world) {
			orders := w.filled("orders", 2)
			w.Skip(orders, 5, hole.LostCatalog)
			w.commit("g", orders, 2)
			expect := func(least, most float64) {
				w.Helper()
				if folded {
					w.Propose(orders)
					w.Commit(orders)
				}
				time.Sleep(2 * twoRounds)
				for _, got := range []float64{w.describe("g").Seconds, w.gauges("tarn_group_lag_seconds")["g"]} {
					if got < least || got > most {
						w.Errorf("the group is %v s behind, want %v to %v", got, least, most)
					}
				}
			}
			expect(0, 0)
			time.Sleep(10 * time.Minute)
			w.Produce(orders)
			expect(30, 60)
		})
	}
}

func TestHolesThatHaveExpiredAreNotCountedAsUnreadEvents(t *testing.T) {
	for _, inOneFile := range []bool{true, false} {
		simulate(t, 1, func(w *world) {
			orders := w.filled("orders", 1)
			fold := func() {
				w.Propose(orders)
				w.Commit(orders)
			}
			expire := func(end record.Offset, missed int64) {
				w.Helper()
				root := w.Table(orders).Root
				edit := index.NewReader(w.Store, 1<<20).Edit(orders, root, w.Cluster.NewName)
				must(edit.DropOldest(w.Context(), root.Bands()[0], 100, func(*index.Node) bool { return true }))
				must(w.Catalog.Commit(w.Context(), root.Swap(orders.ID, must(edit.Write(w.Context())), nil)))
				if d := w.describe("g"); d.Expired != missed || d.Partitions[0].Start != int64(end) {
					w.Errorf("got %+v, want the start at %d and %d expired", d.Partitions[0], end, missed)
				}
			}
			if !inOneFile {
				fold()
			}
			w.Skip(orders, 2, hole.LostCatalog)
			w.commit("g", orders, 1)
			w.commit("late", orders, 0)
			fold()
			expire(3, 0)
			if d := w.describe("late"); d.Expired != 1 {
				w.Errorf("a group that has missed one event is said to have lost %d", d.Expired)
			}

			w.Skip(orders, 2, hole.LostCatalog)
			fold()
			expire(5, 0)

			w.Produce(orders)
			fold()
			expire(6, 5)
		})
	}
}

func TestHolesThatExpireBeforeLaterEventsAreNotCountedAsUnread(t *testing.T) {
	var verdict error
	simulate(t, 1, func(w *world) {
		orders := w.filled("orders", 1)
		w.Skip(orders, 2, hole.LostCatalog)
		w.commit("g", orders, 1)
		w.Propose(orders)
		w.Commit(orders)
		w.Produce(orders)
		w.Propose(orders)
		w.Commit(orders)

		root := w.Table(orders).Root
		edit := index.NewReader(w.Store, 1<<20).Edit(orders, root, w.Cluster.NewName)
		must(edit.DropOldest(w.Context(), root.Bands()[0], 1, func(*index.Node) bool { return true }))
		must(w.Catalog.Commit(w.Context(), root.Swap(orders.ID, must(edit.Write(w.Context())), nil)))
		d := w.describe("g")
		if d.Partitions[0].Start != 3 {
			w.Fatalf("got %+v, want the start at 3", d.Partitions[0])
		}
		if d.Expired > 0 {
			verdict = fmt.Errorf("a group that has missed no event is said to have lost %d", d.Expired)
		}
	})
	knownbug.Shows(t, verdict)
}
