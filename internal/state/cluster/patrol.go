package cluster

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// patrolKey has no value. The node that rewrites it calls Verify for all that are idle: if it finds
// a restore, it seals the catalog, which stops them. So an idle cluster's listings do not grow with its size.
const patrolKey = prefix + "patrol"

// verifyEvery bounds how long nodes go on with an old catalog that is still up after a restore
// into another, unless the node whose turn it is cannot list. They can only read meanwhile.
const verifyEvery = 10 * time.Second

// patrol runs until ctx ends.
func (c *Cluster) patrol(ctx context.Context) {
	var last catalog.Revision
	for pause := (backoff.Backoff{Min: verifyEvery, Max: verifyEvery}); pause.Wait(ctx) == nil; {
		var due bool
		due, last = c.takePatrol(ctx, last)

		// Without a limit, a catalog that is down would keep the next listing from being made.
		try, cancel := context.WithTimeout(ctx, verifyEvery)
		// A node that writes answers for its own way to the bucket, which may have come to lead to a copy.
		due = due || c.unlisted.Load() || c.lease.wasRenewedWithin(verifyEvery)
		if due && c.stopIfFinal(c.Verify(try)) == nil && c.unlisted.Load() {
			c.unlisted.Store(c.listAddresses(try, false) != nil)
		}
		cancel()
	}
}

// takePatrol reports whether no other node is known to have verified since patrolKey had the revision last.
func (c *Cluster) takePatrol(ctx context.Context, last catalog.Revision) (due bool, now catalog.Revision) {
	ctx, cancel := context.WithTimeout(ctx, slowAnswer)
	defer cancel()
	item, err := catalog.Get(ctx, c.Catalog(), patrolKey)
	switch {
	case err != nil:
		return true, last // and no seal would reach this node
	case item.Revision != last:
		return false, item.Revision
	}
	result, err := c.Commit(ctx, NoObjects, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(patrolKey, last)},
		Then: []catalog.Op{catalog.Put(patrolKey, nil)},

		Replaces: true,
	})
	return !errors.Is(err, catalog.ErrConflict), max(last, result.Revision)
}
