package cluster

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func (c *Cluster) newKeysChain() *chain.Writer {
	return chain.NewWriter(chain.Config{
		Store:    c.store,
		Kind:     chain.Keys(c.identity.Epoch),
		Revision: func() uint64 { return uint64(c.Seen()) },
		Register: c.registerChain,
	})
}

// KeepKeysChain is KeepChain for the chain of this node's offset records and log objects.
func (c *Cluster) KeepKeysChain(ctx context.Context) {
	if c.Level() == level.Newest {
		c.keepChain(ctx, c.keysChain)
	}
}

// PutOffsetRecord is PutSegment for an offset record, none of whose commits is above a revision.
func (c *Cluster) PutOffsetRecord(ctx context.Context, store objstore.Store, newest catalog.Revision, data []byte) error {
	name := c.keysChain.OffsetRecordName(uint64(newest))
	err := c.keysChain.Put(ctx, name, func(ctx context.Context) error {
		return c.Leased(ctx, func(ctx context.Context) error {
			_, err := objstore.CreateAny(ctx, store, segment.CopyNames(name), data)
			return err
		})
	})
	return c.stopIfFenced(ctx, err)
}

// PutLogObject calls create, which must store a log object of keys with objstore.CreateAny, under some of the names.
// It returns nil only if any restore will find the log object, whatever the clocks do.
func (c *Cluster) PutLogObject(ctx context.Context, revision catalog.Revision, names []string, create func(context.Context) error) error {
	// The backup before an upgrade must leave nothing that the earlier release does not know.
	if c.Level() < level.Newest {
		return create(ctx)
	}
	return c.stopIfFenced(ctx, c.keysChain.PutLogObject(ctx, uint64(revision), names, create))
}

// SearchKeys finds every offset record of an era, or of a later one, that counted as stored before the call and is not swept.
func (c *Cluster) SearchKeys(ctx context.Context, store objstore.Store, era Era) (chain.Found, error) {
	var links, records []objstore.Object
	listings, listing := errgroup.WithContext(ctx)
	listings.Go(func() (err error) {
		links, err = c.ListFreshChains(listing, store, NoObjects)
		return err
	})
	listings.Go(func() (err error) {
		records, err = listFolder(listing, store, chain.OffsetRecordFolder)
		return err
	})
	if err := listings.Wait(); err != nil {
		return chain.Found{}, err
	}

	found, err := chain.Walk{Store: store, Kind: chain.Keys(era.Epoch()), From: uint64(era.begun()), Listed: slices.Concat(links, records)}.Search(ctx)
	found.Segments = append(found.Segments, records...)
	return found, err
}

// FenceKeys returns once no node of an epoch before own can count an offset record or a log object as stored that is
// not among the results, unless a log object that is there has overtaken it. It must follow BeginEpoch.
func FenceKeys(ctx context.Context, store objstore.Store, own uint16) (all chain.Found, _ error) {
	links, err := ListChains(ctx, store, NoObjects)
	if err != nil {
		return all, err
	}
	records, err := listFolder(ctx, store, chain.OffsetRecordFolder)
	if err != nil {
		return all, err
	}
	logObjects, err := listFolder(ctx, store, chain.LogObjectFolder)
	if err != nil {
		return all, err
	}

	all = chain.Found{Segments: records, LogObjects: logObjects}
	listed := slices.Concat(links, records, logObjects)
	for epoch := range own {
		found, err := chain.Walk{Store: store, Kind: chain.Keys(epoch), Listed: listed}.Fence(ctx)
		if err != nil {
			return all, err
		}
		all.Segments = append(all.Segments, found.Segments...)
		all.LogObjects = append(all.LogObjects, found.LogObjects...)
		all.Unreadable = append(all.Unreadable, found.Unreadable...)
	}
	return all, nil
}

// listFolder leaves out the fences.
func listFolder(ctx context.Context, store objstore.Store, folder string) (listed []objstore.Object, _ error) {
	for object, err := range store.List(ctx, folder) {
		if err != nil {
			return nil, err
		}
		if !chain.IsFence(object) {
			listed = append(listed, object)
		}
	}
	return listed, nil
}

// SweepKeys deletes some listed offset records, whose ceilings the catalog log has reached at a revision.
// It deletes the spent links and numbered stamps too, since those grow with the catalog log even if no sweep runs.
func (c *Cluster) SweepKeys(ctx context.Context, store objstore.Store, through catalog.Revision, records []string) error {
	links, err := listChains(ctx, store, NoObjects)
	if err != nil {
		return err
	}
	spent := slices.Concat(records, chain.SpentKeys(links, c.identity.Epoch, uint64(through)), c.spentNumbers(links))
	if len(spent) == 0 {
		return nil
	}
	// This needs what a first link does. A restore must begin after the listings, a catalog that
	// lacks the offset records' commits must be refused, and so must a listing that lacks the links that stay.
	if err := c.registerChain(ctx); err != nil {
		return err
	}
	return store.Delete(ctx, spent...)
}
