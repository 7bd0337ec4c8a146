package route

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/test/tier"
)

func (f *fleet) waiting() (events int) {
	for _, n := range f.backlog {
		events += n
	}
	return events
}

// lateSeconds keeps up a rate, and counts the seconds after which events were left waiting.
func (f *fleet) lateSeconds(rate int, span time.Duration) (late int) {
	for range span / samplePeriod {
		f.run(rate, samplePeriod)
		if f.waiting() > 0 {
			late++
		}
	}
	return late
}

func each(events int) func(int32) int { return func(int32) int { return events } }

func TestWritersThatAreHeldBackGetHelpAndKeepIt(t *testing.T) {
	for _, c := range []struct {
		carries int
		clients []string
	}{{25_000, []string{anyZone}}, {44_000, []string{anyZone}}, {25_000, []string{"a", "b", "c"}}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			if len(c.clients) > 1 {
				tier.Slow(t)
			}
			t.Parallel()
			f := newFleet(t, fleetCapacity, c.clients...)
			f.carries = each(c.carries)
			f.run(20_000, time.Minute)

			f.run(fleetPeak, 30*time.Second)
			if f.waiting() > 0 {
				t.Errorf("after 30 s, %d events wait for %d writers", f.waiting(), len(f.loads))
			}
			// The next planner has only the plan to go by.
			f.planner = planner{moved: f.now}
			if late := f.lateSeconds(fleetPeak, 12*time.Minute); late > 0 {
				t.Errorf("%d more seconds were late", late)
			}
			f.wantWriters("in the end", fleetPeak/c.carries, 3*fleetPeak/c.carries)
		})
	}
}

func TestAClusterWithNoHistoryStartsWideAndNarrows(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newFreshFleet(t, fleetCapacity, anyZone)
	f.carries = each(2 * fleetCapacity)
	f.run(0, 5*time.Minute)
	if late := f.lateSeconds(fleetPeak, 10*time.Second); late > 0 || len(f.loads) != 200 {
		t.Errorf("%d seconds were late, with %d writers", late, len(f.loads))
	}
	if late := f.lateSeconds(fleetPeak, 25*time.Minute); late > 0 {
		t.Errorf("%d seconds were late while it narrowed", late)
	}
	f.wantWriters("in the end", 22, 28)
}

func TestNarrowingFindsALowCapacityOnce(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newFreshFleet(t, fleetCapacity, anyZone)
	f.carries = each(25_000)
	worst := 0
	for range 20 * 60 {
		f.run(fleetPeak, time.Second)
		worst = max(worst, f.waiting())
	}
	if worst > fleetPeak/2 {
		t.Errorf("%d events had to wait", worst)
	}
	if late := f.lateSeconds(fleetPeak, 30*time.Minute); late > 0 {
		t.Errorf("%d seconds were late after that", late)
	}
}

func TestOneWeakWriterIsRelieved(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetCapacity, anyZone)
	f.run(fleetPeak, time.Minute)
	weak := f.table.Lane(500).ID
	f.carries = func(b int32) int {
		if b == weak {
			return 40_000
		}
		return 2 * fleetCapacity
	}
	f.run(fleetPeak, 40*time.Second)
	if late := f.lateSeconds(fleetPeak, 5*time.Minute); late > 0 {
		t.Errorf("%d seconds were late", late)
	}
}

// A broker that holds producers back takes them in waves.
func TestOneLeanSecondDoesNotLowerTheCapacity(t *testing.T) {
	t.Parallel()
	const carried = 25_000
	f := newFleet(t, fleetCapacity, anyZone)
	f.carries = each(carried)
	f.run(6*fleetPeak, 20*time.Second)
	learned := f.view.plan.Capacity
	f.carries = each(carried / 5)
	f.run(6*fleetPeak, time.Second)
	if learned == 0 || f.view.plan.Capacity != learned {
		t.Errorf("the capacity went from %d to %d", learned, f.view.plan.Capacity)
	}
}

func TestAWriterThatOneLaneFillsRecruitsNobody(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetCapacity, anyZone)
	f.carries = each(fleetCapacity)
	f.shares = make([]float64, len(f.shares))
	f.shares[123] = 1
	f.run(2*fleetCapacity, time.Minute)
	if len(f.table.writers) > 2 || f.view.plan.Capacity != 0 {
		t.Errorf("%d writers, with a capacity of %d", len(f.table.writers), f.view.plan.Capacity)
	}
}

func TestALearnedCapacityIsForgottenSlowly(t *testing.T) {
	var p planner
	from := &view{capacity: fleetCapacity, plan: plan{Capacity: fleetCapacity / 4}}
	var hours int
	for now := time.Unix(1e9, 0); from.plan.Capacity > 0 && hours < 24; now = now.Add(time.Hour) {
		from.plan.Capacity = p.learn(from, 0, now)
		hours++
	}
	if hours < 6 || hours > 10 {
		t.Errorf("it was forgotten after %d hours", hours)
	}
}

func TestABusyTopicNeverLiesOnOneMachine(t *testing.T) {
	tier.Slow(t)
	for _, clients := range [][]string{{anyZone}, {"a"}} {
		for _, rate := range []int{20_000, 100_000, 300_000} {
			t.Run(fmt.Sprint(clients, rate), func(t *testing.T) {
				t.Parallel()
				f := newFleet(t, fleetCapacity, clients...)
				f.run(rate, 2*time.Minute)
				routes := f.table.InZone(clients[0])
				for _, name := range []string{"0", "1", "2", "3"} {
					topic, machines := f.topics.ByName(name), map[string]bool{}
					for partition := int32(0); topic.Has(partition); partition++ {
						id, _ := topic.Place(partition)
						machines[routes.Lane(id).machine()] = true
					}
					if len(machines) < 2 {
						t.Errorf("topic %s lies on %v", name, machines)
					}
				}
				if moves := f.run(rate, 3*time.Minute); moves > 0 {
					t.Errorf("a steady load moved %d lanes", moves)
				}
			})
		}
	}
}

func TestARoutineMoveTakesLittleOfTheTrafficAtATime(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetCapacity, anyZone)
	f.run(fleetPeak, time.Minute)
	var steps []float64
	for range 4 * 60 {
		before := f.table
		f.run(fleetPeak/4, time.Second)
		share := 0.0
		for id := range lane.ID(1000) {
			if f.table.Lane(id) != before.Lane(id) {
				share += f.shares[id]
			}
		}
		steps = append(steps, share)
		f.wantWriters("during the move", 6, 28)
	}
	f.wantWriters("in the end", 6, 7)
	if largest := slices.Max(steps); largest > 0.1 {
		t.Errorf("%.0f%% of the traffic moved in one second", 100*largest)
	}
}
