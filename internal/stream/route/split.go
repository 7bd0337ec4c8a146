package route

// A lane that is too hot for one broker is split: the plan lists it once for each slot, and
// each is then weighed, moved and failed over as a lane is. Its band still has one sequencer.
// See journal/hot-lanes.md.

import (
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

const (
	// maxSplitLanes bounds the plan.
	maxSplitLanes = 256
	// A broker reports by slot the lanes that have this share of its capacity, or of its own load if it is full.
	bySlotAbove = 0.5
	// A split lane is joined when all zones together have given it under this share of one writer's capacity for releaseTime.
	joinBelow = 0.25

	allSlots lane.SlotSet = 1<<lane.Slots - 1
)

// slotWork is a lane's traffic in each of its slots, in any unit.
type slotWork = [lane.Slots]int

// placesOf returns where a lane is in a sorted list, and whether it is there once for each slot.
func placesOf(lanes []lane.ID, id lane.ID) (first int, listed, split bool) {
	first, listed = slices.BinarySearch(lanes, id)
	last := first + lane.Slots - 1
	return first, listed, listed && last < len(lanes) && lanes[last] == id
}

func isSplit(lanes []lane.ID, id lane.ID) bool {
	_, _, split := placesOf(lanes, id)
	return split
}

// withSlots returns lanes with each of those that are split repeated for each slot.
func withSlots(lanes []lane.ID, split func(lane.ID) bool) []lane.ID {
	if !slices.ContainsFunc(lanes, split) {
		return lanes
	}
	var places []lane.ID
	for _, id := range lanes {
		places = append(places, id)
		if split(id) {
			places = append(places, slices.Repeat([]lane.ID{id}, lane.Slots-1)...)
		}
	}
	return places
}

// worthReporting keeps of a broker's work what the planner needs by slot.
func worthReporting(work map[lane.ID]slotWork, r report, t *Table) map[lane.ID]slotWork {
	whole := t.capacity
	if r.Full {
		whole = min(whole, r.Traffic.sum())
	}
	kept := map[lane.ID]slotWork{}
	for id, slots := range work {
		hot := whole > 0 && float64(r.Traffic[id]) >= bySlotAbove*float64(whole)
		if hot || isSplit(t.lanes, id) {
			kept[id] = slots
		}
	}
	return kept
}

// inSlots divides a lane's events as the report says. Without a word of it, the first slot has them all.
func (r report) inSlots(id lane.ID) (events [lane.Slots]int32) {
	whole := min(max(r.Traffic[id], 0), maxLaneTraffic)
	sum := 0.0
	for _, work := range r.Slots[id] {
		sum += float64(max(work, 0))
	}
	if sum == 0 {
		events[0] = whole
		return events
	}
	for slot, work := range r.Slots[id] {
		events[slot] = int32(float64(whole) * float64(max(work, 0)) / sum)
	}
	return events
}

// tooHot reports whether a lane alone overloads the report's sender, and no one partition does.
func (r report) tooHot(id lane.ID, capacity int) bool {
	events := float64(r.Traffic[id])
	overloads := events > float64(capacity) || r.Full && events >= hotLaneShare*float64(r.Traffic.sum())
	slots := r.inSlots(id)
	divisible := float64(slices.Max(slots[:])) < hotLaneShare*events
	return capacity > 0 && events >= leastCapacity*float64(capacity) && overloads && divisible
}

// A heat is what the planner remembers of a lane that is split, or may be soon.
type heat struct {
	samples int       // for how many in a row it has been too hot
	warm    time.Time // when it last had too much traffic to be joined
}

// resplit returns the lanes of the next plan: those of t, with hot ones split and cold ones joined.
func (p *planner) resplit(t *Table, c census, now time.Time) []lane.ID {
	before := p.heats
	p.heats = map[lane.ID]heat{}
	split := map[lane.ID]bool{}
	for _, id := range t.Lanes() {
		first, _, already := placesOf(t.lanes, id)
		if !already {
			continue
		}
		events := 0
		for _, inSlot := range c.byZone[anyZone][first:][:lane.Slots] {
			events += int(inSlot)
		}
		h := before[id]
		if h.warm.IsZero() || float64(events) >= joinBelow*float64(t.capacity) {
			h.warm = now
		}
		if now.Sub(h.warm) < releaseTime {
			p.heats[id] = h
			split[id] = true
		}
	}
	for id := range c.tooHot {
		h := heat{samples: before[id].samples + 1}
		p.heats[id] = h
		// One sample alone may be only the backlog from a slow second of the store's.
		if h.samples >= crowdSamples && len(split) < maxSplitLanes {
			split[id] = true
		}
	}
	return withSlots(t.Lanes(), func(id lane.ID) bool { return split[id] })
}

// over returns p for another list of the same lanes.
func (p *plan) over(lanes []lane.ID) plan {
	next := *p
	next.Lanes = lanes
	next.Weights = p.valuesFor(lanes, p.Weights, 0)
	next.Owners = map[string][]int32{}
	for zone := range p.Owners {
		next.Owners[zone] = p.ownersFor(zone, lanes)
	}
	return next
}
