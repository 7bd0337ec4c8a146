package sequence

// A band that has gone quiet may never get to its next checkpoint. Until then backups hold all entries
// since the last one whole, and the bucket keeps spills that every table has long had. So it gets one
// checkpoint for a long tail of entries, and one when its tables have caught up with its spills.

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// QuietAfter is how long after its last offer a band gets its closing checkpoint.
const QuietAfter = 15 * time.Second

const (
	// A tail is long from quietEntries or quietBytes on. One entry of a busy band takes kilobytes.
	quietEntries = lane.QuietEntries
	quietBytes   = 32 << 10

	// A quiet band with spills reads its tables' progress every watchSpillsEvery, for watchSpillsFor.
	watchSpillsEvery = 5 * time.Second
	watchSpillsFor   = 5 * time.Minute
)

// A spillWatch finds out when a quiet band's spills are no longer needed.
type spillWatch struct {
	watching bool
	watched  time.Time
	foldedAt lane.Position // every table was seen to have all of the band up to here
	shedAt   lane.Position // foldedAt, as of the last checkpoint
}

func (t *tenure) isQuiet() bool { return time.Since(t.lastOffer) >= QuietAfter }

// noteTail takes in the entries that a tenure begins with.
func (t *tenure) noteTail(entries []*lane.BandEntry) {
	for _, e := range entries {
		if e.Position > t.checkpointed {
			t.tailBytes += e.WholeBytes()
		}
		if e.Pointer != nil {
			t.noteLean(e)
		}
	}
}

// hasLongTail reports whether the entries since the last checkpoint are worth one of their own.
func (t *tenure) hasLongTail() bool {
	long := t.tailEntries() >= quietEntries || t.tailBytes >= max(quietBytes, t.stateBytes/4)
	// Until a checkpoint covers a lean entry, the lane's producers depend on one segment's trailer.
	long = long || t.lastLean > t.checkpointed
	return long && t.mayAddSpill()
}

// hasSpentSpills reports whether a checkpoint would drop all spills, and add none.
func (t *tenure) hasSpentSpills() bool { return t.awaitsTables() && t.foldedAt == t.committed.Position }

// awaitsTables reports whether there are spills to drop once the tables have them.
// A dead lane keeps its own whatever is done, so each position gets one try.
func (t *tenure) awaitsTables() bool {
	return t.spills > 0 && t.shedAt != t.committed.Position && time.Since(t.lastOffer) < watchSpillsFor
}

// staysToTidy puts off the handover of a band that nobody writes, since the next broker would not open it.
func (t *tenure) staysToTidy() bool {
	unused := !t.isBusy() && t.resigning.IsZero() && time.Since(t.lastOffer) >= handoverAfter
	return unused && (t.hasLongTail() || t.awaitsTables())
}

func (t *tenure) watchSpills() {
	due := t.awaitsTables() && t.isQuiet() && time.Since(t.watched) >= watchSpillsEvery
	if !due || t.watching || t.checkpointing || t.hasSpentSpills() {
		return
	}
	t.watching = true
	t.watched = time.Now()
	t.spawn(func(ctx context.Context) func() {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		folded, err := index.ReadBandFolded(ctx, t.s.cfg.Catalog, t.s.cfg.Topics.Current(), t.b.id)
		return func() {
			t.watching = false
			// A checkpoint that is under way may have seen less progress, and must not count as the try.
			if err == nil && !t.checkpointing && t.isAllIn(folded) {
				t.foldedAt = t.committed.Position
			}
		}
	})
}

// isAllIn reports whether the tables have all of the band's committed records.
func (t *tenure) isAllIn(folded *[lane.BandLanes]lane.Folded) bool {
	for i := range t.lanes {
		for slot, newest := range t.lanes[i].newest {
			if newest > folded[i][slot] {
				return false
			}
		}
	}
	return true
}

func (l *laneState) noteNewest(slots lane.SlotSet, position lane.Position) {
	for slot := range lane.Slot(lane.Slots) {
		if slots.Has(slot) {
			l.newest[slot] = position
		}
	}
}

func (l *laneState) noteSpills(spills []lane.Spill) {
	for _, spill := range spills {
		for slot, newest := range spill.Newest {
			l.newest[slot] = max(l.newest[slot], newest)
		}
	}
}
