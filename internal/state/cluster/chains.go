package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// The lease rests on the store's clock if the node's own has stood still. Segments, offset records and log objects of keys
// have a second guard that needs neither: see package chain.

const (
	// renewChainEvery is far less than the half of a chain's life that is left when it falls due.
	renewChainEvery = time.Minute
	renewTimeout    = 30 * time.Second
	minRenewRetry   = 250 * time.Millisecond

	// surelyLeased leaves a second for the steps of the store's clock, and half of one for the PUT.
	surelyLeased = leaseTime - 1500*time.Millisecond
)

func (c *Cluster) newChain() *chain.Writer {
	return chain.NewWriter(chain.Config{
		Store:       c.store,
		Generations: func() (current, horizon uint32) { return c.generation.Load(), c.horizon.Load() },
		Register:    c.registerChain,
	})
}

// NewSegmentName returns the name of copy 0 of a segment for PutSegment. late says that it has only late claims.
// Its generation may be a few before the current one.
func (c *Cluster) NewSegmentName(late bool) string { return c.chain.Name(late) }

// PrepareSegment does beforehand what would have PutSegment wait for the main bucket, if there are log buckets. After an
// idle time that takes ten times as long as the PUT, and a writer that held claims meanwhile would hold up all others.
func (c *Cluster) PrepareSegment(ctx context.Context, name string) {
	if c.store.Log() == nil {
		return
	}
	// PutSegment repeats whatever fails here, and reports it.
	var check sync.WaitGroup
	defer check.Wait()
	if !c.lease.wasRenewedWithin(surelyLeased) {
		check.Go(func() { _ = c.lease.checkNow(ctx) })
	}
	_ = c.chain.Cover(ctx, name)
}

// PutSegment stores a segment under any of its copies' names, and returns which has it. It returns nil
// only if any restore will find it, whatever the clocks do. After an error it may be stored all the same.
func (c *Cluster) PutSegment(ctx context.Context, store objstore.Store, name string, data []byte, checksum uint32) (uint8, error) {
	var stored int
	err := c.chain.Put(ctx, name, func(ctx context.Context) error {
		return c.Leased(ctx, func(ctx context.Context) (err error) {
			began := time.Now()
			stored, err = objstore.CreateAny(objstore.Expecting(ctx, checksum), store, segment.CopyNames(name), data)
			if err == nil {
				c.storeDelay.add(time.Since(began))
			}
			return err
		})
	})
	return uint8(stored), c.stopIfFenced(ctx, err)
}

// SummarizeSegment spares a later roll-forward the trailer of a segment that PutSegment has stored.
func (c *Cluster) SummarizeSegment(name string, reach chain.Reach) { c.chain.Summarize(name, reach) }

// stopIfFenced passes on the error of a chain's PUT.
func (c *Cluster) stopIfFenced(ctx context.Context, err error) error {
	if errors.Is(err, chain.ErrFenced) {
		// The end marks are the proof that stops the node.
		return cmp.Or(c.lease.checkNow(ctx), err)
	}
	return err
}

// registerChain follows the PUT of a chain's first link, which nobody can guess.
func (c *Cluster) registerChain(ctx context.Context) error {
	// Any restore will list the link.
	if err := c.lease.checkNow(ctx); err != nil {
		return err
	}
	// Only a node that has held the catalog against the bucket may stamp.
	if !c.introduced.Load() {
		return nil
	}
	// A catalog from before the link is refused, and so is a listing from before it. See ListFreshChains.
	stamp, err := c.stamp(ctx)
	if err != nil {
		return err
	}
	return c.NumberStamp(ctx, stamp-1)
}

// KeepChain keeps a chain registered for this node's segments, until ctx ends.
// It makes Run return objstore.ErrUnconditional if the store could not fence them.
func (c *Cluster) KeepChain(ctx context.Context) {
	var ahead sync.WaitGroup
	defer ahead.Wait()
	if c.store.Log() != nil {
		ahead.Go(func() { c.chain.LinkAhead(ctx) })
	}
	c.keepChain(ctx, c.chain)
}

func (c *Cluster) keepChain(ctx context.Context, w *chain.Writer) {
	for c.ReadOnly() {
		if backoff.Sleep(ctx, acceptPoll) != nil {
			return
		}
	}
	retry := backoff.Backoff{Min: minRenewRetry, Max: renewChainEvery}
	for checked := false; ctx.Err() == nil; {
		try, cancel := context.WithTimeout(ctx, renewTimeout)
		err := w.Renew(try)
		if err == nil && !checked {
			err = objstore.CheckCreate(try, c.store)
			checked = err == nil
		}
		cancel()

		switch {
		case errors.Is(err, objstore.ErrUnconditional):
			c.stop(err)
			return
		case err != nil:
			_ = retry.Wait(ctx) // a segment that finds no chain registers one, and reports the error
		default:
			_ = backoff.Sleep(ctx, renewChainEvery)
		}
	}
}

// ListFreshChains is ListChains for a roll-forward. It fails if the listing may lack a chain that has a segment which counts.
//
// Each chain's first link is older than some numbered stamp. So a listing that has the newest is late enough to have them all.
func (c *Cluster) ListFreshChains(ctx context.Context, store objstore.Store, from Generation) (listed []objstore.Object, _ error) {
	own, _, err := c.readNumbered(ctx, c.catalog, store)
	if err != nil {
		return nil, err
	}
	// As a rule the catalog's own is the newest, which one round trip shows.
	var later numbered
	requests, requesting := errgroup.WithContext(ctx)
	requests.Go(func() (err error) {
		later, err = c.fetchNumbered(requesting, store, own.Number+1)
		return err
	})
	requests.Go(func() (err error) {
		listed, err = ListChains(requesting, store, from)
		return err
	})
	if err := requests.Wait(); err != nil || len(later.copies) == 0 && c.highestNumber(listed) >= own.Number {
		return listed, err
	}

	number, reached, err := c.readPlace(ctx, store)
	if err != nil {
		return nil, err
	}
	newest, err := c.followNumbers(ctx, store, number, reached)
	if err != nil {
		return nil, err
	}
	listed, err = ListChains(ctx, store, from)
	if err == nil && !newest.isIn(listed) {
		err = fmt.Errorf("the store has %s, but does not list it yet", newest.copies[0])
	}
	return listed, err
}

// ListChains returns the objects of chain.Folder that matter to segments from a generation on.
// It lists them twice and returns both listings, since one may be short.
func ListChains(ctx context.Context, store objstore.Store, from Generation) ([]objstore.Object, error) {
	var listed [2][]objstore.Object
	listings, ctx := errgroup.WithContext(ctx)
	for i := range listed {
		listings.Go(func() (err error) {
			listed[i], err = listChains(ctx, store, from)
			return err
		})
	}
	err := listings.Wait()
	return slices.Concat(listed[:]...), err
}

func listChains(ctx context.Context, store objstore.Store, from Generation) (listed []objstore.Object, _ error) {
	for object, err := range objstore.ListAfter(ctx, store, chain.Folder, chain.NameBefore(uint32(from))) {
		if err != nil {
			return nil, err
		}
		listed = append(listed, object)
	}
	return listed, nil
}

// SpentLinks returns the links and numbered stamps that nothing needs, given the horizon. Verify must pass before they are deleted.
func (c *Cluster) SpentLinks(ctx context.Context, store objstore.Store, horizon Generation) ([]string, error) {
	listed, err := listChains(ctx, store, 0)
	if err != nil {
		return nil, err
	}
	spent := chain.Spent(listed, uint32(horizon))
	// A stale listing may have only these, so a roll-forward must refuse one from before the links that stay.
	if len(spent) > 0 {
		if err := c.registerChain(ctx); err != nil {
			return nil, err
		}
	}
	return append(spent, c.spentNumbers(listed)...), nil
}
