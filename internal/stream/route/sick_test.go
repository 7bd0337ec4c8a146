package route

import (
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

// A writer that falls sick takes in less. That shows in its reports seconds before any verdict.
func TestNoLaneMovesOntoAWriterWhoseTrafficHasJustCollapsed(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetCapacity, anyZone)
	f.run(fleetPeak, 2*time.Minute)
	sick := f.table.Lane(500).ID
	before := f.table.LanesOf(sick)
	for _, id := range before {
		f.shares[id] /= 5
	}

	f.run(fleetPeak, 10*time.Second)
	if now := f.table.LanesOf(sick); !slices.Equal(now, before) {
		t.Fatalf("the writer had %d lanes, and has %d", len(before), len(now))
	}
	f.run(fleetPeak, time.Minute)
	if len(f.table.LanesOf(sick)) <= len(before) {
		t.Error("a writer that stays light and is found healthy gets no lanes")
	}
}

func TestARecoveringWriterIsNotFirstInLineForADeadOnesLanes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 0, anyZone)
	const recovering, dead = 0, 7
	f.view.shares = map[int32]int{recovering: 25}
	f.setMembers(f.view.members[:8])
	f.run(200_000, 2*time.Minute)
	orphans := f.table.LanesOf(dead)

	f.setMembers(f.without(func(b Broker) bool { return b.ID == dead }))
	taken := slices.DeleteFunc(slices.Clone(orphans), func(id lane.ID) bool { return f.table.Lane(id).ID != recovering })
	if len(taken) > len(orphans)/4 {
		t.Errorf("it got %d of %d lanes, though six healthy writers could share them", len(taken), len(orphans))
	}
}
