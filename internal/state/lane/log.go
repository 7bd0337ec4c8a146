package lane

import (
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
}

// A Query asks for a lane's entries that have records beyond Folded.
type Query struct {
	Lane   ID
	Folded Folded
	Limit  int // if not zero, stop at about this many entries
	// Until, if not zero, is the last position of interest.
	Until Position
	// SkipSpills leaves out what has left the catalog, for a caller that reads
	// the spills of the Tail's Checkpoint one by one.
	SkipSpills bool
}

// after returns the position up to which no slot lacks anything.
func (q *Query) after() Position { return min(slices.Min(q.Folded[:]), 1<<(4*positionDigits)-2) }

// A Tail answers a Query.
type Tail struct {
	Entries    []*Entry // in order, for reading only
	Through    Position // nothing up to here is left out
	More       bool     // the Limit cut it short
	Checkpoint *Checkpoint
}

// Tails answers queries as of one catalog revision, spills included.
//
// An entry that its tables had by that revision may be gone. So an answer is
// complete only if the query's Folded is no older than the tables' progress at
// that revision; Run.First tells whether anything is missing.
func (l Log) Tails(ctx context.Context, at catalog.Revision, queries ...Query) ([]Tail, error) {
	ranges := make([]catalog.Range, 0, 2*len(queries))
	for _, q := range queries {
		entries := q.Lane.After(q.after())
		entries.Limit = q.Limit
		if q.Until != 0 {
			entries.End = q.Lane.entryKey(q.Until + 1)
		}
		ranges = append(ranges, catalog.Key(q.Lane.checkpointKey()), entries)
	}
	view, err := l.Catalog.Read(ctx, at, ranges...)
	if err != nil {
		return nil, err
	}
	tails := make([]Tail, len(queries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelSpills)
	for i, q := range queries {
		group.Go(func() (err error) {
			tails[i], err = l.tail(ctx, q, view.First(2*i), view.Ranges[2*i+1])
			return err
		})
	}
	return tails, group.Wait()
}

func (l Log) tail(ctx context.Context, q Query, checkpoint catalog.Item, items []catalog.Item) (t Tail, err error) {
	if t.Checkpoint, err = decodeCheckpoint(checkpoint); err != nil {
		return Tail{}, err
	}
	t.Through = slices.Min(q.Folded[:])
	take := func(entries []*Entry) {
		for _, e := range entries {
			if q.Until != 0 && e.Position > q.Until {
				t.Through = q.Until
				return
			}
			t.Through = max(t.Through, e.Position)
			if q.Folded.Lacks(e) {
				t.Entries = append(t.Entries, e.ForReading())
			}
		}
	}
	spills := slices.DeleteFunc(slices.Clone(t.Checkpoint.Spills), func(s Spill) bool { return q.SkipSpills || !q.Folded.LacksSpill(s) })
	for width := 1; len(spills) > 0; width = min(2*width, maxParallelSpills) {
		n := min(width, len(spills))
		entries, err := l.readSpills(ctx, spills[:n])
		if err != nil {
			return Tail{}, err
		}
		take(entries)
		if q.Until != 0 && t.Through >= q.Until {
			return t, nil
		}
		spills = spills[n:]
		if q.Limit > 0 && len(t.Entries) >= q.Limit {
			t.More = true
			return t, nil
		}
	}
	entries, err := DecodeEntries(items)
	take(entries)
	t.More = q.Limit > 0 && len(items) == q.Limit && t.Through != q.Until
	return t, err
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

// Read returns a lane's checkpoint and all of its entries in the catalog.
func (l Log) Read(ctx context.Context, id ID) (*Checkpoint, []*Entry, error) {
	c, entries, _, err := l.ReadUntouched(ctx, id, 0)
	return c, entries, err
}

// ReadUntouched is Read, and also returns the slots that are known to have had no events since a revision.
func (l Log) ReadUntouched(ctx context.Context, id ID, since catalog.Revision) (_ *Checkpoint, _ []*Entry, untouched SlotSet, _ error) {
	view, err := l.Catalog.Read(ctx, catalog.Latest, catalog.Key(id.checkpointKey()), id.After(0))
	if err != nil {
		return nil, nil, 0, err
	}
	c, err := decodeCheckpoint(view.First(0))
	if err != nil {
		return nil, nil, 0, err
	}
	items := view.Ranges[1]
	entries, err := DecodeEntries(items)
	if err != nil {
		return c, nil, 0, err
	}
	untouched = 1<<Slots - 1
	for i, e := range entries {
		if items[i].Revision <= since {
			continue
		}
		if i == 0 && e.Position > 1 {
			return c, entries, 0, nil // those that were trimmed may be as new
		}
		untouched &^= e.Filled()
	}
	return c, entries, untouched, nil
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
	s.hold = c.Hold
	if err := l.readHot(ctx, c, s.hot); err != nil {
		return nil, err
	}
	s.countPairs()
	for _, e := range entries {
		if e.Position > c.Position {
			if err := s.Apply(e); err != nil {
				return nil, err
			}
		}
	}
	return s, nil
}

func (l Log) readHot(ctx context.Context, c *Checkpoint, into producers) error {
	if c.Hot.Object == "" {
		return nil
	}
	data, err := l.Store.Get(ctx, c.Hot.Object, c.Hot.Range)
	if err != nil {
		return err
	}
	if err := decodeProducers(data, into); err != nil {
		return fmt.Errorf("%s: %w", c.Hot.Object, err)
	}
	return nil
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
