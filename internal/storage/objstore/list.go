package objstore

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
)

// ListFrom is Store.List for the names after start. S3 then need not walk past
// those before it, nor past what their deletion has left behind.
func ListFrom(ctx context.Context, s Store, prefix, start string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		// The start travels in the context, so it passes through every Store that wraps another. A Store may ignore it.
		for object, err := range s.List(context.WithValue(ctx, listStartKey{}, start), prefix) {
			if err == nil && object.Name <= start {
				continue
			}
			if !yield(object, err) {
				return
			}
		}
	}
}

type listStartKey struct{}

// ListStart returns, for a Store, the name after which its listing may begin, or nil.
func ListStart(ctx context.Context) *string {
	start, _ := ctx.Value(listStartKey{}).(string)
	if start == "" {
		return nil
	}
	return &start
}

const (
	maxParallelListings = 128
	// listedAhead is how far listings may run ahead of their reader.
	listedAhead = 4096
)

// SideBySide yields, in no order, what list gives for each of some prefixes.
func SideBySide(ctx context.Context, prefixes []string, list func(context.Context, string) iter.Seq2[Object, error]) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		found := make(chan Object, listedAhead)
		var failure error
		go func() {
			listings, ctx := errgroup.WithContext(ctx)
			listings.SetLimit(maxParallelListings)
			for _, prefix := range prefixes {
				listings.Go(func() error { return sendAll(ctx, list(ctx, prefix), found) })
			}
			failure = listings.Wait()
			close(found)
		}()
		// A reader that has had enough still waits here for the listings to end.
		wanted := true
		for object := range found {
			if wanted && !yield(object, nil) {
				wanted = false
				cancel()
			}
		}
		if wanted && failure != nil {
			yield(Object{}, failure)
		}
	}
}

func sendAll(ctx context.Context, listing iter.Seq2[Object, error], to chan<- Object) error {
	for object, err := range listing {
		if err != nil {
			return err
		}
		select {
		case to <- object:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
