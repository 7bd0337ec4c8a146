package latest

// Reading files in batches, each under a reservation.

import (
	"context"
	"iter"
	"slices"
)

const (
	// A batch is in memory at once. A row counts for rowBytes at least, because of its sighting.
	maxBatchBytes = 32 << 20
	rowBytes      = 48
	maxBatchFiles = 64
)

// A batch is some pieces, which may be fetched until the next one is asked for.
type batch struct {
	pieces []*piece
	isLast bool
}

func sizeOf(pieces ...*piece) (bytes int64) {
	for _, p := range pieces {
		bytes += max(p.bytes, p.rows*rowBytes)
	}
	return bytes
}

func (s *source) size() int64 { return max(s.Size, s.Rows()*rowBytes) }

// batchesOf yields some files, in order.
func (v *view) batchesOf(ctx context.Context, from *budget, files []source, start starter) iter.Seq2[batch, error] {
	return func(yield func(batch, error) bool) {
		for proceed := true; proceed && len(files) > 0; {
			n, size := 1, files[0].size()
			for n < min(len(files), maxBatchFiles) && size+files[n].size() <= v.batchBytes {
				size += files[n].size()
				n++
			}
			// The copy gets the files' bytes, which go with it.
			some := slices.Clone(files[:n])
			files = files[n:]

			var err error
			if size <= v.batchBytes {
				err = from.with(ctx, costFactor*size, func() error {
					pieces, err := v.cut(ctx, some, start, true)
					proceed = err == nil && yield(batch{pieces, len(files) == 0}, nil)
					return err
				})
			} else {
				proceed, err = v.yieldLargeFile(ctx, from, some[0], start, func(b batch) bool {
					b.isLast = b.isLast && len(files) == 0
					return yield(b, nil)
				})
			}
			if err != nil {
				yield(batch{}, err)
				return
			}
		}
	}
}

func (v *view) yieldLargeFile(ctx context.Context, from *budget, file source, start starter, yield func(batch) bool) (proceed bool, _ error) {
	var pieces []*piece
	err := from.with(ctx, costFactor*file.Footer.Length, func() (err error) {
		pieces, err = v.cut(ctx, []source{file}, start, false)
		return err
	})
	if err != nil {
		return false, err
	}
	for b, err := range v.inBatches(ctx, from, pieces) {
		if err != nil || !yield(b) {
			return false, err
		}
	}
	return true, nil
}

// inBatches yields pieces that have not been fetched, and drops their data afterwards.
func (v *view) inBatches(ctx context.Context, from *budget, pieces []*piece) iter.Seq2[batch, error] {
	return func(yield func(batch, error) bool) {
		for proceed := true; proceed && len(pieces) > 0; {
			n, size := 1, sizeOf(pieces[0])
			for n < len(pieces) && size+sizeOf(pieces[n]) <= v.batchBytes {
				size += sizeOf(pieces[n])
				n++
			}
			some := pieces[:n:n]
			pieces = pieces[n:]
			err := from.with(ctx, costFactor*size, func() error {
				proceed = yield(batch{some, len(pieces) == 0}, nil)
				for _, p := range some {
					p.data = nil
				}
				return nil
			})
			if err != nil {
				yield(batch{}, err)
				return
			}
		}
	}
}
