package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A complete copy of the bucket has the same bytes as the bucket, so only its address gives it away.
// The catalog therefore lists the addresses at which the bucket is known to be, and an address
// joins them in three ways only:
//
//   - It is the first, in a cluster that is new, just restored, or just upgraded.
//   - A running node has made a mark, and that has appeared at the address. See markrequest.go.
//   - An operator has moved the cluster there, which replaces all others. See move.go.
const (
	addressesKey = prefix + "addresses"
	// MoveKey is rewritten whenever some addresses may have ceased to be the bucket's. Every commit
	// compares its revision, so a node that was paused meanwhile verifies its bucket before it goes on.
	MoveKey = prefix + "takeover"

	// maxAddresses allows for a proxy beside each node. The oldest are forgotten.
	maxAddresses = 1024
	// maxAddressesShown is how many an error names.
	maxAddressesShown = 3
)

var addressesFormat = envelope.Format{Tag: "AD", Version: 1}

// ErrUnknownAddress means that the bucket may be a copy. It ends when a node runs on this
// very bucket under an address that is known, or when the cluster is moved here.
var ErrUnknownAddress = errors.New("this may be a copy of the cluster's bucket, and no running node confirms it; " +
	"to use it from now on, even if only its address is new, stop all nodes, finish any copy, " +
	"and run `tarn move` with this --s3-endpoint and --s3-bucket (see docs/operate/object-store.md)")

// decodeAddresses returns none for a damaged value, so that it confirms no bucket.
func decodeAddresses(item catalog.Item) (addresses []string) {
	if addressesFormat.Unmarshal(item.Value, &addresses) != nil {
		return nil
	}
	return addresses
}

// checkAddress returns ErrUnknownAddress unless the item of addressesKey is absent, or has one of the store's.
func (c *Cluster) checkAddress(item catalog.Item) error {
	known, own := decodeAddresses(item), c.store.Addresses()
	if item.Revision == 0 || slices.ContainsFunc(own, func(address string) bool { return slices.Contains(known, address) }) {
		return nil
	}
	return fmt.Errorf("the bucket is known at %q, and not at %q: %w", known[:min(len(known), maxAddressesShown)], own, ErrUnknownAddress)
}

// VerifyAddress returns ErrUnknownAddress unless the cluster is known to have its bucket where c looks for it.
func (c *Cluster) VerifyAddress(ctx context.Context) error {
	item, err := catalog.Get(ctx, c.Catalog(), addressesKey)
	if err != nil {
		return err
	}
	return c.checkAddress(item)
}

// listAddresses adds the store's to the known ones. Unless a running node has confirmed the bucket, it checks them first.
func (c *Cluster) listAddresses(ctx context.Context, confirmed bool) error {
	if err := c.listAddressesInCatalog(ctx, confirmed); err != nil {
		return err
	}
	return c.addAddressesToDeed(ctx)
}

func (c *Cluster) listAddressesInCatalog(ctx context.Context, confirmed bool) error {
	retry := backoff.Backoff{Min: 10 * time.Millisecond, Max: 500 * time.Millisecond}
	for {
		item, err := catalog.Get(ctx, c.Catalog(), addressesKey)
		if err != nil {
			return err
		}
		if err := c.checkAddress(item); err != nil && !confirmed {
			return err
		}
		known := decodeAddresses(item)
		unlisted := slices.DeleteFunc(slices.Clone(c.store.Addresses()), func(address string) bool { return slices.Contains(known, address) })
		if len(unlisted) == 0 {
			return nil
		}
		known = append(known, unlisted...)
		known = known[max(0, len(known)-maxAddresses):]
		_, err = c.Commit(ctx, NoObjects, catalog.Txn{
			If:   []catalog.Cond{catalog.Unchanged(addressesKey, item.Revision)},
			Then: []catalog.Op{catalog.Put(addressesKey, addressesFormat.Marshal(known))},
		})
		if !errors.Is(err, catalog.ErrConflict) {
			return err
		}
		if err := retry.Wait(ctx); err != nil {
			return err
		}
	}
}

// VerifyAfterMove is Verify, if the item of MoveKey is news. What was read together
// with that item says nothing of this node's bucket until it has passed.
func (c *Cluster) VerifyAfterMove(ctx context.Context, move catalog.Item) error {
	if int64(move.Revision) == c.verifiedMove.Load() {
		return nil
	}
	return c.stopIfFinal(c.Verify(ctx))
}
