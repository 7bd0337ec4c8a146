package restore

// The last claims of a term have no later one to say that they were committed. But the sweep keeps every block
// with an event that its table lacks. So if such a claim was cut, the block that got its offsets is in the bucket
// too. Where no block could have, the offsets went to the claim's own events or to none, and it can be taken.

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// rivalGenerations is more than the horizon trails by, so segments further apart are committed in their order.
const rivalGenerations = 60

// A rivalry knows the blocks that no entry names.
type rivalry struct {
	*builder
	filed map[laneSlot]record.Offset

	blocks     map[laneSlot][]segment.Ref // nil until they are needed
	unreadable bool                       // so any slot may have another
}

// contest reports whether another block may have got some of a claim's offsets. uncut are its band's.
func (r *rivalry) contest(ctx context.Context, claim *lane.BandEntry, uncut []*lane.BandEntry) (bool, error) {
	if r.blocks == nil {
		if err := r.read(ctx); err != nil {
			return false, err
		}
	}
	for _, id := range claim.Band.Lanes() {
		l, e := r.lanes[id], claim.Lane(id)
		if l == nil || e.Filled() == 0 {
			continue
		}
		for i, run := range e.Runs {
			at := laneSlot{id, lane.Slot(i)}
			folded := max(l.Ends[at.slot], r.filed[at])
			if run.End <= max(run.First, folded) || r.vacated(id).Has(at.slot) {
				continue
			}
			isRival := func(block segment.Ref) bool {
				return block != firstCopy(e.Block) && !r.named[block] && mayHaveOvertaken(block, claim, uncut)
			}
			if r.unreadable || run.First < folded || slices.ContainsFunc(r.blocks[at], isRival) {
				return true, nil
			}
		}
	}
	return false, nil
}

// mayHaveOvertaken reports whether a block may have been committed in a claim's place.
func mayHaveOvertaken(block segment.Ref, claim *lane.BandEntry, uncut []*lane.BandEntry) bool {
	own, _ := cluster.GenerationOf(claim.Segment)
	other, _ := cluster.GenerationOf(block.Segment)
	if max(own, other)-min(own, other) > rivalGenerations {
		return false
	}
	i := slices.IndexFunc(uncut, func(c *lane.BandEntry) bool { return c.Segment == block.Segment })
	switch {
	case i < 0 || uncut[i].Position < claim.Position:
		return true
	case termOf(uncut[i]) != termOf(claim):
		return false // it was still on offer when a later term found those offsets given out
	}
	return uncut[i].Position > endOfTerm(termOf(claim), uncut)
}

// endOfTerm returns the position of the claim that the next term began right after, or zero if none is known.
func endOfTerm(t term, uncut []*lane.BandEntry) lane.Position {
	for i, next := range uncut[1:] {
		last := uncut[i]
		// A term in between would have needed a position for its opener, and then had too few for all those blocks.
		isFirst := next.Position == next.Term+1
		if termOf(last) == t && isFirst && next.Base == last.Position && adjoins(last, next) {
			return last.Position
		}
	}
	return 0
}

// adjoins reports whether every partition goes on in a later claim where it ends in an earlier one.
func adjoins(claim, later *lane.BandEntry) bool {
	for _, id := range claim.Band.Lanes() {
		ends := claim.Ends(id)
		for slot, run := range later.Lane(id).Runs {
			if ends[slot] != run.First {
				return false
			}
		}
	}
	return true
}

func (r *rivalry) read(ctx context.Context) error {
	r.blocks = map[laneSlot][]segment.Ref{}
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallel)
	for _, s := range r.straySegments() {
		reads.Go(func() error {
			err := damage.Insist(ctx, func() error { return r.readStray(ctx, s) })
			mu.Lock()
			defer mu.Unlock()
			r.add(s.blocks)
			s.blocks = nil
			if damage.Is(err) {
				r.unreadable = true
				return nil
			}
			return err
		})
	}
	return reads.Wait()
}

func (r *rivalry) add(blocks []strayBlock) {
	for _, block := range blocks {
		for slot := range lane.Slot(lane.Slots) {
			if at := (laneSlot{lane.ID(block.Lane), slot}); len(block.Slot(int(slot))) > 0 {
				r.blocks[at] = append(r.blocks[at], block.ref)
			}
		}
	}
}
