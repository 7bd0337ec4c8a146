package backup

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Every transaction waits for an Image, and may change a group. So an Image must
// stay quick when a thousand groups have changed. See journal/transactions.md.

const (
	// maxDraftReads bounds the requests of one read.
	maxDraftReads = 8
	// likelyChunks is more than most groups write from one Image to the next but one.
	likelyChunks = 3
)

// readMany reads any number of ranges at the Image's revision, side by side.
func (d *draft) readMany(ctx context.Context, ranges []catalog.Range) ([][]catalog.Item, error) {
	found := make([][]catalog.Item, len(ranges))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxDraftReads)
	for first := 0; first < len(ranges); first += catalog.MaxOps {
		reads.Go(func() error {
			view, err := d.catalog.Read(ctx, d.image.Revision, ranges[first:min(first+catalog.MaxOps, len(ranges))]...)
			copy(found[first:], view.Ranges)
			return err
		})
	}
	return found, reads.Wait()
}

// listChunks returns, without values, at least the new chunks of the groups whose heads have changed.
func (d *draft) listChunks(ctx context.Context) ([]catalog.Item, error) {
	var ends, rests []catalog.Range
	for _, item := range d.image.Items {
		if log, isHead := groupstore.LogOf(item.Key); isHead && item.Revision > d.image.Since {
			rest, end := groupstore.SplitLog(log, item.Value, likelyChunks)
			rests = append(rests, rest)
			ends = append(ends, end)
		}
	}
	logs, err := d.readMany(ctx, keysOnly(ends))
	if err != nil {
		return nil, err
	}

	// Chunks are written in order, so an old one has no new one before it.
	var longer []int
	var ranges []catalog.Range
	for i, end := range logs {
		if rests[i].Start < rests[i].End && (len(end) == 0 || end[0].Revision > d.image.Since) {
			longer = append(longer, i)
			ranges = append(ranges, rests[i])
		}
	}
	beginnings, err := d.readMany(ctx, keysOnly(ranges))
	for j, i := range longer {
		logs[i] = append(beginnings[j], logs[i]...)
	}
	return slices.Concat(logs...), err
}
