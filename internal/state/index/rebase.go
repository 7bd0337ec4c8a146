package index

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/topic"
)

// Rebase makes next, which was built on base, fit to replace current instead. That
// works if only the starts have changed in between, and otherwise fails with ErrStale.
// Each partition gets the higher of its two starts, which seldom takes an upload.
func (r *Reader) Rebase(ctx context.Context, id topic.ID, base, next, current *Root, newName func() string) (*Root, error) {
	expected := *base
	expected.Starts, expected.startsCopy = current.Starts, current.startsCopy
	if !bytes.Equal(expected.Encode(), current.Encode()) {
		return nil, ErrStale
	}
	ours, err := r.Starts(ctx, next)
	if err != nil {
		return nil, err
	}
	theirs, err := r.Starts(ctx, current)
	if err != nil {
		return nil, err
	}
	starts := slices.Clone(theirs)
	for partition, start := range ours {
		if start > starts.At(int32(partition)) {
			starts = starts.Raised(int32(partition), start)
		}
	}

	rebased := *next
	if next.startsCopy != nil || current.startsCopy != nil {
		rebased.startsCopy = starts
	}
	if slices.Equal(starts, theirs) {
		rebased.Starts = current.Starts
		return &rebased, nil
	}
	rebased.Starts = objectName(id, newName(), "starts")
	holesBefore := r.holesBefore(ctx, current, starts)
	r.cache.Put(cacheKey{object: rebased.Starts}, &page{ends: starts, holesBefore: holesBefore})
	data := encodeStarts(starts, holesBefore, nil) // the object of either root has the shares
	group, ctx := errgroup.WithContext(ctx)
	for _, object := range []string{rebased.Starts, rebased.SpareStarts()} {
		group.Go(func() error { return r.store.Put(ctx, object, data) })
	}
	return &rebased, group.Wait()
}
