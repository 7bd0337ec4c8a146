package claims

// At the peak, tens of thousands of segments could still be committed, and nearly all have been. The links
// of their chains say how far their claims reach, so a roll-forward reads only those of the last seconds.
// See journal/rolling-forward-by-summaries.md.

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// PutSegment is cluster.Cluster.PutSegment that also has the segment's claims summarized.
func PutSegment(ctx context.Context, c *cluster.Cluster, store objstore.Store, name string, data []byte, checksum uint32) (uint8, error) {
	stored, err := c.PutSegment(ctx, store, name, data, checksum)
	if err != nil {
		return stored, err
	}
	// It goes by the bytes that were stored, and their checksums. Without a summary the trailer is read.
	if reach, err := reachOf(data); err == nil {
		c.SummarizeSegment(name, reach)
	}
	return stored, nil
}

func reachOf(data []byte) (reach chain.Reach, _ error) {
	encoded, err := segment.DecodeTrailer(data)
	if err != nil {
		return chain.Reach{}, err
	}
	for _, claim := range encoded {
		c, err := lane.DecodeBandHeader(claim)
		if err != nil {
			return chain.Reach{}, err
		}
		reach.Add(c.Era, uint32(c.Band), uint64(c.Position))
	}
	return reach, nil
}

// reach is that of all claims which a is not before.
func (a Anchor) reach() chain.Reach {
	reach := chain.Reach{Era: uint64(a.Era)}
	for band, head := range a.Heads {
		reach.Add(uint64(a.Era), uint32(band), uint64(head.Position))
	}
	return reach
}

// splitNewest sets apart as many segments as are read at once, each with all its copies.
func splitNewest(listed []objstore.Object) (newest, older []objstore.Object) {
	copies := copiesIn(listed)
	// The last element of a name begins with its generation.
	names := slices.SortedFunc(maps.Keys(copies), func(a, b string) int { return cmp.Compare(path.Base(b), path.Base(a)) })
	for i, name := range names {
		if i < maxParallelReads {
			newest = append(newest, copies[name]...)
		} else {
			older = append(older, copies[name]...)
		}
	}
	return newest, older
}

// readUnlessWithin has the effect of readTrailers on every Sequel, given a test for the segments that have no wanted claim.
func (r *reading) readUnlessWithin(ctx context.Context, listed []objstore.Object, isWithin func(segment string) bool) error {
	var needed []objstore.Object
	spared := copiesIn(listed)
	for name, copies := range spared {
		if !isWithin(name) {
			needed = append(needed, copies...)
			delete(spared, name)
		}
	}
	if err := r.readTrailers(ctx, needed, cluster.NoObjects); err != nil {
		return err
	}

	// A late claim's blocks may be in one of the rest, and must be seen to be there.
	needed = nil
	for _, claims := range r.claims {
		for _, c := range claims {
			needed = append(needed, spared[c.Segment]...)
		}
	}
	return r.readTrailers(ctx, needed, cluster.NoObjects)
}
