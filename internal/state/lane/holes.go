package lane

import (
	"math"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
)

// MaxHole is the most offsets that one entry can give to a slot.
const MaxHole = math.MaxInt32

// IsHole reports whether e has offsets but no block.
func (e *Entry) IsHole() bool { return e.Hole != hole.None }

// Holes returns how many of a slot's offsets in e have no event.
func (e *Entry) Holes(slot Slot) hole.Counts {
	return hole.Count(e.Hole, int64(e.Runs[slot].End-e.Runs[slot].First))
}

// AsHole returns an entry with e's offsets and none of its events. Folding it in
// the place of e takes a table past a block that is lost. It is for reading only:
// the lane keeps e.
func (e *Entry) AsHole(cause hole.Cause) *Entry {
	emptied := &Entry{Lane: e.Lane, Position: e.Position, TimeMs: e.TimeMs, Hole: cause}
	for slot, run := range e.Runs {
		emptied.Runs[slot] = Run{First: run.First, End: run.End}
		if run.End > run.First {
			emptied.Runs[slot].MaxTimestamp = hole.NoRows
		}
	}
	return emptied
}

// Skip returns the entry after Head that leaves a hole at the end of each slot, of
// at most MaxHole. Like Sequence, it leaves s unchanged.
func (s *State) Skip(lengths [Slots]record.Offset, cause hole.Cause, nowMs int64) *Entry {
	e := Entry{Lane: s.Lane, Position: s.Head + 1, TimeMs: max(s.TimeMs, nowMs)}
	for slot, end := range s.Ends {
		e.Runs[slot] = Run{First: end, End: end + lengths[slot]}
	}
	return e.AsHole(cause)
}

// Hole returns the band's entry after previous, which may be nil, that does what State.Skip does for the lane.
// It ends the term. No trailer has it, so a restore knows it only from a log object.
func (id ID) Hole(previous *BandEntry, lengths [Slots]record.Offset, cause hole.Cause, nowMs int64) *BandEntry {
	e := id.Band().next(previous, KindRepair, nowMs)
	before := State{Lane: id, Ends: e.Ends(id)}
	e.set(before.Skip(lengths, cause, e.TimeMs))
	return e
}

// Skip leaves a hole of any length at the end of each slot.
// Retention counts the hole's age from nowMs.
func (r *Rebuild) Skip(lengths [Slots]record.Offset, cause hole.Cause, nowMs int64) {
	for lengths != [Slots]record.Offset{} {
		var step [Slots]record.Offset
		for slot := range lengths {
			step[slot] = min(lengths[slot], MaxHole)
			lengths[slot] -= step[slot]
		}
		state := State{Lane: r.Lane, Head: r.head(), Clock: Clock{TimeMs: r.TimeMs}, Ends: r.Ends}
		e := state.Skip(step, cause, nowMs)
		r.tail = append(r.tail, e)
		r.Ends = e.ends()
		r.TimeMs = e.TimeMs
	}
}

// SkipBefore is Skip for a hole that an entry will follow. That may be older than another
// table's newest event, and the hole must not be newer than it, since readers order entries by time.
func (r *Rebuild) SkipBefore(next *Entry, lengths [Slots]record.Offset, cause hole.Cause) {
	newestMs := r.TimeMs
	r.TimeMs = next.TimeMs
	r.Skip(lengths, cause, next.TimeMs)
	r.TimeMs = max(r.TimeMs, newestMs)
}

func (e *Entry) ends() (ends [Slots]record.Offset) {
	for slot, run := range e.Runs {
		ends[slot] = run.End
	}
	return ends
}
