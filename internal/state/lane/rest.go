package lane

import (
	"slices"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Rests reports whether a lane whose newest entry is e has been quiet for so long
// that all its producers may be forgotten, and they have not been yet.
func (e *Entry) Rests(nowMs int64) bool { return e.Filled() != 0 && forgettable(e.TimeMs, nowMs) }

// Rest returns the transaction that leaves a quiet lane with one entry and no
// objects, given what Log.Read returned. It returns false unless the lane Rests
// and is all folded. The caller adds its guards.
//
// Only brokers that write a lane checkpoint it, so nothing else would ever do this.
// One of them may still have the producers in memory, and write an entry that
// makes no sense without them. So the entry that is left is a new one, with no
// records. It moves the lane's time, after which any producer of before is idle
// and has its state repeated.
func Rest(c *Checkpoint, entries []*Entry, folded *Folded, nowMs int64) (catalog.Txn, bool) {
	if len(entries) == 0 || !entries[len(entries)-1].Rests(nowMs) ||
		slices.ContainsFunc(entries, folded.Lacks) || slices.ContainsFunc(c.Spills, folded.LacksSpill) {
		return catalog.Txn{}, false
	}
	newest, clock := entries[len(entries)-1], c.Clock
	for _, e := range entries {
		if e.Position > c.Position {
			clock = clock.at(e.TimeMs)
		}
	}
	id := newest.Lane
	last := Entry{Lane: id, Position: newest.Position + 1, TimeMs: nowMs, progress: []byte{0}} // no producer returns
	next := Checkpoint{Position: last.Position, Clock: clock.at(nowMs), ColdMs: c.ColdMs}
	for slot, run := range newest.Runs {
		last.Runs[slot], next.Ends[slot] = Run{First: run.End, End: run.End}, run.End
	}
	return catalog.Txn{
		If: []catalog.Cond{catalog.Unchanged(id.checkpointKey(), c.revision), catalog.Empty(id.After(newest.Position))},
		Then: []catalog.Op{
			catalog.Put(id.entryKey(last.Position), last.Encode()),
			catalog.Put(id.checkpointKey(), next.encode()),
			catalog.Delete(catalog.Range{Start: id.entryKey(0), End: id.entryKey(last.Position)}),
		},
	}, true
}
