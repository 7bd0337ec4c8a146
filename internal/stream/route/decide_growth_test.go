package route

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/tier"
)

// newWideFleet returns 200 brokers on 120 machines, with 2,000 lanes in 26 cells, which have carried twice the peak for a minute.
func newWideFleet(t *testing.T) *fleet {
	const machines = 120
	everybody := fleetBrokers(200, threeZones)
	for id := range everybody {
		everybody[id].Host = fmt.Sprint("machine-", id%machines)
		everybody[id].Zone = threeZones[id%machines%len(threeZones)]
	}
	f := newFleetOf(t, everybody, SeatEvents, threeZones...)
	usual := f.shares
	f.reshape(smallTopics(t, 16_000, 10_000, 8_000, 6_000), func(id int) float64 { return usual[id/2] })
	f.run(2*fleetPeak, time.Minute)
	f.wantShape("at first", 26, 26, 1.2*SeatEvents)
	return f
}

func TestAStepInTheWholeRateGetsTheCellsThatItNeedsAtOnce(t *testing.T) {
	tier.Slow(t)
	for _, c := range []struct {
		peaks        float64
		cells, moves int
	}{
		{peaks: 2.5, cells: 32, moves: 1},
		{peaks: 2.75, cells: 35, moves: 3}, // the two heaviest cells have a surge, and cannot wait for the others
		{peaks: 3.5, cells: 45, moves: 1},
		{peaks: 4, cells: 51, moves: 1},
	} {
		t.Run(fmt.Sprint(c.peaks, " times the peak"), func(t *testing.T) {
			t.Parallel()
			f := newWideFleet(t)
			if moves := f.run(c.peaks*fleetPeak, 40*time.Second); moves > c.moves || f.step > 0.6 {
				t.Errorf("%v moved %.0f%% at once", f.moves, 100*f.step)
			}
			f.wantShape("afterwards", c.cells-1, c.cells+1, 1.2*SeatEvents)
		})
	}
}

func TestSeatsThatKeepUpAreNotSplitOntoOtherSeatsMachines(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWideFleet(t)
	f.noisy = func(b Broker) bool { return !f.table.Writes(b.ID) && !f.table.BesideAWriter(b) }
	f.run(2*fleetPeak, 2*rankRest)
	before := slices.Clone(f.shares)
	raise := func(load float64) {
		lanes := f.table.cells.lanesOf(5)
		had := weights(before).of(lanes) * 2 * fleetPeak / 3
		for id := lanes.first; id < lanes.end; id++ {
			f.shares[id] = before[id] * load * SeatEvents / had
		}
	}
	raise(1.45)
	f.wantStill("with no quiet machine left", 2*fleetPeak, 30*time.Second)
	raise(1.9)
	if f.run(2*fleetPeak, 5*time.Second); f.moves[moveSplit] != 1 {
		t.Errorf("in a surge, the moves were %v", f.moves)
	}
}

func TestARateThatRisesInStepsLeavesEachSeatItsOwnMachine(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWideFleet(t)
	for _, peaks := range []float64{2.25, 2.5, 2.75, 3} {
		f.run(peaks*fleetPeak, 30*time.Second)
	}
	f.wantShape("in the end", 30, 39, surgeAbove*SeatEvents)
	if most := slices.Max(f.seatsBy(Broker.machine)); most > 1 {
		t.Errorf("a machine has %d seats", most)
	}
}
