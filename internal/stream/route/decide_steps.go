package route

// A producer sends a moved partition nowhere until the old broker has answered for it, which
// makes some of its events late. So moves that can wait are made in steps, each of little of the traffic.

import (
	"math"
	"slices"
	"time"
)

const (
	// stepShare is the most of the traffic that one step moves, unless that is one lane or one merge.
	stepShare = 0.1
	// stepRest lets the clients follow one step before the next.
	stepRest = 3 * time.Second

	// The seats that many partitions have got as a guess are kept as far as each has neededLoad, so traffic can still grow fivefold.
	neededLoad = 0.25
	// Giving them up only saves money. So it waits until the cluster has carried its traffic with ease for warmUp,
	// by when clients have connected, tables have had their first commits, and bands their first checkpoints.
	warmUp = 2 * time.Minute
	// steadyWithin is how much the newest samples may differ from the longer mean, in a load that has stopped rising.
	steadyWithin = 0.15
)

// stepTowards returns the place nearest to goal to which one step can move a cut point.
func (w weights) stepTowards(from, goal int) int {
	most := stepShare * w.of(stretch{0, len(w)})
	for goal > from+1 && w.of(stretch{from, goal}) > most {
		goal--
	}
	for goal < from-1 && w.of(stretch{goal, from}) > most {
		goal++
	}
	return goal
}

// evenOutInSteps is for cells that all have room. It splits the heaviest if two others can be merged for it, and otherwise shifts.
func (d *draft) evenOutInSteps(w weights, now time.Time) (moves []string) {
	if d.Evened.within(stepRest, now) || d.Surplus > 0 {
		return nil
	}
	heaviest := d.heaviest(w)
	lanes := d.lanesOf(heaviest)
	_, pair := d.lightestPair(w)
	relieved := (1 - leastGain) * w.of(lanes)
	gains := lanes.length() > 1 && max(pair, d.heaviestPiece(lanes, w, 2)) <= relieved
	if gains && w.of(lanes)/2 <= stepShare*w.of(d.everyLane()) && d.roomForCells() > 0 {
		d.split(heaviest, w, 2)
		d.Surplus++
		moves = []string{moveSplit}
	} else {
		moves = d.shift(w)
	}
	d.Measured = len(moves) == 0
	if !d.Measured {
		d.Evened = momentOf(now)
	}
	return moves
}

// sizeByLoad finds out, once, how many of the cells that the partitions have got as a guess the steady traffic does not need.
func (d *draft) sizeByLoad(o observation) []string {
	if d.Sized || d.cellsGuessed() == d.cellsKept() || d.Backlog.lasts() || !o.history.easyFor(warmUp, o.now) {
		return nil
	}
	newest, _ := o.history.lasting(d, firstSamples)
	longer, least := o.history.lasting(d, keptSamples)
	load, usual := newest.of(d.everyLane()), longer.of(d.everyLane())
	if d.meanLoad(least)*float64(len(least)) <= idleBelow || math.Abs(load-usual) > steadyWithin*usual {
		return nil
	}
	needed := max(d.cellsKept(), int(math.Ceil(usual/d.seatEvents()/neededLoad)))
	d.Surplus = max(0, min(len(d.Cells), d.cellsGuessed())-needed)
	d.Sized = true
	return nil
}

// mergeSurplus makes one step of the merges that are owed.
func (d *draft) mergeSurplus(o observation) (moves []string) {
	if d.Surplus <= 0 || d.Backlog.lasts() || d.Evened.within(stepRest, o.now) {
		return nil
	}
	// If a step has made trouble, the next waits as long as the first. One merge may be owed for a split.
	if d.Sized && d.Surplus > 1 && !o.history.easyFor(warmUp, o.now) {
		return nil
	}
	w, _ := o.history.lasting(d, surgeSamples)
	total := w.of(d.everyLane())
	if total == 0 {
		return nil
	}
	// A lane costs its seat memory, and its move costs its clients, however few events it has.
	costs := slices.Clone(w)
	if d.Sized {
		for i := range costs {
			costs[i] += total / float64(len(costs))
		}
	}
	var movedEvents, movedCosts float64
	for ; d.Surplus > 0; d.Surplus-- {
		first, _ := d.lightestPair(costs)
		if len(d.Cells) <= d.cellsWanted() || w.of(stretch{d.lanesOf(first).first, d.lanesOf(first + 1).end}) > mergeBelow*d.seatEvents() {
			d.Surplus = 0
			break
		}
		moving := d.lanesOf(first + 1)
		if costs.of(d.lanesOf(first)) < costs.of(moving) {
			moving = d.lanesOf(first)
		}
		movedEvents += w.of(moving)
		movedCosts += costs.of(moving)
		if max(movedEvents/total, movedCosts/costs.of(d.everyLane())) > stepShare && len(moves) > 0 {
			break
		}
		d.recut(first, first+2, costs, 1)
		d.Evened = momentOf(o.now)
		moves = append(moves, moveMerge)
	}
	return moves
}
