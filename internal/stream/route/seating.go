package route

import (
	"maps"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/vitals"
)

const seatingKey = prefix + "cells"

var seatingFormat = envelope.Format{Tag: "RC", Version: 1}

// A seating is the stored cells, and all that bounds their moves. See docs/internals/formats/routes.md.
//
// The bounds are stored with the cells so that they hold whichever broker decides, and however many do.
type seating struct {
	Cells []cell `json:"Cells,omitempty"` // in order of First
	// End is the first lane that is newer than the cells.
	End lane.ID `json:"End,omitempty"`
	// Measured says that the cut points have followed real traffic, and not only the number of lanes.
	Measured bool `json:"Measured,omitempty"`
	// Sized says that their number has too, beyond keptSeats. Surplus is how many are yet to be merged, in steps.
	Sized   bool    `json:"Sized,omitempty"`
	Surplus int     `json:"Surplus,omitempty"`
	Backlog backlog `json:"Backlog,omitzero"`

	LostZones lostZones `json:"LostZones,omitzero"`

	// Quiet has the spares that are fit for a seat, best first, and Noisy the others.
	Quiet []int32 `json:"Quiet,omitempty"`
	Noisy []int32 `json:"Noisy,omitempty"`
	// Slow has the brokers that have lately lost a seat for being slow, by id.
	Slow map[int32]slowBroker `json:"Slow,omitempty"`

	// Swaps is the whole cluster's budget for taking seats from slow brokers.
	Swaps budget `json:"SwapsMs,omitempty"`
	// These say when the spares were last ranked, the cells last evened out, and draft.adjust last made a move.
	Ranked   moment `json:"RankedMs,omitempty"`
	Evened   moment `json:"EvenedMs,omitempty"`
	Adjusted moment `json:"AdjustedMs,omitempty"`
}

// A cell is a range of lanes, from First up to the next cell's.
type cell struct {
	First lane.ID `json:"First"`
	// Seats has the broker that takes the clients of each zone. One that is away keeps its seat
	// until there is a spare for it, so that a restart gives it its lanes back.
	Seats map[string]int32 `json:"Seats"`
	// Sequencer is the zone whose seat sequences the cell.
	Sequencer string `json:"Sequencer,omitempty"`

	Swaps budget `json:"SwapsMs,omitempty"`
	// Split is when the cell was last split, evened out with all others, or had a seat swapped. See draft.rest.
	Split moment `json:"SplitMs,omitempty"`
}

// A backlog is the latest time in which most seats were late. One that soon returns counts as the same.
type backlog struct {
	Began moment `json:"BeganMs"`
	Ended moment `json:"EndedMs,omitempty"`
	// Split is when cells were last split during it, and Events the cluster's a second before that.
	Split  moment `json:"SplitMs,omitempty"`
	Events int    `json:"Events,omitempty"`
}

func (b backlog) lasts() bool { return b.Began != 0 && b.Ended == 0 }

// A slowBroker is left out of the routing until it is Back, and remembered for a while after.
type slowBroker struct {
	Finding vitals.Finding `json:"Finding"`
	Machine string         `json:"Machine,omitempty"`
	Since   moment         `json:"SinceMs"`
	// Strikes counts the seats that it has lost while it was remembered.
	Strikes int  `json:"Strikes"`
	Back    bool `json:"Back,omitempty"`
	// Unsequenced says that it had producers without idempotence, who must not hang up on it.
	Unsequenced bool `json:"Unsequenced,omitempty"`
}

func (s seating) clone() seating {
	s.Cells = slices.Clone(s.Cells)
	for i := range s.Cells {
		seats := map[string]int32{}
		maps.Copy(seats, s.Cells[i].Seats)
		s.Cells[i].Seats = seats
	}
	slow := map[int32]slowBroker{}
	maps.Copy(slow, s.Slow)
	s.Slow = slow
	return s
}

// leftOut returns why each broker that is out of the routing for being slow was found so.
func (s *seating) leftOut() map[int32]vitals.Finding {
	findings := map[int32]vitals.Finding{}
	for id, slow := range s.Slow {
		if !slow.Back {
			findings[id] = slow.Finding
		}
	}
	return findings
}

// A moment is in Unix milliseconds, by the clock of whichever broker decided.
type moment int64

func momentOf(t time.Time) moment { return moment(t.UnixMilli()) }

// within reports whether less than span has passed since m. A moment far in the
// future is from a wrong clock, and counts as long ago, so that it blocks no move for good.
func (m moment) within(span time.Duration, now time.Time) bool {
	return now.Sub(time.UnixMilli(int64(m))).Abs() < span
}

// A budget earns one move in each period, and saves up to burst of them. It holds
// the moment by which the moves so far will have been earned: a token bucket in one number.
type budget moment

// spend returns the budget after one more move, if that is allowed.
func (b budget) spend(period time.Duration, burst int, now time.Time) (_ budget, allowed bool) {
	full := period * time.Duration(burst)
	owed := time.UnixMilli(int64(b)).Sub(now)
	// No spending runs up twice the full debt. That is from a wrong clock, and must not block moves.
	if owed < 0 || owed > 2*full {
		owed = 0
	}
	if owed+period > full {
		return b, false
	}
	return budget(momentOf(now.Add(owed + period))), true
}
