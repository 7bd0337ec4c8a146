package restore

// An event whose transaction's outcome is lost cannot be shown, since that may have aborted.
// But it may as well have committed, so the event is salvaged, and counted as lost.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/copies"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A doubtfulBlock has spans whose fate the restore cannot prove.
type doubtfulBlock struct {
	entry *lane.Entry
	spans []placedSpan

	block *segment.Block // once it is read
	err   error
}

// salvageDoubtful comes after the lanes are built.
func (b *builder) salvageDoubtful(ctx context.Context) error {
	for batch := range slices.Chunk(b.doubtfulBlocks(), maxParallel) {
		var reads sync.WaitGroup
		for _, d := range batch {
			reads.Go(func() { d.err = damage.Insist(ctx, func() error { return d.read(ctx, b.store) }) })
		}
		reads.Wait()
		for _, d := range batch {
			if err := b.takeDoubtful(ctx, d); err != nil {
				return fmt.Errorf("%s: %w", d.entry.Block.Segment, err)
			}
			d.block = nil
		}
	}
	return nil
}

// doubtfulBlocks returns those with events in doubt that no table has, lane by lane and oldest first.
func (b *builder) doubtfulBlocks() (blocks []*doubtfulBlock) {
	for _, id := range slices.Sorted(maps.Keys(b.lanes)) {
		l := b.lanes[id]
		entries := slices.AppendSeq(slices.Clone(l.withSegments), maps.Values(l.entries))
		slices.SortFunc(entries, func(x, y *lane.Entry) int {
			return cmp.Or(cmp.Compare(x.TimeMs, y.TimeMs), cmp.Compare(x.Position, y.Position))
		})
		seen := map[lane.Span]bool{}
		for _, e := range entries {
			d := &doubtfulBlock{entry: e}
			for s := range b.spansOf(e) {
				if b.ledger.isInDoubt(s.Ticket) && s.table.lacks(s.partition, s.First, s.End) && !seen[s.Span] {
					seen[s.Span] = true
					d.spans = append(d.spans, s)
				}
			}
			if len(d.spans) > 0 {
				blocks = append(blocks, d)
			}
		}
	}
	return blocks
}

// lacks reports whether any of some offsets is beyond the table, or in a hole that the restore has made in it.
func (t *table) lacks(partition int32, first, end record.Offset) bool {
	touches := func(h backup.Hole) bool { return h.Partition == partition && h.First < end && first < h.End }
	return end > t.folded[partition] || slices.ContainsFunc(t.holes, touches)
}

func (d *doubtfulBlock) read(ctx context.Context, store objstore.Store) (err error) {
	read := copies.ReadBlocks(ctx, store, d.entry.Block)[0]
	if read.Err != nil {
		return read.Err
	}
	d.block, err = segment.Decode(read.Stored, nil)
	return err
}

func (b *builder) takeDoubtful(ctx context.Context, d *doubtfulBlock) error {
	switch {
	case errors.Is(d.err, objstore.ErrNotFound):
		return nil // its offsets are skipped
	case damage.Is(d.err):
		b.report(fmt.Errorf("%s has events of transactions whose outcome is lost, and cannot be read: %w", d.entry.Block.Segment, d.err))
	case d.err != nil:
		return d.err
	}

	// A block that has a slot of an unknown topic has been salvaged whole.
	ref := firstCopy(d.entry.Block)
	salvages := d.err == nil && (b.named[ref] || !b.unsettled[ref])
	for _, s := range d.spans {
		t := s.table
		inTail := max(0, s.End-max(s.First, t.folded[s.partition]))
		t.tail -= min(t.tail, inTail)
		t.inDoubt += s.End - s.First
		if !salvages {
			continue
		}
		if err := b.salvageSpan(ctx, d.block, s); err != nil {
			return err
		}
	}
	return nil
}

// salvageSpan leaves out the events that may have been erased or deleted.
func (b *builder) salvageSpan(ctx context.Context, block *segment.Block, s placedSpan) (err error) {
	t := s.table
	if t.removals == nil {
		if t.removals, err = b.removalsOf(ctx, t); err != nil {
			return err
		}
	}
	batches, err := s.entry.Batches(block, s.Slot)
	if err != nil {
		return err
	}

	mayBeErased := b.mayBeErased(s, t.removals)
	events := record.NewBuilder(nil, 0)
	err = record.Scan(batches, func(i record.Offset, r *record.Record) error {
		switch offset := s.entry.Runs[s.Slot].First + i; {
		case offset < s.First || offset >= s.End:
		case mayBeErased(offset):
			b.salvage.withheld++
		default:
			events.Add(r)
		}
		return nil
	})
	kept := events.Finish()
	if err != nil || len(kept) == 0 {
		return err
	}
	_, err = b.salvageRecords(ctx, s.entry.Lane, s.Slot, kept)
	return err
}
