package index

import (
	"context"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A Piece is one partition's offsets in one table file. If it has no Rows, the file
// may have no object.
type Piece struct {
	Object string
	Size   int64
	Footer objstore.Range
	Run
}

// SpareStarts is Starts from a copy, for when they are damaged: the root's own
// if it has one, and otherwise that in the store.
func (r *Reader) SpareStarts(ctx context.Context, root *Root) (Offsets, error) {
	if root.startsCopy != nil {
		return root.startsCopy, nil
	}
	return r.Starts(ctx, &Root{Starts: root.SpareStarts()})
}

// Starts returns each partition's log start offset. It reads the store only if
// root.Starts is set, and new to this Reader. A start can lie inside a file, and
// after DeleteRecords even beyond the table's End.
func (r *Reader) Starts(ctx context.Context, root *Root) (Offsets, error) {
	p, err := r.startsPage(ctx, root)
	if err != nil {
		return nil, err
	}
	return p.ends, nil
}

func (r *Reader) startsPage(ctx context.Context, root *Root) (*page, error) {
	if root.Starts == "" {
		return &page{}, nil
	}
	return r.cache.Get(ctx, cacheKey{object: root.Starts}, func() (*page, error) {
		data, err := r.store.Get(ctx, root.Starts, objstore.Whole)
		if err != nil {
			return nil, err
		}
		p, _, err := decodeStarts(data)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", root.Starts, err)
		}
		return p, nil
	})
}

// End returns the offset after the last that was folded of a partition, even
// if that has expired since.
func (r *Reader) End(ctx context.Context, root *Root, partition int32) (record.Offset, error) {
	s, ok := root.sectionOf(partition)
	if !ok {
		return 0, nil
	}
	head, err := r.section(ctx, root, s)
	if err != nil {
		return 0, err
	}
	return head.ends.At(partition - s.firstPartition), nil
}

// Locate returns the next n files that hold a partition from offset on. It
// returns none at or after the table's End. If offset has expired, the first
// begins after it.
func (r *Reader) Locate(ctx context.Context, root *Root, partition int32, offset record.Offset, n int) ([]Piece, error) {
	return r.find(ctx, root, partition, n, func(run Run) bool { return run.End > offset })
}

// LocateTime returns the first file that holds a partition's offsets at or
// after from, and in which the partition has a timestamp of at least
// timestampMs. If from lies inside the file, that event may be before it: then
// ask again from the Piece's End.
func (r *Reader) LocateTime(ctx context.Context, root *Root, partition int32, from record.Offset, timestampMs int64) (Piece, bool, error) {
	pieces, err := r.find(ctx, root, partition, 1, func(run Run) bool {
		return run.End > from && run.Rows() > 0 && run.MaxTimestamp >= timestampMs
	})
	if len(pieces) == 0 {
		return Piece{}, false, err
	}
	return pieces[0], true, nil
}

// LocateHole returns the first file that holds a partition's offsets at or after from, and has holes in it.
func (r *Reader) LocateHole(ctx context.Context, root *Root, partition int32, from record.Offset) (Piece, bool, error) {
	pieces, err := r.find(ctx, root, partition, 1, func(run Run) bool { return run.End > from && !run.Holes.IsZero() })
	if len(pieces) == 0 {
		return Piece{}, false, err
	}
	return pieces[0], true, nil
}

// MaxTimestamp returns the largest timestamp in the files that hold a
// partition's offsets at or after from, or false if they have no row of it.
func (r *Reader) MaxTimestamp(ctx context.Context, root *Root, partition int32, from record.Offset) (largest int64, found bool, err error) {
	s, _ := root.sectionOf(partition)
	straddles := func(n *Node) bool { run, _ := n.Run(partition); return run.First < from && from < run.End }
	for n, err := range r.Walk(ctx, root, s.band, straddles) {
		if err != nil {
			return 0, false, err
		}
		if run, ok := n.Run(partition); ok && run.End > from && run.Rows() > 0 && (!found || run.MaxTimestamp > largest) {
			largest, found = run.MaxTimestamp, true
		}
	}
	return largest, found, nil
}

// find returns the first n files whose run is wanted. want must also hold for
// any run that contains a wanted one.
func (r *Reader) find(ctx context.Context, root *Root, partition int32, n int, want func(Run) bool) (pieces []Piece, err error) {
	s, _ := root.sectionOf(partition)
	wanted := func(n *Node) bool { run, ok := n.Run(partition); return ok && want(run) }
	for file, err := range r.Walk(ctx, root, s.band, wanted) {
		if err != nil {
			return nil, err
		}
		if wanted(file) {
			run, _ := file.Run(partition)
			if pieces = append(pieces, Piece{file.Object, file.Size, file.Footer, run}); len(pieces) >= n {
				break
			}
		}
	}
	return pieces, nil
}
