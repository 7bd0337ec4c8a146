package ingest

import (
	"context"
	"hash/crc32"
	"path"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A Bucket stores segments so that any restore will find them.
type Bucket struct {
	Cluster *cluster.Cluster
	Store   objstore.Store
}

func (b Bucket) newName() string { return b.Cluster.NewSegmentName(false) }

// put stores a segment, and returns which of its copies has it.
func (b Bucket) put(ctx context.Context, name string, data []byte, checksum uint32, eager bool) (uint8, error) {
	ctx = objstore.Foreground(ctx)
	if eager {
		ctx = objstore.Urgent(ctx)
	}
	return claims.PutSegment(ctx, b.Cluster, b.Store, name, data, checksum)
}

// PutClaims stores a segment that holds only claims, for a sequencer, and returns its name.
func (b Bucket) PutClaims(ctx context.Context, encoded [][]byte) (string, error) {
	name := b.Cluster.NewSegmentName(true)
	data := segment.AppendTrailer(nil, encoded)
	stored, err := b.put(ctx, name, data, crc32.Checksum(data, castagnoli), true)
	return segment.CopyName(name, stored), err
}

// EmptySegment makes one without events, with which a broker can learn whether it may
// write segments. Nothing names it, so it is swept like that of a commit which failed.
func (b Bucket) EmptySegment() (name string, data []byte) {
	// It fills many packets, since a path may lose the large ones alone.
	const probeBytes = 16 << 10
	for len(data) < probeBytes {
		data = segment.Append(data, &segment.Block{Ends: make([]int, lane.Slots)}, segment.Plain)
	}
	// It is no part of the chain, where its number would leave a gap if it failed.
	// It is in a key range all the same, since log buckets take only those.
	return objstore.Spread(segment.Folder, path.Base(segment.Name(b.Cluster.NewName()))), segment.AppendTrailer(data, nil)
}
