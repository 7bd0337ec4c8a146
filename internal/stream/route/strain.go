package route

import (
	"slices"
	"time"
)

// Events can cost much more than their number says: when each comes in a request of its own, or has
// twenty consumers, or must cross a narrow link. A seat is then full below its capacity, holds its
// producers back, and would never take enough for its cell to be split. So it also says how strained it is.

const (
	// busyAtCapacity is the share of its processors at which a seat counts as having its capacity.
	busyAtCapacity = 0.5
	// mostCost bounds what an event counts for by that. Beyond it the work is hardly the events'.
	mostCost = 8
	// fullStrain is what a seat counts as having while producers mostly wait for it. It halves the cell.
	fullStrain = 1.75

	// A broker counts as starved until fedTime after it last was.
	fedTime = 10 * time.Second
	// fewestOverwhelmed is the smallest cluster that can be overwhelmed. In a smaller one the work that it puts off is little.
	fewestOverwhelmed = 8
)

// A strain is a broker's last few samples, each in multiples of a seat's capacity. Only the
// least counts, so that a union read or a garbage collection moves no lanes.
type strain [3]float64

// add takes a sample, in which the broker had load by the number of its events. It returns the strain in percent.
func (s *strain) add(load, busy float64, full bool) int {
	worth := min(busy/busyAtCapacity, mostCost*load)
	if full {
		worth = max(worth, fullStrain)
	}
	copy(s[:], s[1:])
	s[len(s)-1] = worth
	return int(100 * slices.Min(s[:]))
}

// Overwhelmed reports whether this broker lacks CPU in a general backlog. No other would do its work better.
func (r *Router) Overwhelmed() bool {
	return r.starved.Load() && r.view.Load().seating.Backlog.lasts() && len(r.Running()) >= fewestOverwhelmed
}
