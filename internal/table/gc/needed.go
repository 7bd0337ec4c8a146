package gc

// What the bands still need of segments and checkpoints.
//
// A segment's name passes only from an entry to a spill of the same band, and keeps its position. So each band
// may be read at a revision of its own, after the horizon. The tables' progress may be older, which only keeps more.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// A pass holds the entries of only so many bands, or spills. Hours without
	// compactors leave tens of millions in all.
	bandsAtOnce  = 4
	spillsAtOnce = 64

	// A pass reads up to spareEntries more than it must, to delete segments sooner. That is two seconds of the peak.
	spareEntries = 4096
	// Otherwise it goes by an earlier cutoff. After settledAfter a busy band has trimmed the entries before that.
	settledAfter = 30 * time.Second
)

// A cutoff is the horizon and each band's newest position, at one revision. No later entry
// can name a segment below that horizon, so a pass that deletes only those need not read them.
// Some seconds on, the earlier entries are in tables, and need no reading either.
type cutoff struct {
	cluster.Fence
	era   cluster.Era
	heads map[lane.Band]lane.Position
}

// A survey is what a pass over the log reads first, at one revision.
type survey struct {
	now     cutoff
	queries map[lane.Band][]lane.Query // one for each lane in use
}

func (s *Sweeper) survey(ctx context.Context) (*survey, error) {
	ranges := []catalog.Range{topic.Keys, catalog.Prefix(index.RootPrefix), catalog.Key(cluster.EraKey)}
	for _, key := range cluster.GenerationKeys {
		ranges = append(ranges, catalog.Key(key))
	}
	view, err := s.cfg.Catalog.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return nil, err
	}
	topics, err := topic.NewSetWithDeleted(view.Ranges[0])
	if err != nil {
		return nil, err
	}
	tables, err := index.DecodeTables(view.Ranges[1:2])
	if err != nil {
		return nil, err
	}

	v := &survey{queries: map[lane.Band][]lane.Query{}}
	for _, id := range topics.LanesInUse() {
		query := lane.Query{Lane: id, Folded: index.FoldedIn(topics, tables, id), SkipSpills: true}
		v.queries[id.Band()] = append(v.queries[id.Band()], query)
	}
	v.now.era = cluster.DecodeEra(s.cfg.Cluster.Identity().Epoch, view.Ranges[2])
	v.now.Fence = cluster.DecodeFence(slices.Concat(view.Ranges[3:]...))
	v.now.heads, err = s.readHeads(ctx, view.Revision, slices.Sorted(maps.Keys(v.queries)))
	return v, err
}

func (s *Sweeper) readHeads(ctx context.Context, at catalog.Revision, bands []lane.Band) (map[lane.Band]lane.Position, error) {
	ranges := make([]catalog.Range, len(bands))
	for i, band := range bands {
		ranges[i] = band.NewestEntry()
	}
	view, err := s.cfg.Catalog.Read(ctx, at, ranges...)
	if err != nil {
		return nil, err
	}
	heads := map[lane.Band]lane.Position{}
	for _, item := range slices.Concat(view.Ranges...) {
		// The value is read too, since a key has no checksum. A band without a head is read to its end.
		e, err := lane.DecodeBandItem(item)
		if err == nil {
			heads[e.Band] = e.Position
		}
	}
	return heads, nil
}

// entriesUpTo returns how many a pass reads at most if it goes by c.
func (v *survey) entriesUpTo(c cutoff) (count int64) {
	for band, queries := range v.queries {
		head := c.heads[band]
		folded := head
		for i := range queries {
			folded = min(folded, slices.Min(queries[i].Folded[:]))
		}
		count += int64(head - folded)
	}
	return count
}

// chooseCutoff returns the newest that costs little more than the oldest.
func (s *Sweeper) chooseCutoff(v *survey) cutoff {
	// A catalog that was put back begins a new era, with a lower horizon than it had.
	s.cutoffs = slices.DeleteFunc(s.cutoffs, func(c cutoff) bool { return c.era != v.now.era || c.Horizon > v.now.Horizon })
	s.cutoffs = slices.CompactFunc(s.cutoffs, func(a, b cutoff) bool { return a.Horizon == b.Horizon })
	for len(s.cutoffs) > 1 && s.cutoffs[1].Generation.After(settledAfter) <= v.now.Generation {
		s.cutoffs = s.cutoffs[1:]
	}
	all := append(slices.Clone(s.cutoffs), v.now)
	affordable := v.entriesUpTo(all[0]) + spareEntries
	for _, c := range slices.Backward(all) {
		if v.entriesUpTo(c) <= affordable {
			return c
		}
	}
	return all[0]
}

// needs gathers the hashes of names. A collision only keeps an object for longer.
type needs struct {
	mu     sync.Mutex
	hashes []uint64
	spills map[string][]lackedSpill // by object
}

func (n *needs) add(hashes []uint64, spills ...lackedSpill) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hashes = append(n.hashes, hashes...)
	for _, spill := range spills {
		n.spills[spill.Object] = append(n.spills[spill.Object], spill)
	}
}

// neededBelow returns the sorted hashes of the checkpoints' objects, and of the segments below c's
// horizon with records that a table lacks. A proposed file does not count: it may yet be dropped.
func (s *Sweeper) neededBelow(ctx context.Context, v *survey, c cutoff) ([]uint64, error) {
	n := &needs{spills: map[string][]lackedSpill{}}
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(bandsAtOnce)
	for band, queries := range v.queries {
		for i := range queries {
			queries[i].Until = c.heads[band] // zero, for a band that is newer than c, means all
		}
		reads.Go(func() error { return s.readBand(reading, queries, n) })
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	if err := s.readSpills(ctx, n); err != nil {
		return nil, err
	}
	return distinct(n.hashes), nil
}

func (s *Sweeper) readBand(ctx context.Context, queries []lane.Query, n *needs) error {
	tails, err := lane.Log{Catalog: s.cfg.Catalog}.Tails(ctx, catalog.Latest, queries...)
	if err != nil {
		return err
	}
	var hashes []uint64
	var spills []lackedSpill
	for i, tail := range tails {
		for _, e := range tail.Entries {
			hashes = append(hashes, hash(e.Block.Segment))
		}
		for _, object := range tail.Checkpoint.Objects() {
			hashes = append(hashes, hash(object))
		}
		for _, spill := range tail.Checkpoint.Spills {
			if lacked := lackedOf(spill, &queries[i].Folded); lacked.slots != 0 {
				spills = append(spills, lacked)
			}
		}
	}
	n.add(distinct(hashes), spills...)
	return nil
}

// A lackedSpill may have records of some slots, after a position, that their tables do not.
type lackedSpill struct {
	lane.Extent
	slots lane.SlotSet
	after lane.Position
}

func lackedOf(spill lane.Spill, folded *lane.Folded) lackedSpill {
	lacked := lackedSpill{Extent: spill.Extent, after: lane.AllFolded}
	for slot, newest := range spill.Newest {
		if newest > folded[slot] {
			lacked.slots |= 1 << slot
			lacked.after = min(lacked.after, folded[slot])
		}
	}
	return lacked
}

// spilled is the segments that some spills of one object name. While their
// tables stand still it stays the same, so a backlog is read only once.
type spilled struct {
	spills []lackedSpill
	hashes []uint64
}

func (s *Sweeper) readSpills(ctx context.Context, n *needs) error {
	maps.DeleteFunc(s.spilled, func(object string, _ *spilled) bool { return n.spills[object] == nil })
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(spillsAtOnce)
	for object, spills := range n.spills {
		if s.spilled[object] == nil {
			s.spilled[object] = &spilled{}
		}
		known := s.spilled[object]
		if !slices.Equal(known.spills, spills) {
			reads.Go(func() error { return known.read(ctx, lane.Log{Store: s.cfg.Store}, spills) })
		}
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for _, known := range s.spilled {
		n.add(known.hashes)
	}
	return nil
}

// read changes nothing if it fails.
func (known *spilled) read(ctx context.Context, log lane.Log, lacked []lackedSpill) error {
	spills := make([]lane.Spill, len(lacked))
	for i := range lacked {
		spills[i].Extent = lacked[i].Extent
	}
	log = log.ReadingJointly(spills)
	var hashes []uint64
	for _, spill := range lacked {
		entries, err := log.ReadSpill(ctx, lane.Spill{Extent: spill.Extent})
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.Position > spill.after && e.Filled()&spill.slots != 0 {
				hashes = append(hashes, hash(e.Block.Segment))
			}
		}
	}
	known.spills = lacked
	known.hashes = slices.Clone(distinct(hashes))
	return nil
}

// distinct sorts hashes in place, and returns each once.
func distinct(hashes []uint64) []uint64 {
	slices.Sort(hashes)
	return slices.Compact(hashes)
}
