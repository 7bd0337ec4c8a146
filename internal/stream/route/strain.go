package route

import "slices"

// Events can cost much more than their number says: when each comes in a request of its own, or has
// twenty consumers, or must cross a narrow link. A seat is then full below its capacity, holds its
// producers back, and would never take enough for its cell to be split. So it also says how strained it is.

const (
	// busyAtCapacity is the share of its processors at which a seat counts as having its capacity.
	busyAtCapacity = 0.5
	// mostCost bounds what an event counts for by that. Beyond it the work is hardly the events'.
	mostCost = 8
	// fullStrain is what a seat counts as having while producers mostly wait for its own link. It halves the cell.
	fullStrain = 1.75
)

// A strain is a broker's last few samples. Only what all of them show
// counts, so that a union read or a garbage collection moves no lanes.
type strain struct {
	worth       [3]float64 // in multiples of a seat's capacity
	fullSamples int        // in a row
}

// add takes a sample, in which the broker had load by the number of its events.
// It returns the strain on its processors, in percent, and whether it has stayed full.
func (s *strain) add(load, busy float64, full bool) (percent int, staysFull bool) {
	copy(s.worth[:], s.worth[1:])
	s.worth[len(s.worth)-1] = min(busy/busyAtCapacity, mostCost*load)
	s.fullSamples++
	if !full {
		s.fullSamples = 0
	}
	return int(100 * slices.Min(s.worth[:])), s.fullSamples >= len(s.worth)
}
