package lane

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const maxParallelSpills = 32

// Log reads lanes from the catalog and the store.
//
// An error that wraps objstore.ErrNotFound usually means that a newer
// checkpoint has replaced the one that was read: read again.
type Log struct {
	Catalog catalog.Reader
	Store   objstore.Store
	Claims  *ClaimCache // may be nil
}

func (l Log) readSpills(ctx context.Context, spills []Spill) ([]*Entry, error) {
	entries := make([][]*Entry, len(spills))
	group, ctx := errgroup.WithContext(ctx)
	for i, spill := range spills {
		group.Go(func() (err error) {
			entries[i], err = l.ReadSpill(ctx, spill)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(entries...), err
}

// Skip returns a position, no lower than after, up to which a slot has no record
// at offset or beyond. It leaves only a few spills between there and that record.
func (l Log) Skip(ctx context.Context, id ID, slot Slot, after Position, offset record.Offset) Position {
	// So few are read as fast as they are searched, and partitions that begin at one position share the reads.
	const few = 4
	c, err := l.ReadCheckpoint(ctx, id)
	if err != nil {
		return after
	}
	spills := slices.DeleteFunc(c.Spills, func(s Spill) bool { return s.last() <= after })
	for len(spills) > few {
		middle := len(spills) / 2
		entries, err := l.ReadSpill(ctx, spills[middle])
		if err != nil || len(entries) == 0 {
			break // whoever needs this spill will report it
		}
		if last := entries[len(entries)-1]; last.Runs[slot].End <= offset {
			after, spills = last.Position, spills[middle+1:]
		} else {
			spills = spills[:middle+1]
		}
	}
	return after
}

// ReadSpill returns a spill's entries, which are for reading only.
func (l Log) ReadSpill(ctx context.Context, spill Spill) ([]*Entry, error) {
	data, err := l.Store.Get(ctx, spill.Object, spill.Range)
	if err != nil {
		return nil, err
	}
	entries, err := decodeSpill(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", spill.Object, err)
	}
	return entries, nil
}

// Read returns a lane's checkpoint and all of its entries in the catalog. For several lanes of a band, use ReadBand.
func (l Log) Read(ctx context.Context, id ID) (*Checkpoint, []*Entry, error) {
	b, err := l.ReadBand(ctx, id.Band())
	if err != nil {
		return nil, nil, err
	}
	c, entries := b.Lane(id)
	return c, entries, b.Damaged[id.InBand()]
}

// ReadNewest returns a band's newest entry, or nil if it has none.
func (l Log) ReadNewest(ctx context.Context, band Band) (*BandEntry, error) {
	view, err := l.Catalog.Read(ctx, catalog.Latest, band.NewestEntry())
	if err != nil || len(view.Ranges[0]) == 0 {
		return nil, err
	}
	return DecodeBandItem(view.First(0))
}

// ReadCheckpoint returns a lane's checkpoint.
func (l Log) ReadCheckpoint(ctx context.Context, id ID) (*Checkpoint, error) {
	item, err := catalog.Get(ctx, l.Catalog, id.checkpointKey())
	if err != nil {
		return nil, err
	}
	return decodeCheckpoint(item)
}

// Restore builds a lane's State from what Read returned.
func (l Log) Restore(ctx context.Context, id ID, c *Checkpoint, entries []*Entry) (*State, error) {
	s := NewState(id)
	s.Head, s.Clock, s.Ends, s.cold = c.Position, c.Clock, c.Ends, c.Cold
	if c.Position > 0 && (len(entries) == 0 || entries[len(entries)-1].Position < c.Position) {
		return nil, fmt.Errorf("%w: lane %d ends before its checkpoint", envelope.ErrCorrupt, id)
	}
	if c.Position == 0 && len(entries) > 0 && entries[0].isUnused() {
		s.Head = entries[0].Position - 1 // the band may have been trimmed before the lane had a checkpoint
	}
	s.hold = c.Hold
	s.gaps = c.Gaps
	entries = c.After(entries)
	var reads errgroup.Group
	reads.Go(func() error { return l.readHot(ctx, c, s.hot) })
	entries, err := l.Whole(ctx, entries)
	if err := cmp.Or(reads.Wait(), err); err != nil {
		return nil, err
	}
	s.countPairs()
	for _, e := range entries {
		if err := s.Apply(e); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// After returns those of a lane's entries that c does not cover.
func (c *Checkpoint) After(entries []*Entry) []*Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e *Entry) bool { return e.Position <= c.Position })
}

func (l Log) readHot(ctx context.Context, c *Checkpoint, into producers) error {
	if c.Hot.Object == "" {
		return l.readCarried(ctx, c, into)
	}
	data, err := l.Store.Get(ctx, c.Hot.Object, c.Hot.Range)
	if err != nil {
		return err
	}
	if err := decodeProducers(data, into); err != nil {
		return fmt.Errorf("%s: %w", c.Hot.Object, err)
	}
	return l.readCarried(ctx, c, into)
}

// VerifyHot reads the producers that a checkpoint has in memory.
func (l Log) VerifyHot(ctx context.Context, c *Checkpoint) error {
	return l.readHot(ctx, c, producers{})
}

// VerifyCold reads a run of idle producers.
func (l Log) VerifyCold(ctx context.Context, run ColdRun) error {
	return l.readCold(ctx, run, producers{})
}

// Verify reads the parts of a checkpoint that Restore leaves in the store.
func (l Log) Verify(ctx context.Context, c *Checkpoint) error {
	for _, run := range c.Cold {
		if err := l.VerifyCold(ctx, run); err != nil {
			return err
		}
	}
	for spills := range slices.Chunk(c.Spills, maxParallelSpills) {
		if _, err := l.readSpills(ctx, spills); err != nil {
			return err
		}
	}
	return nil
}
