package cataloglog

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// pageEntries bounds what one read returns of one band.
	pageEntries = 64
	// A request asks for pagesAtOnce, which is 6 MiB at the peak, and maxParallelPages are under way at once.
	pagesAtOnce      = 16
	maxParallelPages = 4

	// afterKey makes of a key the first that follows it.
	afterKey = "\x00"
)

// Take reads a backup: all recorded keys, but of entries only those that a restore
// can use. If a value fails its check, the error
// wraps envelope.ErrCorrupt.
//
// The backup's Revision is the last that wrote one of its keys. Unlike the catalog's
// own, that stands still once a catalog takes no more of the cluster's writes.
func Take(ctx context.Context, cat catalog.Reader) (*LogObject, error) {
	obj, _, err := takeBackup(ctx, cat, false, nil)
	return obj, err
}

// TakeRemains is Take for a catalog that may have been rolled back. A node can have written to it before
// it noticed, at a revision beyond that of log objects which know more. So the backup counts as no newer than
// the catalog's stamp. That is newer than every log object whose changes the catalog has, and than no other.
func TakeRemains(ctx context.Context, cat catalog.Reader) (*LogObject, error) {
	obj, err := Take(ctx, cat)
	if err != nil {
		return obj, err
	}
	reached, err := cluster.Reached(ctx, cat, obj.Level)
	if err != nil {
		return nil, err
	}
	obj.takeBackTo(reached)
	obj.Revision = min(obj.Revision, reached)
	for i := range obj.Items {
		obj.Items[i].Revision = min(obj.Items[i].Revision, reached)
	}
	return obj, nil
}

// takeBackup also returns the revision that it read at. It leaves out the values that are stored already.
func takeBackup(ctx context.Context, cat catalog.Reader, lean bool, stored storedValues) (*LogObject, catalog.Revision, error) {
	view, err := stored.readRest(ctx, cat, append(slices.Clone(logObjectRanges), groupstore.LogKeys))
	if err != nil {
		return nil, 0, err
	}
	obj := &LogObject{Items: slices.Concat(view.Ranges...), TakenMs: nowMs(), lean: lean}
	var damaged []error
	for _, item := range obj.Items {
		if !stored.has(item) {
			damaged = append(damaged, check(item))
		}
	}
	if err := errors.Join(damaged...); err != nil {
		return nil, 0, err
	}
	identity := obj.In(catalog.Key(cluster.IdentityKey))
	if len(identity) == 0 {
		return nil, 0, errors.New("this catalog holds no cluster")
	}
	if obj.Cluster, obj.Level, err = decodeIdentity(identity[0]); err != nil {
		return nil, 0, err
	}
	if obj.Level < firstWithDrains {
		obj.Items = slices.DeleteFunc(obj.Items, func(item catalog.Item) bool { return isDrain(item.Key) })
	}
	if err := obj.addEntries(ctx, cat, view.Revision); err != nil {
		return nil, 0, err
	}
	for _, item := range obj.Items {
		obj.Revision = max(obj.Revision, item.Revision)
	}
	return obj, view.Revision, nil
}

func decodeIdentity(item catalog.Item) (cluster.Identity, level.Level, error) {
	id, err := cluster.DecodeIdentity(item)
	if err != nil {
		return id, 0, err
	}
	l, err := cluster.DecodeLevel(item)
	return id, l, err
}

func nowMs() int64 { return max(0, time.Now().UnixMilli()) }

// readPages visits every item of ranges, each range's in order.
func readPages(ctx context.Context, cat catalog.Reader, at catalog.Revision, ranges []catalog.Range, visit func(catalog.Item) error) error {
	for len(ranges) > 0 {
		pages := slices.Clone(ranges[:min(len(ranges), maxParallelPages*pagesAtOnce)])
		ranges = ranges[len(pages):]
		for i := range pages {
			pages[i].Limit = pageEntries
		}
		read, err := readTogether(ctx, cat, at, pages)
		if err != nil {
			return err
		}
		for i, items := range read {
			for _, item := range items {
				if err := visit(item); err != nil {
					return err
				}
			}
			if len(items) == pageEntries {
				ranges = append(ranges, catalog.Range{Start: items[len(items)-1].Key + afterKey, End: pages[i].End})
			}
		}
	}
	return nil
}

// readTogether overlaps the requests that Read would send one after the other.
func readTogether(ctx context.Context, cat catalog.Reader, at catalog.Revision, ranges []catalog.Range) ([][]catalog.Item, error) {
	read := make([][]catalog.Item, len(ranges))
	requests, ctx := errgroup.WithContext(ctx)
	for first := 0; first < len(ranges); first += pagesAtOnce {
		requests.Go(func() error {
			view, err := cat.Read(ctx, at, ranges[first:min(first+pagesAtOnce, len(ranges))]...)
			copy(read[first:], view.Ranges)
			return err
		})
	}
	return read, requests.Wait()
}
