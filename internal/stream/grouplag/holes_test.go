package grouplag

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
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
	var verdict error
	simulate(t, 1, func(w *world) {
		orders := w.filled("orders", 1)
		w.Skip(orders, 2, hole.LostCatalog)
		w.commit("g", orders, 1)
		w.Propose(orders)
		w.Commit(orders)
		w.raiseStart(orders)
		if d := w.describe("g"); d.Expired > 0 {
			verdict = fmt.Errorf("a group that has read every event is said to have lost %d", d.Expired)
		}
	})
	knownbug.Shows(t, verdict)
}
