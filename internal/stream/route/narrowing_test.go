package route

import (
	"testing"
	"time"
)

func TestAColdPeakNarrowsInWholeBandsWhileBrokersComeAndGo(t *testing.T) {
	t.Parallel()
	f := newFreshFleet(t, fleetCapacity, "a", "b", "c")
	f.carries = each(2 * fleetCapacity)
	everybody := f.view.members
	entries := f.table.InZone("a").entries()

	for turn := range int32(20) {
		// The brokers never stay the same for settleTime.
		f.view.members = everybody
		f.setMembers(f.without(func(b Broker) bool { return b.ID == 1+turn*37%199 }))
		if late := f.lateSeconds(fleetPeak, 7*time.Second); late > 0 {
			t.Errorf("%d seconds were late", late)
		}
		if now := f.table.InZone("a").entries(); now > entries*5/4 {
			t.Errorf("a flush of every writer made %d entries, and now makes %d", entries, now)
		}
	}
	f.wantWriters("in the end", 22, 28)
}
