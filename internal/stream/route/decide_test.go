package route

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/vitals"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

func TestAColdClusterStartsInItsSteadyShape(t *testing.T) {
	for name, c := range map[string]struct {
		zones, clients []string
		cells          int
	}{
		"three zones":           {threeZones, threeZones, 13},
		"clients without zones": {threeZones, []string{anyZone}, 13},
		"some clients with one": {threeZones, []string{anyZone, "a", "b", "c"}, 13},
		"one zone":              {[]string{anyZone}, []string{anyZone}, 39},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleetOf(t, fleetBrokers(200, c.zones), SeatEvents, c.clients...)
			seats := f.table.seated
			if f.cells() != c.cells || len(seats) != 39 || slices.Max(f.seatsBy(Broker.machine)) > 1 {
				t.Errorf("%d cells, and the machines have %v seats", f.cells(), f.seatsBy(Broker.machine))
			}
			if duty := slices.Collect(maps.Values(f.table.cells.sequencedIn(-1))); len(duty) != len(c.zones) || slices.Max(duty) > slices.Min(duty)+1 {
				t.Errorf("the zones sequence %v cells", duty)
			}

			if f.run(fleetPeak, 2*time.Second); f.moves[moveEven] != 1 {
				t.Errorf("in two seconds, the moves were %v", f.moves)
			}
			f.run(fleetPeak, 2*time.Second)
			f.wantStill("at a steady peak", fleetPeak, time.Minute)
			f.wantShape("at the peak", c.cells, c.cells, 1.2*SeatEvents)
			if !slices.Equal(slices.Sorted(maps.Keys(seats)), slices.Sorted(maps.Keys(f.table.seated))) {
				t.Error("other brokers have the seats")
			}
		})
	}
}

func TestEachCellHasOneSequencerAndMostBandsOneCell(t *testing.T) {
	t.Parallel()
	f := newFleet(t, threeZones...)
	divided := func() (bands int) {
		for _, c := range f.table.cells.Cells {
			if c.First.InBand() != 0 {
				bands++
			}
		}
		return bands
	}
	if divided() > 4 {
		t.Errorf("at first, %d bands lie in two cells", divided())
	}
	f.run(fleetPeak, 10*time.Second)
	for _, id := range f.table.Lanes() {
		cell := f.table.cells.cellOf(id.Band().FirstLane())
		want := f.seat(cell, f.table.cells.Cells[cell].Sequencer)
		for _, zone := range []string{anyZone, "a", "b", "c"} {
			if got := f.table.InZone(zone).Sequencer(id.Band()); got != want {
				t.Fatalf("for zone %q, lane %d is sequenced by %v and not by %v", zone, id, got, want)
			}
		}
	}
}

func TestASurgeOnFewPartitionsSplitsTheirCellInSeconds(t *testing.T) {
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	before := f.table
	hot := f.table.cells.Cells[6].First + 2
	for id := range lane.ID(6) {
		f.shares[hot+id] += 0.04
	}
	f.run(fleetPeak, 4*time.Second)
	if f.moves[moveSplit] != 1 || len(f.moves) != 1 {
		t.Errorf("in four seconds, the moves were %v", f.moves)
	}
	// The full seats hid how much there was, so a piece may be split again.
	if moves := f.run(fleetPeak, 2*time.Minute); moves > 3 || moves != f.moves[moveSplit] {
		t.Errorf("afterwards, the moves were %v", f.moves)
	}
	f.wantShape("in the surge", 15, 18, 1.1*splitAbove*SeatEvents) // a hot lane has that much noise
	const seconds = 30
	means := map[int32]float64{}
	for range seconds {
		f.wantStill("in the surge", fleetPeak, time.Second)
		for id, load := range f.loads {
			means[id] += load / seconds
		}
	}
	for id, mean := range means {
		if mean > splitAbove*SeatEvents {
			t.Errorf("seat %d keeps %.0f events a second", id, mean)
		}
	}
	for _, id := range f.table.Lanes() {
		if before.cells.cellOf(id) != 6 && f.table.InZone("a").Lane(id) != before.InZone("a").Lane(id) {
			t.Fatalf("lane %d of another cell has moved", id)
		}
	}
}

func TestABurstThatTheSeatsHaveRoomForSplitsNothing(t *testing.T) {
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	f.wantStill("in the burst", 1.35*fleetPeak, 8*time.Second)
	f.wantStill("after it", fleetPeak, 20*time.Second)
	if f.run(1.35*fleetPeak, 12*time.Second); f.moves[moveSplit] == 0 {
		t.Error("no cell is split when it lasts")
	}
}

func TestAColdClusterWithSlowMachinesSwapsAtOnceAndThenEvensOut(t *testing.T) {
	t.Parallel()
	f := newFleet(t, threeZones...)
	for id := range f.shares {
		f.shares[id] = map[bool]float64{true: 1.4, false: 0.73}[id < 400] / 1000
	}
	f.run(fleetPeak, time.Second)
	f.slow = machineOf(f.seat(0, "a"), f.seat(3, "b"), f.seat(8, "c"))
	if f.run(fleetPeak, time.Second); f.moves[moveSwap] != 3 {
		t.Errorf("in the first second, the moves were %v", f.moves)
	}
	f.wantStill("while the new seats catch up", fleetPeak, 3*time.Second)
	if moves := f.run(fleetPeak, time.Minute); moves != 1 || f.moves[moveEven] != 1 {
		t.Errorf("afterwards, the moves were %v", f.moves)
	}
	f.wantShape("in the end", 13, 13, 1.2*SeatEvents)
}

func TestOneHotLaneGetsOneSeatInEachZoneAndNoMore(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	f.shares[500] += 0.15
	f.run(fleetPeak, time.Minute)
	f.wantShape("with a hot lane", 14, 16, 0.15*fleetPeak/3*1.25)
	f.wantStill("afterwards", fleetPeak, 2*time.Minute)
}

func TestASurgeOfEverythingSplitsCellsThatAreMergedOnlyADayLater(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	f.run(2*fleetPeak, 10*time.Second)
	f.wantStill("in the surge", 2*fleetPeak, time.Minute)
	f.wantShape("in the surge", 25, 32, splitAbove*SeatEvents)
	most := f.cells()

	if f.run(0, 2*adjustRest); f.cells() != most || f.moves[moveShift] > 2 {
		t.Errorf("after the surge there are %d cells, of %d; the moves were %v", f.cells(), most, f.moves)
	}
	for _, d := range f.deciders {
		for range 24 * time.Hour / samplePeriod {
			d.history.notePeak()
		}
	}
	if moves := f.run(0, 3*adjustRest); f.moves[moveMerge] != 3 || moves != 3 {
		t.Errorf("in half an hour of the next day, the moves were %v", f.moves)
	}
}

func TestALoadThatDriftsIsFollowedByOneCutPointInTenMinutes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	lanes := f.table.cells.lanesOf(3)
	for id := range f.shares {
		if id < lanes.first || id >= lanes.end {
			f.shares[id] *= 0.6
		}
	}
	f.deciders = nil // which have seen the peak
	f.wantStill("at first", fleetPeak, 9*time.Minute)
	before := f.busiest()
	if moves := f.run(fleetPeak, 5*time.Minute); moves != 1 || f.moves[moveShift] != 1 || f.busiest() > 0.9*before {
		t.Errorf("the moves %v took the busiest seat from %.0f to %.0f events a second", f.moves, before, f.busiest())
	}
}

func TestSeatsOnNarrowLinksGetHelpAndKeepIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const rate = 150_000
	f := newFleet(t, threeZones...)
	f.link = 3 * rate / 200
	f.run(rate, 50*time.Second)
	f.wantShape("on narrow links", 23, 68, f.link)
	f.wantStill("afterwards", rate, 2*time.Minute)
}

func TestASpareTakesADeadSeatAtOnceAndKeepsIt(t *testing.T) {
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	f.noisy = func(b Broker) bool { return b.ID < 150 && !f.table.Writes(b.ID) && !f.table.BesideAWriter(b) }
	f.wantStill("when spares turn noisy", fleetPeak, 2*rankRest)
	everybody, before := f.running, f.table
	dead := f.seat(5, "b")

	f.setRunning(f.without(func(b Broker) bool { return b == dead }))
	heir := f.seat(5, "b")
	if before.Writes(heir.ID) || heir.ID < 150 && !machineOf(dead)(heir) || f.table.BesideAWriter(heir) {
		t.Errorf("%v has the seat", heir)
	}
	for _, zone := range []string{anyZone, "a", "b", "c"} {
		had, has := before.InZone(zone).LanesOf(dead.ID), f.table.InZone(zone).LanesOf(heir.ID)
		if !slices.Equal(had, has) || moved(before.InZone(zone).ids(), f.table.InZone(zone).ids()) != len(had) {
			t.Errorf("in zone %q the dead broker had %v, and its heir has %v", zone, had, has)
		}
	}

	f.run(fleetPeak, time.Second)
	f.setRunning(everybody)
	f.wantStill("when the broker is back", fleetPeak, time.Minute)
	if spares := f.table.Spares(); f.seat(5, "b") != heir || !slices.Contains(spares, dead) || len(spares) != 200-39 {
		t.Errorf("%v has the seat, and there are %d spares", f.seat(5, "b"), len(spares))
	}
}

func TestSeatsLeaveSlowMachinesForQuietOnesAndNothingMovesBack(t *testing.T) {
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	sick := []Broker{f.seat(2, "a"), f.seat(2, "c"), f.seat(7, "b"), f.seat(9, "b")}
	f.slow = machineOf(sick...)
	f.noisy = func(b Broker) bool { return b.ID%8 == 0 && !f.table.Writes(b.ID) }
	if moves := f.run(fleetPeak, time.Second); moves != len(sick) || f.moves[moveSwap] != moves {
		t.Errorf("in the first second, the moves were %v", f.moves)
	}
	for _, b := range f.running {
		if f.table.Writes(b.ID) && (f.slow(b) || f.table.BesideAWriter(b)) || f.view.avoids(b.ID) != slices.Contains(sick, b) {
			t.Errorf("%v: has a seat %v, left out %v", b, f.table.Writes(b.ID), f.view.avoids(b.ID))
		}
	}
	for _, heir := range []Broker{f.seat(2, "a"), f.seat(2, "c"), f.seat(7, "b"), f.seat(9, "b")} {
		if heir.ID%8 == 0 {
			t.Errorf("%v is noisy, and has got a seat", heir)
		}
	}
	if f.wantStill("while they are slow", fleetPeak, 2*time.Minute); len(f.view.avoided) != len(sick) {
		t.Errorf("%v are left out", f.view.avoided)
	}
	f.slow = nobody
	f.noisy = nobody
	if f.wantStill("when they have recovered", fleetPeak, time.Minute); len(f.view.avoided) > 0 {
		t.Errorf("%v are still left out", f.view.avoided)
	}
}

func TestTheSameSeatIsReplacedEachTimeThatItTurnsSlowEveryTwentyFiveSeconds(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	for turn := range 8 {
		f.slow = machineOf(f.seat(4, "a"))
		if f.run(fleetPeak, time.Second); f.slow(f.seat(4, "a")) {
			t.Fatalf("in turn %d the slow broker keeps its seat", turn)
		}
		f.wantStill("in between", fleetPeak, 24*time.Second)
	}
}

func TestSwapsAreBounded(t *testing.T) {
	const span = 3 * time.Minute
	for name, c := range map[string]struct {
		cells, most int
	}{
		"for a cell":      {1, cellSwaps + int(span/swapPeriod)},
		"for the cluster": {13, 39 / seatsPerSwap * (1 + int(span/swapPeriod))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newWarmFleet(t, threeZones...)
			// Whichever broker gets one of these seats is slow.
			f.slow = func(b Broker) bool {
				cell, seated := f.table.seated[b.ID]
				return seated && cell < c.cells && b.Zone == "a"
			}
			swaps := 0
			for range span / time.Second {
				f.run(fleetPeak/2, time.Second)
				f.deciders = nil // the bounds do not depend on who decides
				swaps += f.moves[moveSwap]
			}
			if swaps > c.most || swaps < c.most/2 {
				t.Errorf("%d swaps, want up to %d", swaps, c.most)
			}
		})
	}
}

func TestWithoutASpareASlowBrokerIsLeftOutForLongerEachTimeAndAThirdAtMost(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newFleetOf(t, fleetBrokers(6, []string{anyZone}), SeatEvents, anyZone)
	f.run(60_000, time.Minute)
	// They seem well while they are idle.
	f.slow = func(b Broker) bool { return b.ID >= 3 && f.table.Writes(b.ID) }
	swaps := 0
	for range 20 * 60 {
		f.run(60_000, time.Second)
		swaps += f.moves[moveSwap]
		if len(f.view.avoided) > 2 {
			t.Fatalf("%v are left out", f.view.avoided)
		}
	}
	if swaps < 6 || swaps > 3*mostStrikes {
		t.Errorf("%d swaps", swaps)
	}
}

func TestOnlyTheSlowestThirdStaysOutWhenHealthyBrokersDie(t *testing.T) {
	slow := map[int32]slowBroker{0: {Finding: vitals.Finding{DelayMs: 100}}, 1: {Finding: vitals.Finding{DelayMs: 900}}}
	for running, want := range map[int]string{6: "map[0:true 1:true]", 5: "map[1:true]", 3: "map[1:true]"} {
		v := view{members: brokers(running), seating: seating{Slow: slow}}
		if v.leaveOut(func(int32) bool { return false }); fmt.Sprint(v.avoided) != want {
			t.Errorf("of %d brokers, %v are left out", running, v.avoided)
		}
	}
}

func TestABrokerWithABadWayToTheStoreStaysOutUntilThatIsQuickAgain(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	sick := f.seat(3, "a")
	f.sick = func(b Broker) bool { return b == sick }
	if f.run(fleetPeak, 2*time.Minute); !f.view.avoids(sick.ID) {
		t.Error("it is in the routing")
	}
	f.sick = nobody
	if f.run(fleetPeak, 10*time.Second); f.view.avoids(sick.ID) {
		t.Error("it is left out though it has recovered")
	}
}

func TestAVerdictOutlastsAnAbsenceAndAChangeOfJudge(t *testing.T) {
	t.Parallel()
	f := newFleetOf(t, fleetBrokers(6, []string{anyZone}), SeatEvents, anyZone)
	everybody, sick := f.running, f.seat(3, anyZone)
	f.sick = func(b Broker) bool { return b == sick }
	f.run(60_000, 3*time.Second)
	f.setRunning(f.without(f.sick))
	f.deciders = nil
	f.run(60_000, time.Minute)
	if f.setRunning(everybody); !f.view.avoids(sick.ID) {
		t.Error("it has come back into the routing")
	}
	f.setRunning(f.without(f.sick))
	f.now = f.now.Add(strikeMemory)
	if f.run(60_000, time.Minute); len(f.view.seating.Slow) > 0 {
		t.Errorf("a broker that is long gone is remembered: %v", f.view.seating.Slow)
	}
}

func TestInABacklogOnlySickSeatsAreSwappedAndOneAtATime(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	f.storeTakes = 0.8 * fleetPeak
	f.run(fleetPeak, 3*time.Second)
	sick := []Broker{f.seat(3, "a"), f.seat(7, "b")}
	f.sick = func(b Broker) bool { return slices.Contains(sick, b) }
	f.slow = machineOf(f.seat(5, "c"))
	for _, want := range []int{1, 1, 0} {
		if moves := f.run(fleetPeak, 25*time.Second); moves != want || !f.view.seating.Backlog.lasts() {
			t.Errorf("the moves were %v, want %d swaps in a backlog", f.moves, want)
		}
	}
	if f.table.Writes(sick[0].ID) || f.table.Writes(sick[1].ID) {
		t.Error("a sick broker has its seat")
	}
}

func TestAfterALongBacklogSlowSeatsAreSwappedOneByOne(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	f.starved = true
	f.run(fleetPeak/4, 30*time.Second)
	f.starved = false
	f.slow = machineOf(f.seat(1, "a"), f.seat(3, "b"), f.seat(5, "c"), f.seat(7, "a"), f.seat(9, "b"))
	for second := range 40 {
		if f.run(fleetPeak/4, time.Second); f.moves[moveSwap] > 1 {
			t.Errorf("in second %d the moves were %v", second, f.moves)
		}
	}
	if len(f.view.avoided) != 5 {
		t.Errorf("%v are left out", f.view.avoided)
	}
}

func TestNoSeatMovesToASpareThatIsAsSlow(t *testing.T) {
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	f.slow = func(b Broker) bool { return b.Zone == "a" }
	f.wantStill("when a whole zone is slow", fleetPeak, time.Minute)
}

func TestNothingMovesInABacklogAndNothingIsLearnedFromIt(t *testing.T) {
	for name, fault := range map[string]func(f *fleet, on bool){
		"the store is down": func(f *fleet, on bool) { f.storeDown = on },
		"no broker has CPU": func(f *fleet, on bool) { f.starved = on },
		"the store is slow": func(f *fleet, on bool) { f.storeTakes = map[bool]float64{true: 0.4 * fleetPeak}[on] },
		"all start afresh":  func(f *fleet, on bool) { f.storeDown, f.deciders = on, nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newWarmFleet(t, threeZones...)
			fault(f, true)
			f.wantStill("during the fault", fleetPeak, 55*time.Second)
			fault(f, false)
			// One broker is slow to catch up.
			last := f.seat(3, "a")
			f.slow = func(b Broker) bool { return b == last }
			f.wantStill("while the seats catch up", fleetPeak, 20*time.Second)
			if !f.view.seating.Backlog.lasts() || f.busiest() < 0.99*fleetMost {
				t.Errorf("backlog: %v; the busiest seat takes %.0f events a second", f.view.seating.Backlog.lasts(), f.busiest())
			}
			f.slow = nobody
			f.wantStill("afterwards", fleetPeak, 2*time.Minute)
			f.wantShape("afterwards", 13, 13, 1.2*SeatEvents)
			for _, d := range f.deciders {
				if peak := slices.Max(f.table.cells.loads(f.table.cells.weigh(d.history.peak))); peak > splitAbove*SeatEvents {
					t.Errorf("a cell's peak is taken to be %.0f events a second", peak)
				}
			}
			if f.view.seating.Backlog.lasts() {
				t.Error("the backlog is not over")
			}
		})
	}
}

func TestAColdClusterSplitsNothingForABacklogThatIsNotItsSeatsFault(t *testing.T) {
	tier.Slow(t)
	for name, fault := range map[string]func(f *fleet, takes float64){
		"a slow store":   func(f *fleet, takes float64) { f.storeTakes = takes },
		"a slow catalog": func(f *fleet, takes float64) { f.catalogTakes = takes },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, threeZones...)
			fault(f, 0.4*fleetPeak)
			if f.run(fleetPeak, 2*time.Minute); f.cells() != 13 {
				t.Errorf("%d cells, after %v", f.cells(), f.moves)
			}
		})
		t.Run(name+" that recovers", func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, threeZones...)
			fault(f, 0.4*fleetPeak)
			f.run(fleetPeak, 15*time.Second)
			fault(f, 0)
			f.run(fleetPeak, 3*time.Minute)
			f.wantShape("afterwards", 13, 13, 1.2*SeatEvents)
		})
	}
}

func TestSwapsThatOverlapInAColdStartSplitNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newFleet(t, threeZones...)
	var sick []Broker
	for _, cell := range []int{9, 10, 2, 8, 5} {
		sick = append(sick, f.seat(cell, "a"))
		f.slow = machineOf(sick...)
		f.run(fleetPeak, time.Second)
	}
	f.run(fleetPeak, time.Minute)
	f.wantShape("in the end", 13, 13, 1.2*SeatEvents)
}

func TestWhatProducersHeldBackAsTheyConnectedAddsNoCell(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newFleet(t, threeZones...)
	for id := range f.shares {
		f.shares[id] = 1.0 / 1000
	}
	f.run(1.5*fleetPeak, 4*time.Second)
	f.run(fleetPeak, time.Minute)
	f.wantShape("in the end", 13, 13, 1.2*SeatEvents)
}

func TestAColdClusterWithoutCPUSplitsNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, threeZones...)
	f.starved = true
	f.wantStill("without CPU", fleetPeak, time.Minute)
}

func TestDecidersThatDifferOnABacklogDoNotTakeTurns(t *testing.T) {
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	var witness, other decider
	stored, changes := f.view.seating, 0
	for step := range 200 {
		f.now = f.now.Add(100 * time.Millisecond)
		for _, d := range []*decider{&witness, &other} {
			next, _ := d.next(f.table, nil, vitals.Findings{Backlog: d == &witness && step == 10}, f.now)
			if next.Backlog.lasts() != stored.Backlog.lasts() {
				changes++
			}
			stored = next
			f.route(next)
		}
	}
	if changes != 2 {
		t.Errorf("one late moment began or ended a backlog %d times", changes)
	}
}

func TestALostZoneNeedsNoMoveAndGetsItsSeatsBack(t *testing.T) {
	t.Parallel()
	f := newWarmFleet(t, "b", "a", "c")
	everybody, before := f.running, f.table
	f.setRunning(f.without(func(b Broker) bool { return b.Zone == "a" }))
	f.wantStill("without a zone", fleetPeak, 2*time.Minute)
	f.wantShape("without a zone", 13, 13, 1.8*SeatEvents)
	for _, id := range f.table.Lanes() {
		mates := f.table.cells.seatsOf(f.table.cells.cellOf(id))
		if !slices.Contains(mates, f.table.InZone("a").Lane(id)) {
			t.Fatalf("the zone's clients send lane %d to %v, and its cell has %v", id, f.table.InZone("a").Lane(id), mates)
		}
		if was := before.Sequencer(id.Band()); was.Zone != "a" && f.table.Sequencer(id.Band()) != was {
			t.Fatalf("lane %d has another sequencer", id)
		}
	}

	// Its machines return one after another.
	for back := int32(0); back <= 200; back += 20 {
		f.setRunning(slices.DeleteFunc(slices.Clone(everybody), func(b Broker) bool { return b.Zone == "a" && b.ID >= back }))
		f.run(fleetPeak/2, time.Second)
	}
	f.run(fleetPeak, time.Minute)
	if f.cells() != 13 || slices.Max(f.seatsBy(Broker.machine)) > 1 {
		t.Errorf("%d cells, and the machines have %v seats", f.cells(), f.seatsBy(Broker.machine))
	}
}

// All the working seats are then late, which is a backlog. A witness speaks too seldom to end that.
func TestALoneSeatThatIsSlowIsSwappedInItsOwnBacklog(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a")
	f.shares = []float64{1}
	f.run(1000, 20*time.Second)
	lone := f.table.InZone("a").Lane(0)
	f.sick = func(b Broker) bool { return b == lone }
	if f.run(1000, 10*time.Second); f.table.Writes(lone.ID) {
		t.Errorf("it keeps its seat; the backlog is %+v", f.view.seating.Backlog)
	}
}

// The fall in traffic passes for a stall, in which nothing is split.
func TestSeatsWhoseTrafficFallsOnFullLinksGetHelp(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	f.link = SeatEvents / 2
	var verdict error
	if f.run(fleetPeak, 3*time.Minute); f.moves[moveSplit] == 0 {
		verdict = fmt.Errorf("no cell was split, and %.0f events wait", f.behind())
	}
	knownbug.Shows(t, verdict)
}

func TestTheBurstOfALostZonesClientsMovesNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, "b", "a", "c")
	everybody := f.running
	// Some of the zone's clients time out, and send what they have held back. Too few seats get that for a backlog.
	burst := func(when, seatsIn string) {
		t.Helper()
		for id, share := range f.shares {
			if f.table.cells.cellOf(lane.ID(id)) < 4 {
				f.waiting[zoneLane{"a", lane.ID(id)}] += share * fleetPeak / 3 * 20
			}
		}
		f.wantStill(when, fleetPeak, 15*time.Second)
		f.slow = func(b Broker) bool {
			cell, seated := f.table.seated[b.ID]
			return seated && cell < 4 && b.Zone == seatsIn
		}
		f.wantStill(when+", while its seats are slow", fleetPeak, 5*time.Second)
		f.slow = nobody
		f.wantStill(when+", afterwards", fleetPeak, 15*time.Second)
	}

	f.setRunning(f.without(func(b Broker) bool { return b.Zone == "a" }))
	f.wantStill("without a zone", fleetPeak, 30*time.Second)
	burst("in the first burst", "b")
	f.setRunning(everybody)
	f.run(fleetPeak, 20*time.Second)
	f.deciders = nil // the hold does not depend on who decides
	f.run(fleetPeak, 10*time.Second)
	burst("after the zone's return", "a")
	f.wantStill("at last", fleetPeak, 30*time.Second)
	f.wantShape("at last", 13, 13, 1.2*SeatEvents)

	slow := f.seat(3, "a")
	f.slow = func(b Broker) bool { return b == slow }
	if f.run(fleetPeak, 4*time.Second); f.table.Writes(slow.ID) {
		t.Error("a slow broker keeps its seat after the hold")
	}
}

func TestSeatsThatStayOverloadedWithoutAZoneGetHelp(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, "b", "a", "c")
	f.setRunning(f.without(func(b Broker) bool { return b.Zone == "a" }))
	if f.run(1.5*fleetPeak, longestCatchUp+15*time.Second); f.moves[moveSplit] == 0 {
		t.Errorf("the moves were %v", f.moves)
	}
}

func TestARollingRestartMovesEachSeatAboutOnce(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	everybody := f.running
	moves := map[string]int{}
	for _, restarting := range everybody {
		for _, running := range [][]Broker{f.without(func(b Broker) bool { return b == restarting }), everybody} {
			f.setRunning(running)
			f.run(fleetPeak, 2*time.Second)
			f.wantShape(fmt.Sprint("at broker ", restarting.ID), 13, 13, 1.2*SeatEvents)
			for kind, n := range f.moves {
				moves[kind] += n
			}
		}
	}
	if len(moves) != 1 || moves[moveReplace] > 39*3/2 || slices.Max(f.seatsBy(Broker.machine)) > 1 {
		t.Errorf("the moves were %v, and the machines have %v seats", moves, f.seatsBy(Broker.machine))
	}
}

func TestWithFewerBrokersThanSeatsAllShareTheLoad(t *testing.T) {
	for _, n := range []int32{1, 2, 8} {
		for _, capacity := range []int{SeatEvents, 0} {
			t.Run(fmt.Sprint(n, " of ", capacity), func(t *testing.T) {
				t.Parallel()
				f := newFleetOf(t, fleetBrokers(n, []string{anyZone}), capacity, anyZone)
				if widest := slices.Max(f.table.cells.loads(f.table.cells.byCount())); widest > lopsided*1000/float64(n) {
					t.Errorf("a cell of the cold cluster has %v lanes", widest)
				}
				rate := float64(n) * 60_000
				f.run(rate, evenRest+20*time.Second) // a full seat hides how much more its cell has
				f.wantStill("under a steady load", rate, 2*time.Minute)
				f.wantShape("under a steady load", int(n), int(n), 1.2*60_000)
				if n < 8 {
					return
				}

				everybody, before := f.running, f.table.ids()
				f.setRunning(everybody[1:])
				f.run(rate, 30*time.Second)
				f.wantShape("without one", 8, 8, 1.4*60_000)
				if f.setRunning(everybody); !slices.Equal(f.table.ids(), before) {
					t.Error("a broker that restarted did not get its lanes back")
				}
			})
		}
	}
}

func TestAnIdleClusterWhoseBrokersStartOneByOneEndsInTheSameShape(t *testing.T) {
	t.Parallel()
	everybody := fleetBrokers(200, threeZones)
	f := newFleetOf(t, everybody[:1], SeatEvents, threeZones...)
	for n := 2; n <= 200; n += 9 {
		f.setRunning(everybody[:n])
		f.run(0, time.Second)
	}
	f.run(0, 30*time.Second)
	duty := slices.Collect(maps.Values(f.table.cells.sequencedIn(-1)))
	if f.cells() != 13 || f.table.Writers() != 39 || slices.Max(duty) > 5 || slices.Max(f.seatsBy(Broker.machine)) > 1 {
		t.Errorf("%d cells, of which the zones sequence %v, and the machines have %v seats", f.cells(), duty, f.seatsBy(Broker.machine))
	}
}

func TestAMomentFromAWrongClockBlocksNoMove(t *testing.T) {
	now := time.Unix(1e9, 0)
	future := momentOf(now.Add(time.Hour))
	if _, allowed := budget(future).spend(swapPeriod, cellSwaps, now); !allowed || future.within(splitRest, now) {
		t.Error("a move must wait for an hour")
	}
}
