package lane

import (
	"slices"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Rests reports whether a band whose newest entry is e has been quiet for so long
// that all its producers may be forgotten, and they have not been yet.
func (e *BandEntry) Rests(nowMs int64) bool {
	return e.Kind != KindRest && forgettable(e.TimeMs, nowMs)
}

// Rest returns the transaction that leaves a quiet band with one entry and no objects.
// It returns false unless the band Rests and is all folded. The caller adds its guards.
//
// Only sequencers checkpoint a band, so nothing else would ever do this. One may still have the
// producers in memory, and write an entry that makes no sense without them. So the entry that is
// left is a new one, with no records. It ends the term, and with it any open claim. And it moves
// the band's time, after which any producer of before is idle and has its state repeated.
func (b *BandLog) Rest(folded *[BandLanes]Folded, nowMs int64) (catalog.Txn, bool) {
	newest := b.Newest()
	if newest == nil || !newest.Rests(nowMs) {
		return catalog.Txn{}, false
	}
	last := b.Band.next(newest, KindRest, nowMs)
	step := b.Band.Append(newest.Position, [][]byte{last.Encode()})
	txn := catalog.Txn{If: step.If, Then: append(step.Then, b.Band.trim(last.Position))}
	for i, id := range b.Band.Lanes() {
		c, entries := b.Lane(id)
		unfolded := slices.ContainsFunc(entries, folded[i].Lacks) || slices.ContainsFunc(c.Spills, folded[i].LacksSpill)
		if unfolded || b.Damaged[i] != nil {
			return catalog.Txn{}, false
		}
		txn.If = append(txn.If, catalog.Unchanged(id.checkpointKey(), c.revision))
		if b.isUnused(id, nil) {
			continue
		}
		next := &Checkpoint{Position: last.Position, Clock: c.Clock, Ends: last.Ends(id), ColdMs: c.ColdMs, Gaps: c.Gaps}
		for _, e := range append(entries, last.Lane(id)) {
			if e.Position > c.Position {
				next.Clock = next.after(e)
			}
		}
		txn.Then = append(txn.Then, id.putCheckpoint(next))
	}
	return txn, true
}
