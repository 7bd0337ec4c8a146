package lane

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxParallelBacklogs bounds the spills that one call of Backlogs reads at once.
const maxParallelBacklogs = 64

// A Backlog is the two ends of what some slots of a lane have beyond a position. They
// tell exactly which offsets those are, however many entries lie between.
type Backlog struct {
	Slots SlotSet
	// No entry between the position and First has records for Slots. Last is the
	// lane's newest. Both are nil if there is none beyond the position.
	First, Last *Entry
	// Spills is how many of the lane's have records for Slots beyond the position.
	Spills int
}

// Begin returns how many offsets some slots had been given before e, in all.
func (e *Entry) Begin(slots SlotSet) (offsets int64) {
	for slot, run := range e.Runs {
		if slots.Has(Slot(slot)) {
			offsets += int64(run.First)
		}
	}
	return offsets
}

// End is Begin for the next entry.
func (e *Entry) End(slots SlotSet) (offsets int64) {
	for slot, run := range e.Runs {
		if slots.Has(Slot(slot)) {
			offsets += int64(run.End)
		}
	}
	return offsets
}

// Offsets returns how many b has.
func (b Backlog) Offsets() int64 {
	if b.First == nil {
		return 0
	}
	return b.Last.End(b.Slots) - b.First.Begin(b.Slots)
}

// Entries returns the most entries that b's offsets can be in.
func (b Backlog) Entries() int64 {
	if b.First == nil {
		return 0
	}
	return min(b.Offsets(), int64(b.Last.Position-b.First.Position)+1)
}

// Bytes guesses the uncompressed size of b's events, from its two ends.
func (b Backlog) Bytes() int64 {
	if b.First == nil {
		return 0
	}
	const allSlots = 1<<Slots - 1
	var bytes, events int64
	for _, e := range []*Entry{b.First, b.Last} {
		if !e.IsHole() {
			bytes += int64(e.BlockBytes)
			events += e.End(allSlots) - e.Begin(allSlots)
		}
	}
	// A hole, or one large event among small ones, would make the first guess far too large.
	const mostBlocks = 4 // of the two ends' size, for each entry
	byEvents := float64(b.Offsets()) * float64(bytes) / float64(max(events, 1))
	return int64(min(byEvents, float64(b.Entries()*bytes*mostBlocks)))
}

// Backlogs answers queries as Tails does, with the same condition on their Folded,
// but reads only two entries for each, and at most one spill. It ignores their limits.
func (l Log) Backlogs(ctx context.Context, at catalog.Revision, queries ...Query) ([]Backlog, error) {
	const rangesEach = 3
	ranges := make([]catalog.Range, 0, rangesEach*len(queries))
	for _, q := range queries {
		oldest := q.Lane.After(q.after())
		oldest.Limit = 1
		newest := oldest
		newest.Reverse = true
		ranges = append(ranges, catalog.Key(q.Lane.checkpointKey()), oldest, newest)
	}
	view, err := l.Catalog.Read(ctx, at, ranges...)
	if err != nil {
		return nil, err
	}
	backlogs := make([]Backlog, len(queries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelBacklogs)
	for i, q := range queries {
		ends := slices.Concat(view.Ranges[rangesEach*i+1], view.Ranges[rangesEach*i+2])
		group.Go(func() (err error) {
			backlogs[i], err = l.backlog(ctx, q, view.First(rangesEach*i), ends)
			return err
		})
	}
	return backlogs, group.Wait()
}

func (l Log) backlog(ctx context.Context, q Query, checkpoint catalog.Item, ends []catalog.Item) (b Backlog, _ error) {
	for slot, folded := range q.Folded {
		if folded != AllFolded {
			b.Slots |= 1 << slot
		}
	}
	entries, err := DecodeEntries(ends)
	if err != nil || len(entries) == 0 {
		return b, err // the newest entry is never trimmed, so no spill can have more
	}
	b.First = entries[0].ForReading()
	b.Last = entries[len(entries)-1].ForReading()
	if b.First.Position == q.after()+1 {
		return b, nil
	}

	// Some have left the catalog. Those that the slots lack are in spills.
	c, err := decodeCheckpoint(checkpoint)
	if err != nil {
		return b, err
	}
	first := slices.IndexFunc(c.Spills, q.Folded.LacksSpill)
	if first < 0 {
		return b, nil
	}
	for _, spill := range c.Spills[first:] {
		if q.Folded.LacksSpill(spill) {
			b.Spills++
		}
	}
	spilled, err := l.ReadSpill(ctx, c.Spills[first])
	if err != nil {
		return b, err
	}
	i := slices.IndexFunc(spilled, q.Folded.Lacks)
	if i < 0 {
		return b, fmt.Errorf("%w: %s lacks entries that lane %d's checkpoint says it has", envelope.ErrCorrupt, c.Spills[first].Object, q.Lane)
	}
	b.First = spilled[i].ForReading()
	return b, nil
}
