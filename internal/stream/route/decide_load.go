package route

// Moving cut points, because of load. A rule changes no cell unless it returns a move.

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Loads are a seat's, in multiples of what it should take.
const (
	// A cell is split above splitAbove, and two are merged if they have mergeBelow together. So a steady load changes nothing.
	splitAbove = 1.3
	mergeBelow = 1.0
	// Above surgeAbove a seat is late, or soon will be.
	surgeAbove = 1.6
	// A load above nearSurgeAbove counts as such a second later.
	nearSurgeAbove = 1.5
	// shiftAbove is the least load for which a cut point is shifted.
	shiftAbove = 0.5
	// The cells are first evened out when their mean load reaches measureAbove. With less, even the heaviest has room.
	measureAbove = 0.3
	// idleBelow is the load of all cells together below which moving them costs nothing.
	idleBelow = 0.05

	// leastGain is how much of the heaviest cell's load a move must take off it.
	leastGain = 0.12
	// lopsided is how many times its share of the lanes a cell of an idle cluster may have.
	lopsided = 1.5

	// splitRest lets the clients follow a split, and send what they held back, before its cells are measured again.
	splitRest = 10 * time.Second
	// swapEcho is how long the samples show a swap more than they show the demand.
	swapEcho   = 5 * time.Second
	evenRest   = time.Minute
	adjustRest = 10 * time.Minute
)

// overloads reports whether some events a second are too many for a seat.
func (d *draft) overloads(events float64) bool { return events > splitAbove*d.seatEvents() }

// hasLoad reports whether the cells have enough in all to be measured by it.
func (d *draft) hasLoad(loads weights) bool { return d.meanLoad(loads) > measureAbove }

func (d *draft) meanLoad(loads weights) float64 {
	return loads.of(stretch{0, len(loads)}) / d.seatEvents() / float64(max(len(loads), 1))
}

// evenOutFirst follows the first real traffic. Until then cells have equal numbers of lanes, whose loads may differ tenfold.
func (d *draft) evenOutFirst(o observation) []string {
	if d.Measured {
		return nil
	}
	w, loads := o.history.lasting(d, firstSamples)
	longerWeights, longer := o.history.lasting(d, keptSamples)
	if d.swappedWithin(swapEcho, o.now) {
		w, loads = longerWeights, longer
	}
	// Seats that are behind take what they can, and not what is sent. So they are measured again afterwards.
	behind := d.Backlog.lasts()
	if !d.hasLoad(loads) || behind && !slices.ContainsFunc(loads, d.overloads) {
		return nil
	}
	if slices.Max(loads) <= d.seatEvents() {
		if !d.hasLoad(longer) {
			return nil // there is time for a better measure
		}
		return d.evenOutInSteps(longerWeights, o.now)
	}
	if d.Evened.within(splitRest, o.now) {
		return nil
	}

	count, mean := len(d.Cells), d.meanLoad(loads)
	// Producers that have just connected send what they had held back.
	isDemand := mean > surgeAbove || d.meanLoad(longer) > splitAbove
	d.Measured = !behind && (mean <= splitAbove || isDemand)
	if mean > splitAbove && d.Measured {
		count = min(int(math.Ceil(mean*float64(count))), count+d.roomForCells(), len(d.lanes))
	}
	return d.evenOut(w, count, o.now)
}

// awaitsEvening reports whether the first real traffic is too young to show which cells are too small, and not just badly cut.
func (d *draft) awaitsEvening(o observation) bool {
	if d.Measured || d.Backlog.lasts() && !d.swappedWithin(swapEcho, o.now) {
		return false
	}
	_, loads := o.history.lasting(d, firstSamples)
	_, longer := o.history.lasting(d, keptSamples)
	return d.hasLoad(loads) && !d.hasLoad(longer)
}

// evenOut moves every cut point, if that relieves the heaviest cell.
func (d *draft) evenOut(w weights, count int, now time.Time) []string {
	before, after := slices.Max(d.loads(w)), d.heaviestPiece(d.everyLane(), w, count)
	// It is worth less if it saves splits, whose further seats would stay.
	savesSplits := d.overloads(before) && !d.overloads(after) && after <= (1-leastGain/2)*before
	if after > (1-leastGain)*before && !savesSplits {
		return nil
	}
	d.recut(0, len(d.Cells), w, count)
	d.Evened = momentOf(now)
	d.rest(0, len(d.Cells), now)
	return []string{moveEven}
}

// relieve splits the cells that are overloaded. Without spares for that, it evens all out.
func (d *draft) relieve(o observation) []string {
	if d.awaitsEvening(o) {
		return nil
	}
	if !d.Backlog.lasts() {
		if moves := d.growAll(o); len(moves) > 0 {
			return moves
		}
		if moves := d.splitOverloaded(o); len(moves) > 0 {
			return moves
		}
		w, loads := o.history.demand(d)
		if slices.ContainsFunc(loads, d.overloads) && len(d.Cells) >= d.mostCells() && !d.Evened.within(evenRest, o.now) {
			return d.evenOut(w, len(d.Cells), o.now)
		}
		return nil
	}

	// This backlog is no stall, so the seats may just be too few. But if more have not helped, more will not.
	b := &d.Backlog
	sameRound := b.Split.within(splitRest/2, o.now)
	if !sameRound && o.history.events < (1+leastGain)*float64(b.Events) {
		return nil
	}
	moves := d.splitOverloaded(o)
	if len(moves) > 0 && !sameRound {
		b.Split = momentOf(o.now)
		b.Events = int(o.history.events)
	}
	return moves
}

// splitOverloaded begins with the heaviest cell, since the spares may run out.
func (d *draft) splitOverloaded(o observation) (moves []string) {
	for {
		w, loads := o.history.demand(d)
		if !slices.ContainsFunc(loads, d.overloads) {
			return moves
		}
		worst, pieces := -1, 0
		for i, events := range loads {
			if !d.overloads(events) || d.Cells[i].Split.within(splitRest, o.now) || worst >= 0 && events <= loads[worst] {
				continue
			}
			if n := d.piecesFor(i, events, w, d.roomToRelieve(i, w, o)); n > 1 {
				worst = i
				pieces = n
			}
		}
		if worst < 0 {
			return moves
		}
		d.split(worst, w, pieces)
		d.rest(worst, worst+pieces, o.now)
		moves = append(moves, moveSplit)
	}
}

// piecesFor returns into how many cells an overloaded one should be split, or 1.
func (d *draft) piecesFor(cell int, events float64, w weights, room int) int {
	lanes := d.lanesOf(cell)
	pieces := min(int(math.Ceil(events/d.seatEvents())), 1+room, lanes.length())
	// A lane has one seat in a zone, however hot it is, so more pieces may gain nothing.
	best := 1
	heaviest := w.of(lanes)
	for n := 2; n <= pieces; n++ {
		if most := d.heaviestPiece(lanes, w, n); most <= (1-leastGain)*heaviest {
			best = n
			heaviest = most
		}
	}
	return best
}

// roomForCells returns for how many more cells some zone has quiet spares.
func (d *draft) roomForCells() (room int) {
	for zone := range d.byZone {
		room = max(room, d.quietSpares(zone))
	}
	return room
}

// rest keeps the cells from first up to end from being split for splitRest. Just after a move, their
// samples show what the clients had held back, and not the demand.
func (d *draft) rest(first, end int, now time.Time) {
	for i := first; i < end; i++ {
		d.Cells[i].Split = momentOf(now)
	}
}

// reshapeIdle gives a cluster that has had no traffic the shape that it would
// have had, if its brokers and topics had all been there from the start.
func (d *draft) reshapeIdle(o observation) []string {
	if d.Measured || d.Sized || d.Backlog.lasts() || len(d.Cells) == 0 || len(o.history.recent) == 0 {
		return nil
	}
	for _, l := range o.history.recent[max(0, len(o.history.recent)-surgeSamples):] {
		if d.weigh(l).of(d.everyLane()) >= idleBelow*d.seatEvents() {
			return nil
		}
	}
	w, count := d.byCount(), max(len(d.Cells), d.cellsWanted())
	widest, share := slices.Max(d.loads(w)), float64(len(d.lanes))/float64(count)
	if d.capacity > 0 {
		share = max(share, d.cellLanes())
	}
	if count > len(d.Cells) || widest > lopsided*share && d.heaviestPiece(d.everyLane(), w, count) < widest {
		d.recut(0, len(d.Cells), w, count)
		return []string{moveEven}
	}
	if moves := d.spreadSeats(); len(moves) > 0 {
		return moves
	}
	return d.spreadSequencers()
}

// spreadSeats moves seats off machines that have two more than that of the best spare.
func (d *draft) spreadSeats() (moves []string) {
	machines := d.machines()
	for i, c := range d.Cells {
		for _, b := range d.seatsOf(i) {
			if machines[b.machine()].seats < 2 {
				continue
			}
			spares := d.sparesIn(b.Zone)
			if len(spares) > 0 && machines[spares[0].machine()].seats+2 <= machines[b.machine()].seats {
				c.Seats[b.Zone] = spares[0].ID
				machines = d.machines()
				moves = append(moves, moveReplace)
			}
		}
	}
	return moves
}

// adjust makes one move now and then, in a calm cluster, by the lanes' peaks.
func (d *draft) adjust(o observation) (moves []string) {
	watched := min(o.now.Sub(o.history.began), o.unchanged, o.now.Sub(o.history.backlogSeen))
	if len(d.Cells) == 0 || watched < adjustRest || d.Adjusted.within(adjustRest, o.now) {
		return nil
	}
	w := d.weigh(o.history.peak)
	for _, rule := range []func() []string{
		d.dropLostZones,
		func() []string { return d.merge(w) },
		d.reachCellsWanted,
		func() []string { return d.shift(w) },
		d.spreadSequencers,
	} {
		if moves = rule(); len(moves) > 0 {
			d.Adjusted = momentOf(o.now)
			return moves
		}
	}
	return nil
}

// dropLostZones gives up the seats of zones that have had no broker for long.
func (d *draft) dropLostZones() []string {
	if d.zones() == len(d.byZone) {
		return nil
	}
	for _, c := range d.Cells {
		maps.DeleteFunc(c.Seats, func(zone string, _ int32) bool { return d.byZone[zone] == nil })
	}
	d.LostZones.Count = 0 // no client moves for this
	d.fillSeats()
	return []string{moveShift}
}

// merge joins the lightest two neighbours, if there are more cells than the partitions call for.
func (d *draft) merge(w weights) []string {
	if len(d.Cells) <= d.cellsWanted() {
		return nil
	}
	lightest, events := d.lightestPair(w)
	if events > mergeBelow*d.seatEvents() {
		return nil
	}
	d.recut(lightest, lightest+2, w, 1)
	return []string{moveMerge}
}

// lightestPair returns the first of the two neighbours that weigh least together, and their weight. That is infinite if there is one cell.
func (d *draft) lightestPair(w weights) (first int, weight float64) {
	loads := d.loads(w)
	weight = math.Inf(1)
	for i := range len(loads) - 1 {
		if both := loads[i] + loads[i+1]; both < weight {
			first = i
			weight = both
		}
	}
	return first, weight
}

// reachCellsWanted halves the widest cell, if brokers have joined a cluster that had too few for its partitions.
func (d *draft) reachCellsWanted() []string {
	if len(d.Cells) >= d.cellsWanted() || d.roomForCells() == 0 {
		return nil
	}
	d.split(d.heaviest(d.byCount()), d.byCount(), 2)
	return []string{moveSplit}
}

// shift moves the cut point that relieves a busy cell the most, by one step.
func (d *draft) shift(w weights) []string {
	loads := d.loads(w)
	best, bestGain := -1, 0.0
	for i := range len(loads) - 1 {
		heavier := max(loads[i], loads[i+1])
		gain := heavier - d.heaviestPiece(stretch{d.lanesOf(i).first, d.lanesOf(i + 1).end}, w, 2)
		if heavier > shiftAbove*d.seatEvents() && gain > max(bestGain, leastGain*heavier) {
			best = i
			bestGain = gain
		}
	}
	if best < 0 {
		return nil
	}
	left, right := d.lanesOf(best), d.lanesOf(best+1)
	goal := d.cut(stretch{left.first, right.end}, w, 2)[1]
	d.recutAt(best, best+2, w, []int{left.first, w.stepTowards(right.first, goal)})
	return []string{moveShift}
}

// spreadSequencers has one cell sequenced in another zone, if its own sequences two more than that.
func (d *draft) spreadSequencers() []string {
	for i := range d.Cells {
		c := &d.Cells[i]
		duty, least := d.sequencedIn(i), d.leastSequencing(i)
		if _, filled := d.seat(i, least); filled && duty[least] < duty[c.Sequencer] {
			c.Sequencer = least
			return []string{moveShift}
		}
	}
	return nil
}
