package gc

// Among many tables, a minute of every band is unfolded, since most tables rest. A pass that read all
// those entries would take a core. So it goes by an earlier cutoff, whose entries are in tables by now.
// It takes every later entry for unfolded, unread. See journal/resting-tables.md.

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// settledAfter is when even a resting table has a cutoff's entries.
const settledAfter = index.MaxRest + 15*time.Second

// A cutoff is a fence, and each band's newest position from after that was read.
// No later entry can name a segment below its horizon, so a pass that deletes only those need not read any.
type cutoff struct {
	cluster.Fence
	era   cluster.Era
	heads map[lane.Band]lane.Position // a band that has none is read to its end
}

// chooseCutoff returns the newest that has settled, or else the oldest. fence must have been read before the call.
func (s *Sweeper) chooseCutoff(ctx context.Context, fence cluster.Fence, topics *topic.Set) (cutoff, error) {
	if len(topics.All()) <= index.ManyTables {
		s.cutoffs = nil
		return cutoff{Fence: fence}, nil
	}
	now := cutoff{Fence: fence}
	now.era, _ = s.cfg.Cluster.CurrentEra()
	var err error
	if now.heads, err = s.readHeads(ctx, topics); err != nil {
		return cutoff{}, err
	}

	// In a catalog that has gone back, positions are given out again.
	s.cutoffs = slices.DeleteFunc(s.cutoffs, func(c cutoff) bool { return c.era != now.era || c.Generation >= now.Generation })
	s.cutoffs = append(s.cutoffs, now)
	for len(s.cutoffs) > 1 && s.cutoffs[1].Generation.After(settledAfter) <= now.Generation {
		s.cutoffs = s.cutoffs[1:]
	}
	return s.cutoffs[0], nil
}

func (s *Sweeper) readHeads(ctx context.Context, topics *topic.Set) (map[lane.Band]lane.Position, error) {
	var ranges []catalog.Range
	for _, band := range index.BandsInUse(topics) {
		ranges = append(ranges, band.NewestEntry()) // with the value, since a key has no checksum
	}
	view, err := s.cfg.Catalog.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return nil, err
	}
	heads := map[lane.Band]lane.Position{}
	for _, item := range slices.Concat(view.Ranges...) {
		if e, err := lane.DecodeBandItem(item); err == nil {
			heads[e.Band] = e.Position
		}
	}
	return heads, nil
}

// limit leaves out of a query what lies beyond c.
func (c cutoff) limit(q lane.Query) lane.Query {
	head, known := c.heads[q.Lane.Band()]
	if !known {
		return q
	}
	q.Until = head
	for slot, folded := range q.Folded {
		if folded >= head {
			q.Folded[slot] = lane.AllFolded // so that no later spill is read for it
		}
	}
	return q
}

// addBeyond keeps what the entries beyond a cutoff could need besides their own segments: late claims, and openings of terms.
// It comes before all else that is added.
func (n *nameSet) addBeyond(c cutoff) {
	for band, head := range c.heads {
		n.unfolded[c.Horizon] = true
		n.firstUnfolded[band] = head + 1
	}
}
