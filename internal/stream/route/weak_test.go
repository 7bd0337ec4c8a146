package route

import (
	"testing"
	"time"
)

func TestWeakMachinesLoseTheirLanesAndLowerNobodysCapacity(t *testing.T) {
	t.Parallel()
	f := newFreshFleet(t, fleetCapacity, threeZones...)
	isWeak := func(broker int32) bool { return broker/5%8 == 1 }
	f.carries = func(broker int32) int {
		if isWeak(broker) {
			return 4000
		}
		return 2 * fleetCapacity
	}
	f.run(fleetPeak, 15*time.Second)
	if late := f.lateSeconds(fleetPeak, 3*time.Minute); late > 0 || f.view.plan.Capacity != 0 {
		t.Errorf("%d seconds were late, and the capacity is %d", late, f.view.plan.Capacity)
	}
	f.wantWriters("in the end", 22, 28)
	for band, b := range f.table.sequencers() {
		if isWeak(b.ID) {
			t.Errorf("broker %d sequences band %d", b.ID, band)
		}
	}
}

func TestAWriterThatProvesWeakDuringAReleaseIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFreshFleet(t, fleetCapacity, threeZones...)
	f.carries = func(broker int32) int {
		if broker/5 == 1 {
			return 20_000
		}
		return 2 * fleetCapacity
	}
	if late := f.lateSeconds(fleetPeak, 3*time.Minute); late > 20 || f.view.plan.Capacity != 0 {
		t.Errorf("%d seconds were late, and the capacity is %d", late, f.view.plan.Capacity)
	}
	f.wantWriters("in the end", 22, 28)
}

func TestNoWriterIsTakenAwayFromAClusterThatIsNearlyFull(t *testing.T) {
	t.Parallel()
	f := newFreshFleet(t, fleetCapacity, anyZone)
	f.setMembers(f.view.members[:36])
	f.carries = func(broker int32) int { return 36_000 + 1000*int(broker) }
	for range 30 {
		f.run(fleetPeak, time.Second)
		if len(f.loads) < 36 {
			t.Fatalf("only %d brokers write", len(f.loads))
		}
	}
}
