package route

// How many cells are added, when some are overloaded. See journal/moves-that-can-help.md.

import (
	"cmp"
	"math"
	"slices"
)

// growAll cuts all lanes anew, into as many cells as they need, if one is due for a split and most have too much.
// Halving each in its turn would disturb clients for longer, and end with up to half as many seats again.
func (d *draft) growAll(o observation) []string {
	w, loads := o.history.demand(d)
	var cells []int
	due := false
	for i, events := range loads {
		cells = append(cells, i)
		due = due || d.overloads(events) && !d.Cells[i].Split.within(splitRest, o.now)
	}
	if !due {
		return nil
	}
	slices.SortFunc(cells, func(a, b int) int { return cmp.Compare(loads[a], loads[b]) })
	middle := cells[(len(cells)-1)/2]
	// A full seat takes what it can, and not what is sent, so nobody knows how many cells are needed.
	if loads[middle] <= (1+leastGain)*d.seatEvents() || slices.ContainsFunc(d.reportsOf(middle, o), isFull) {
		return nil
	}
	needed := int(math.Ceil(w.of(d.everyLane()) / d.seatEvents()))
	count := min(needed, len(d.Cells)+d.roomToRelieve(middle, w, o), len(d.lanes))
	if count <= len(d.Cells) || len(d.evenOut(w, count, o.now)) == 0 {
		return nil
	}
	return []string{moveSplit}
}

// roomToRelieve returns how many more cells could help one. While its seats keep up, a split only leaves them room to lose
// CPU. A seat beside another has less of that than they have, so the new ones must then get machines of their own.
func (d *draft) roomToRelieve(cell int, w weights, o observation) int {
	room, reports := d.roomForCells(), d.reportsOf(cell, o)
	surges := w.of(d.lanesOf(cell)) > surgeAbove*d.seatEvents()
	if surges || slices.ContainsFunc(reports, isFull) || slices.ContainsFunc(reports, isStrained) {
		return room
	}
	for zone, brokers := range d.byZone {
		if onSeveralMachines(brokers) && d.quietSpares(zone) > 0 {
			room = min(room, d.freeMachines(zone))
		}
	}
	return room
}

// reportsOf returns those of a cell's seats.
func (d *draft) reportsOf(cell int, o observation) (reports []report) {
	seats := d.seatsOf(cell)
	for _, r := range o.reports {
		if slices.Contains(seats, r.from) {
			reports = append(reports, r.report)
		}
	}
	return reports
}

func isFull(r report) bool { return r.Full }

func isStrained(r report) bool { return r.Strain > 100*splitAbove }
