package route

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

const hotLane lane.ID = 123

// A hotCluster is twelve routers whose clients write only to hotLane, and follow every move at once.
type hotCluster struct {
	routers []*Router
	rates   atomic.Pointer[slotWork]
}

func startHotCluster(t *testing.T, rates slotWork) *hotCluster {
	c := new(hotCluster)
	c.rates.Store(&rates)
	cfg := bigTopics(t)
	cfg.WriterEvents = fleetCapacity
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	t.Cleanup(stop)
	for _, self := range brokers(12) {
		var r *Router
		cfg.Self = self
		cfg.Traffic = func() map[lane.ID]slotWork {
			var work slotWork
			for slot, rate := range c.rates.Load() {
				if r.Current().Slot(hotLane, lane.Slot(slot)) == self {
					work[slot] = rate
				}
			}
			return map[lane.ID]slotWork{hotLane: work}
		}
		r = New(cfg)
		c.routers = append(c.routers, r)
		running.Go(func() { r.Run(ctx) })
	}
	return c
}

// loads returns the events a second of each broker that has a slot of hotLane.
func (c *hotCluster) loads() []int {
	loads := map[int32]int{}
	for slot, rate := range c.rates.Load() {
		loads[c.routers[0].Current().Slot(hotLane, lane.Slot(slot)).ID] += rate
	}
	return slices.Collect(maps.Values(loads))
}

func TestAHotLaneIsSpreadOverBrokersAndJoinedWhenItCools(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startHotCluster(t, slotWork{})
		time.Sleep(time.Minute)
		first := c.routers[c.routers[0].Current().Lane(hotLane).ID]
		sent := time.Now()

		rates := slotWork(slices.Repeat([]int{10_000}, lane.Slots))
		rates[3] = 60_000
		rates[4] = 60_000
		c.rates.Store(&rates)
		time.Sleep(90 * time.Second)
		if loads := c.loads(); slices.Max(loads) > fleetCapacity*5/4 {
			t.Errorf("its brokers take %v", loads)
		}

		// The first broker keeps the order of the slots that left, and sends away only their clients.
		from := first.From(anyZone)
		for slot := range lane.Slot(lane.Slots) {
			gone := first.Current().Slot(hotLane, slot) != first.cfg.Self
			left, departed := from.Left(hotLane, sent).Has(slot), from.Departures().OfSlot(hotLane, slot)
			if left != gone || departed.After(sent) != gone {
				t.Errorf("slot %d: gone is %v, Left is %v, and it departed at %v", slot, gone, left, departed)
			}
		}

		c.rates.Store(&slotWork{100, 100})
		time.Sleep(releaseTime + 2*reportPeriod)
		if loads := c.loads(); len(loads) != 1 || len(first.Current().lanes) != 1000 {
			t.Errorf("when it has cooled, its brokers take %v, and the plan has %d places", loads, len(first.Current().lanes))
		}
	})
}

func TestALaneWithOneHotPartitionStaysWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startHotCluster(t, slotWork{1000, 150_000, 1000})
		time.Sleep(time.Minute)
		if places := len(c.routers[0].Current().lanes); places != 1000 {
			t.Errorf("the plan has %d places", places)
		}
	})
}
