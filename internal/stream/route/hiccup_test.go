package route

import (
	"testing"
	"time"
)

// A writer whose machine stalls takes in little, and then its backlog.
func TestHiccupsOfWritersMoveNoLanes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetCapacity, anyZone)
	f.run(fleetPeak, 2*time.Minute)
	moves := 0
	for turn := range 20 {
		stalled := f.table.ids()[turn*137%1000]
		f.carries = func(b int32) int {
			if b == stalled {
				return fleetCapacity / 3
			}
			return 2 * fleetCapacity
		}
		moves += f.run(fleetPeak, time.Second)
		f.carries = each(2 * fleetCapacity)
		moves += f.run(fleetPeak, 9*time.Second)
	}
	if moves > 0 {
		t.Errorf("%d lanes moved", moves)
	}
}

func TestALastingSkewIsEvenedOut(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetCapacity, anyZone)
	f.run(fleetPeak, 2*time.Minute)
	for _, id := range f.table.LanesOf(f.table.Lane(500).ID) {
		f.shares[id] *= 2
	}
	f.run(fleetPeak, time.Minute)
	f.wantWriters("after one writer's traffic has doubled", 22, 28)
}
