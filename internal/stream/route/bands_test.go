package route

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

const fleetBands = 63

var threeZones = []string{"a", "b", "c"}

// writersOf returns the brokers to which the fleet's clients send a band's events.
func (f *fleet) writersOf(band lane.Band) (writers []Broker) {
	for _, zone := range f.clients {
		routes := f.table.InZone(zone)
		for _, owner := range routes.ownersOf(routes.lanesOf(band)) {
			writers = append(writers, routes.candidates[owner])
		}
	}
	return writers
}

func (f *fleet) wantEntries(when string, most int) {
	f.Helper()
	for _, zone := range f.clients {
		got := f.table.InZone(zone).entries()
		f.Logf("%s: %d entries in zone %q, with %d writers in all", when, got, zone, len(f.loads))
		if got > most {
			f.Errorf("%s: a flush of each writer of zone %q makes %d entries", when, zone, got)
		}
	}
}

func TestInEachZoneABandHasAboutOneWriterFromTheStart(t *testing.T) {
	t.Parallel()
	f := newFreshFleet(t, fleetCapacity, threeZones...)
	f.carries = each(25_000)
	if late := f.lateSeconds(fleetPeak, time.Minute); late > 0 {
		t.Errorf("%d seconds were late, with %d writers", late, len(f.loads))
	}
	f.wantEntries("at a cold start", fleetBands*5/4)
}

func TestBandsStayWholeWhenWritersAreRecruited(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetCapacity, threeZones...)
	f.run(fleetPeak, time.Minute)
	f.wantWriters("at the peak", 22, 28)
	f.wantEntries("at the peak", fleetBands+3)
}

func TestAHotBandIsSplit(t *testing.T) {
	t.Parallel()
	const hot lane.Band = 7
	f := newFleet(t, fleetCapacity, anyZone)
	for id := hot.FirstLane(); id < (hot + 1).FirstLane(); id++ {
		f.shares[id] = 0.01
	}
	f.run(fleetPeak, 2*time.Minute)
	f.wantWriters("with a hot band", 22, 32)
	if writers := f.writersOf(hot); len(writers) < 3 {
		t.Errorf("a band with 240,000 events a second lies on %v", writers)
	}
}

func TestSequencersAreWritersSpreadEvenlyThatStay(t *testing.T) {
	for _, clients := range [][]string{{anyZone}, threeZones} {
		t.Run(fmt.Sprint(clients), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, fleetCapacity, clients...)
			f.run(fleetPeak, 3*time.Minute)
			settled := f.table.sequencers()
			bands := duty{zones: map[string]int{}, machines: map[string]int{}}
			for band, b := range settled {
				bands.add(b, 1)
				if !slices.Contains(f.writersOf(band), b) || f.table.InZone("b").Sequencer(band) != b {
					t.Errorf("band %d is written by %v, and sequenced by %v", band, f.writersOf(band), b)
				}
			}
			most := func(counts map[string]int) int { return slices.Max(slices.Collect(maps.Values(counts))) }
			if most(bands.zones) > fleetBands*2/5 || most(bands.machines) > 5 {
				t.Errorf("the sequencers are in %v, on %v", bands.zones, bands.machines)
			}
			f.run(fleetPeak, time.Minute)
			if !maps.Equal(f.table.sequencers(), settled) {
				t.Error("a steady load moved a sequencer")
			}
		})
	}
}

func TestOnlyItsOwnBandsLeaveABrokerThatIsGoneOrOnTrial(t *testing.T) {
	for name, harm := range map[string]func(*fleet, Broker){
		"gone": func(f *fleet, victim Broker) { f.setMembers(f.without(func(b Broker) bool { return b == victim })) },
		"on trial": func(f *fleet, victim Broker) {
			f.view.shares = map[int32]int{victim.ID: 25}
			f.route()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, fleetCapacity, anyZone)
			f.run(fleetPeak, time.Minute)
			before := f.table.sequencers()
			victim := before[30]
			harm(f, victim)
			for band, was := range before {
				if now := f.table.Sequencer(band); now == victim || was != victim && now != was {
					t.Errorf("band %d went from %v to %v", band, was, now)
				}
			}
		})
	}
}
