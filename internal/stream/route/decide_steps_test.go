package route

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/tier"
)

func TestCellsThatHaveRoomAreEvenedOutByLittleOfTheTrafficAtATime(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const rate = fleetPeak / 3
	f := newFleet(t, threeZones...)
	f.run(rate, time.Second)
	before := f.busiest()
	if f.run(rate, time.Minute); f.step > 0.125 || f.busiest() > 0.6*before {
		t.Errorf("%v moved %.0f%% at once, and took the busiest seat from %.0f to %.0f events a second", f.moves, 100*f.step, before, f.busiest())
	}
	f.wantStill("afterwards", rate, 2*time.Minute)
	f.wantShape("afterwards", 13, 13, SeatEvents)
}

func TestTwoCellsThatHaveRoomAreEvenedOutInStepsToo(t *testing.T) {
	t.Parallel()
	f := newFleetOf(t, fleetBrokers(2, []string{anyZone}), SeatEvents, anyZone)
	if f.run(45_000, time.Minute); f.step > 0.125 || f.busiest() > 0.58*45_000 {
		t.Errorf("%v moved %.0f%% at once, and the busiest seat takes %.0f events a second", f.moves, 100*f.step, f.busiest())
	}
}

func TestThreeTimesThePeakStartsInItsSteadyShapeAndLeavesSpares(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newFleet(t, threeZones...)
	usual := f.shares
	f.reshape(smallTopics(t, 24_000, 15_000, 12_000, 9_000), func(id int) float64 { return usual[id/3] })
	if f.cells() != 39 || slices.Max(f.seatsBy(Broker.machine)) > 2 {
		t.Errorf("%d cells, and the machines have %v seats", f.cells(), f.seatsBy(Broker.machine))
	}
	f.run(3*fleetPeak, 10*time.Second)
	f.wantStill("at a steady load", 3*fleetPeak, time.Minute)
	f.wantShape("at a steady load", 39, 39, 1.2*SeatEvents)

	f.slow = machineOf(f.seat(2, "a"), f.seat(20, "b"), f.seat(30, "c"))
	f.run(3*fleetPeak, time.Second)
	for _, b := range f.running {
		if f.table.Writes(b.ID) && f.slow(b) {
			t.Errorf("%v is slow, and has a seat", b)
		}
	}
	f.wantStill("after the swaps", 3*fleetPeak, 30*time.Second)
}

func TestManyQuietPartitionsKeepFewSeats(t *testing.T) {
	tier.Slow(t)
	const rate, topics, topicLanes = 300_000, 500, 20
	for name, rank := range map[string]func(topic int) int{
		"the busiest topics first": func(topic int) int { return topic + 1 },
		"in no order":              func(topic int) int { return topic*211%topics + 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, threeZones...)
			f.reshape(smallTopics(t, slices.Repeat([]int32{400}, topics)...), func(id int) float64 { return 1 / float64(rank(id/topicLanes)) })
			if spares := len(f.table.Spares()); spares < 75 {
				t.Errorf("the cold cluster has %d spares", spares)
			}
			f.run(rate, warmUp+11*time.Second)
			if f.run(rate, 45*time.Second); f.step > 0.125 {
				t.Errorf("%v moved %.0f%% at once", f.moves, 100*f.step)
			}
			f.wantStill("at a steady load", rate, 15*time.Second)
			f.wantShape("at a steady load", 13, 14, splitAbove*SeatEvents)
			if widest := slices.Max(f.table.cells.loads(f.table.cells.byCount())); widest > 2*topics*topicLanes/13 {
				t.Errorf("a cell has %v lanes", widest)
			}
			f.wantStill("when it is idle", 0, 15*time.Second)
		})
	}
}

func TestSeatsAreNotGivenUpWhileTheFirstTrafficStillRises(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newFleet(t, threeZones...)
	f.reshape(smallTopics(t, 30_000, 30_000), func(int) float64 { return 1 })
	for second := range 40 {
		f.wantStill("while it rises", math.Min(1, float64(second)/30)*3*fleetPeak, time.Second)
	}
	f.wantShape("in the end", 39, 39, 1.2*SeatEvents)
}

func TestSeatsAreNotGivenUpWhileTheClusterWarmsOrTheCatalogIsStrained(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const rate = 300_000
	f := newFleet(t, threeZones...)
	f.reshape(smallTopics(t, slices.Repeat([]int32{400}, 200)...), func(int) float64 { return 1 })
	f.wantStill("while it warms", rate, warmUp-10*time.Second)
	f.catalogMs = 2 * strainedCatalogMs
	f.wantStill("while the catalog is strained", rate, 30*time.Second)
	f.catalogMs = 0
	f.wantStill("just afterwards", rate, warmUp-10*time.Second)
	if f.run(rate, 13*time.Second); f.moves[moveMerge] == 0 || f.view.seating.Surplus < 2 {
		t.Fatalf("want merges under way, got %v with %d to come", f.moves, f.view.seating.Surplus)
	}
	f.catalogMs = 2 * strainedCatalogMs
	f.wantStill("when merges have strained the catalog", rate, 30*time.Second)
}
