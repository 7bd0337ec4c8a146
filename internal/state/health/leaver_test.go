package health

import (
	"slices"
	"testing"
	"time"
)

// Its suspicion runs out just as the store recovers, so its last report is from when all were slow.
func TestANodeThatHasLeftARoundIsNotJudgedByItsLastReport(t *testing.T) {
	withLayout(t, 40, allWrite, func(t *testing.T, f *fleet) {
		// One that is on the panel would go on reporting.
		order := shuffled(f.nodes)
		panel := round{panel: first(machinesFirst(order), panelSize)}
		leaver := order[slices.IndexFunc(order, func(n Node) bool { return !panel.includes(n) })]
		suspect := func(n Node) { f.monitors[slices.Index(f.nodes, n)].suspect(t.Context(), StoreSignal) }

		f.afflict(condition{toStore: 300 * ms}, 0, len(f.nodes))
		time.Sleep(45 * time.Second) // by which all are used to it
		suspect(leaver)
		time.Sleep(suspicionLife - time.Second)
		suspect(order[0]) // which keeps the round going
		time.Sleep(700 * ms)
		f.afflict(condition{}, 0, len(f.nodes))
		time.Sleep(5 * time.Second)
		f.wantAvoided(t, 0, 0)
	})
}
