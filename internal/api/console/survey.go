package console

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A survey is where a topic's table and partitions end. It takes one entry of
// each lane, and leaves nothing behind: asking the read path would have it follow
// every lane of the topic.
type survey struct {
	root *index.Root
	ends index.Offsets // read after root, so never before the table's
	// lively is the first partition of the lane that has the newest events.
	lively int32
}

// surveyLife makes a look at a topic cost the catalog about 200 lanes a second,
// however large the topic is.
func surveyLife(t *topic.Topic) time.Duration {
	return time.Second + time.Duration(t.Partitions/lane.Slots)*4*time.Millisecond
}

func (c *Console) recentSurvey(ctx context.Context, t *topic.Topic) (*survey, error) {
	return c.surveys.get(ctx, t.ID, surveyLife(t), func(ctx context.Context) (*survey, error) { return c.survey(ctx, t) })
}

func (c *Console) survey(ctx context.Context, t *topic.Topic) (*survey, error) {
	roots, _, err := index.ReadRoots(ctx, c.cfg.Catalog, catalog.Latest, t.ID)
	if err != nil {
		return nil, err
	}
	s, shares := &survey{root: roots[0], ends: make(index.Offsets, t.Partitions)}, t.Shares()
	newest, err := c.readNewest(ctx, s.root, shares)
	if err != nil {
		return nil, err
	}
	var best liveliness
	for _, share := range shares {
		e := newest[share.Lane.Band()]
		if e == nil {
			continue
		}
		ends := e.Ends(share.Lane)
		var events record.Offset
		for partition, slot := range share.Partitions() {
			s.ends[partition] = ends[slot]
			events += ends[slot]
		}
		this := liveliness{e.TimeMs, s.root.Folded(share.Lane)}
		if e.Filled(share.Lane)&share.Slots() != 0 {
			this.written = e.Position
		}
		if events > 0 && cmp.Or(cmp.Compare(this.bandMs, best.bandMs), cmp.Compare(this.written, best.written)) > 0 {
			s.lively = share.FirstPartition
			best = this
		}
	}
	return s, nil
}

// liveliness is when a lane's band was last written, and the last position that is known to have events for the lane.
type liveliness struct {
	bandMs  int64
	written lane.Position
}

// readNewest returns the newest entry of each of a topic's bands that has one.
func (c *Console) readNewest(ctx context.Context, root *index.Root, shares []topic.Share) (map[lane.Band]*lane.BandEntry, error) {
	folded := map[lane.Band]lane.Position{}
	for _, share := range shares {
		folded[share.Lane.Band()] = max(folded[share.Lane.Band()], root.Folded(share.Lane), 1)
	}
	var ranges []catalog.Range
	for band, position := range folded {
		// etcd visits every key of a range to find its last, so the range starts late.
		keys := band.NewestEntry()
		keys.Start = band.Key(position)
		ranges = append(ranges, keys)
	}
	view, err := c.cfg.Catalog.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return nil, err
	}
	entries, err := lane.DecodeBandEntries(slices.Concat(view.Ranges...))
	newest := map[lane.Band]*lane.BandEntry{}
	for _, e := range entries {
		newest[e.Band] = e
	}
	return newest, err
}
