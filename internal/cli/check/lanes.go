package check

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A joint is where a topic's share of a lane meets its table, at one revision.
type joint struct {
	topic.Tenant
	root   *index.Root
	newest *lane.Entry   // zero in a lane that has none
	tail   []*lane.Entry // with records that the table lacks
}

// lanes audits those of some topics, a band at a time.
func (p *pass) lanes(ctx context.Context, topics *topic.Set) error {
	err := each(index.BandsInUse(topics), func(band index.Band) error {
		return p.judge(subject{name: fmt.Sprint("band ", band)}, p.band(ctx, topics, band))
	})
	if err != nil {
		return err
	}
	if err := p.holdAgainstListing(ctx, segment.Folder, lane.Folder); err != nil || p.Depth == Names {
		return err
	}
	return p.trailers(ctx)
}

func (p *pass) band(ctx context.Context, known *topic.Set, band index.Band) error {
	tenants, at, err := p.readTenants(ctx, known, band)
	if err != nil || len(tenants) == 0 {
		return err
	}
	// Joints first, because the catalog keeps a revision for seconds only.
	together, togetherErr := p.readJoints(ctx, at, tenants)
	if inspect.Unreachable(togetherErr) {
		return togetherErr
	}
	log, logErr := p.readBand(ctx, band)

	var ids []lane.ID
	for _, tenant := range tenants {
		ids = append(ids, tenant.Lane)
	}
	return each(slices.Compact(ids), func(id lane.ID) error {
		s := subject{name: fmt.Sprint("lane ", id)}
		joints, err := confirmed(ctx, func(ctx context.Context) ([]joint, error) {
			if togetherErr == nil {
				return slices.DeleteFunc(slices.Clone(together), func(j joint) bool { return j.Lane != id }), nil
			}
			// The damage may be another lane's.
			return p.readJoints(ctx, at, slices.DeleteFunc(slices.Clone(tenants), func(t topic.Tenant) bool { return t.Lane != id }))
		})
		if err := p.judge(s, err); err != nil {
			return err
		}
		err = logErr
		if err == nil {
			err = p.history(ctx, s, id, log)
		}
		if err := p.judge(s, err); err != nil {
			return err
		}
		return each(joints, func(j joint) error { return p.judge(subjectOf(j.Topic), p.joint(ctx, j)) })
	})
}

// readTenants reads again the known topics of a band, and returns their shares of it in the order of the lanes.
func (p *pass) readTenants(ctx context.Context, known *topic.Set, band index.Band) (tenants []topic.Tenant, _ catalog.Revision, _ error) {
	var keys []catalog.Range
	for _, id := range band.Lanes() {
		for _, tenant := range known.Tenants(id) {
			keys = append(keys, topic.Key(tenant.Topic.Name))
		}
	}
	slices.SortFunc(keys, func(a, b catalog.Range) int { return strings.Compare(a.Start, b.Start) })
	view, err := p.Catalog.Read(ctx, catalog.Latest, slices.Compact(keys)...)
	if err != nil {
		return nil, 0, err
	}
	topics, err := topic.NewSet(slices.Concat(view.Ranges...))
	if err != nil {
		return nil, 0, err
	}
	for _, id := range band.Lanes() {
		tenants = append(tenants, topics.Tenants(id)...)
	}
	return tenants, view.Revision, nil
}

func (p *pass) readBand(ctx context.Context, band index.Band) (*lane.BandLog, error) {
	read, err := p.log.ReadBand(ctx, band)
	if err == nil {
		p.count(Report{Entries: int64(len(read.Entries))})
	}
	return read, err
}

// history checks that a lane's entries are dense, and that a broker could
// rebuild its producers' state.
func (p *pass) history(ctx context.Context, s subject, id lane.ID, band *lane.BandLog) error {
	if err := band.Damaged[id.InBand()]; err != nil {
		return err
	}
	checkpoint, entries := band.Lane(id)
	for _, object := range checkpoint.Objects() {
		p.claim(s, object, inspect.Claim{})
	}
	return inspect.Confirm(ctx, func(ctx context.Context) error { return inspect.History(ctx, p.log, id, checkpoint, entries) })
}

// readJoints takes tenants of one band.
func (p *pass) readJoints(ctx context.Context, at catalog.Revision, tenants []topic.Tenant) ([]joint, error) {
	ranges := []catalog.Range{tenants[0].Lane.Band().NewestEntry()}
	for _, tenant := range tenants {
		ranges = append(ranges, catalog.Key(index.RootKey(tenant.Topic.ID)))
	}
	view, err := p.Catalog.Read(ctx, at, ranges...)
	if err != nil {
		return nil, err
	}
	newest, err := lane.DecodeBandEntries(view.Ranges[0])
	if err != nil {
		return nil, err
	}
	joints, queries := make([]joint, len(tenants)), make([]lane.Query, len(tenants))
	for i, tenant := range tenants {
		root, err := index.DecodeRoot(view.First(1 + i))
		if err != nil {
			return nil, err
		}
		id := tenant.Lane
		joints[i] = joint{Tenant: tenant, root: root, newest: append(id.In(newest), new(lane.Entry))[0]}
		queries[i] = lane.Query{Lane: id, Folded: lane.FoldedTo(tenant.Slots(), root.Folded(id))}
	}
	tails, err := p.log.Tails(ctx, at, queries...)
	if err != nil {
		return nil, err
	}
	for i := range joints {
		joints[i].tail = tails[i].Entries
	}
	return joints, nil
}

// joint checks that each partition goes on in the lane exactly where its table
// ends, and from there without a gap to the lane's newest entry.
func (p *pass) joint(ctx context.Context, j joint) error {
	s := subjectOf(j.Topic)
	if folded := j.root.Folded(j.Lane); folded > j.newest.Position {
		return fmt.Errorf("catalog key %s has lane %d up to entry %d, but that ends with entry %d",
			index.RootKey(j.Topic.ID), j.Lane, folded, j.newest.Position)
	}
	for _, e := range j.tail {
		if !e.IsHole() {
			p.claim(s, e.Block.Segment, inspect.Claim{Size: e.Block.Offset + e.Block.Length})
		}
	}
	ends := map[int32]record.Offset{}
	for partition, slot := range j.Partitions() {
		folded, err := confirmed(ctx, func(ctx context.Context) (record.Offset, error) { return p.index.End(ctx, j.root, partition) })
		if err != nil {
			return err
		}
		next := folded
		var holes hole.Counts
		for _, e := range j.tail {
			if run := e.Runs[slot]; run.First != next {
				return fmt.Errorf("partition %d ends at offset %d before entry %d of lane %d, which goes on with %d", partition, next, e.Position, j.Lane, run.First)
			}
			next = e.Runs[slot].End
			holes = holes.Plus(e.Holes(slot))
		}
		if end := j.newest.Runs[slot].End; next != end {
			return fmt.Errorf("partition %d is stored up to offset %d, but entry %d of lane %d ends it at %d", partition, next, j.newest.Position, j.Lane, end)
		}
		ends[partition] = next
		p.count(Report{TailEvents: int64(next-folded) - holes.Total(), Holes: holes})
	}
	if p.Depth == Names {
		return nil
	}
	starts, err := confirmed(ctx, func(ctx context.Context) (index.Offsets, error) { return p.index.Starts(ctx, j.root) })
	if err != nil {
		return err
	}
	pieces, err := readAll(p, s, j.tail, func(e *lane.Entry) ([]piece, error) { return p.readBlock(ctx, j.Share, e, starts) })
	if err != nil || p.Depth == Files {
		return err
	}
	if err := p.compare(ctx, j.Topic, pieces, readUncommitted); err != nil {
		return err
	}
	return p.compareEnds(ctx, j.Topic, ends)
}
