package cluster

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A Claim is the newest that a bucket's marks say of its catalog.
type Claim struct {
	Identity
	Revision catalog.Revision
}

// ReadClaim returns the bucket's newest mark.
func ReadClaim(ctx context.Context, store objstore.Store) (Claim, error) {
	marks, err := readMarks(ctx, store)
	if err != nil {
		return Claim{}, err
	}
	if len(marks) == 0 {
		return Claim{}, errors.New("this bucket has never held a cluster")
	}
	m := marks[len(marks)-1]
	return Claim{Identity{ID: m.cluster, Epoch: m.epoch, Bound: true, Restore: m.restore}, m.revision}, nil
}

// Visit is Join for a tool. It never founds a cluster.
func Visit(ctx context.Context, cat catalog.Catalog, store objstore.Store) (*Cluster, error) {
	if _, err := ReadClaim(ctx, store); err != nil {
		return nil, err
	}
	return Join(ctx, cat, store)
}

// DecodeIdentity decodes the item of IdentityKey.
func DecodeIdentity(item catalog.Item) (id Identity, err error) {
	if err := identityFormat.Unmarshal(item.Value, &id); err != nil {
		return id, fmt.Errorf("catalog key %s: %w", IdentityKey, err)
	}
	return id, nil
}

// DecodeFence finds the fence among items of Keys.
func DecodeFence(items []catalog.Item) (f Fence) {
	for _, item := range items {
		switch item.Key {
		case generationKey:
			f.Generation, f.Revision = decodeGeneration(item.Value), item.Revision
		case horizonKey:
			f.Horizon = decodeGeneration(item.Value)
		}
	}
	return f
}

// An Epoch is one that a restore has begun, and that has no catalog yet.
type Epoch struct{ c *Cluster }

// BeginEpoch marks the bucket with the epoch after the given one. From then on
// no earlier catalog passes Verify, whatever becomes of the restore.
func BeginEpoch(ctx context.Context, store objstore.Store, after Identity) (Epoch, error) {
	if after.Epoch == math.MaxUint16 {
		return Epoch{}, errors.New("the cluster's epochs are used up")
	}
	id := Identity{ID: after.ID, Epoch: after.Epoch + 1, Bound: true, Restore: randomHex(4)}
	return Epoch{&Cluster{identity: id, writer: randomHex(8)}}, store.Put(ctx, id.at(0).name(), nil)
}

// Identity returns the one that the new catalog will have.
func (e Epoch) Identity() Identity { return e.c.identity }

// StartAt sets the first generation. It must be above that of every object.
func (e Epoch) StartAt(g Generation) { e.c.generation.Store(uint32(g)) }

// NewName is Cluster.NewName. Call StartAt first.
func (e Epoch) NewName() string { return e.c.NewName() }

// Open returns the writes that turn restored keys into a cluster that is
// ReadOnly, and that keeps all earlier segments. account names what was lost.
func (e Epoch) Open(account string) []catalog.Op {
	first := e.c.Generation().encode()
	return []catalog.Op{
		catalog.Put(IdentityKey, identityFormat.Marshal(e.c.identity)),
		catalog.Put(SealKey, []byte(account)),
		catalog.Put(generationKey, first), catalog.Put(horizonKey, first), catalog.Put(keptKey, first),
	}
}

// Account returns what Open was given, or "" if the cluster takes writes.
func (c *Cluster) Account(ctx context.Context) (string, error) {
	item, err := catalog.Get(ctx, c.Catalog(), SealKey)
	return string(item.Value), err
}

// Unseal ends ReadOnly, if account is still the one that waits.
func (c *Cluster) Unseal(ctx context.Context, account string) error {
	if err := c.Mark(ctx); err != nil {
		return err
	}
	_, err := c.catalog.Commit(ctx, catalog.Txn{
		If:   []catalog.Cond{catalog.Equal(IdentityKey, c.stored), catalog.Equal(SealKey, []byte(account))},
		Then: []catalog.Op{catalog.Delete(catalog.Key(SealKey))},
	})
	return err
}

// Kept returns the generation below which the sweep must leave all segments.
// They are from before a restore, and may hold the only copy of lost events.
func (c *Cluster) Kept(ctx context.Context) (Generation, error) {
	item, err := catalog.Get(ctx, c.Catalog(), keptKey)
	return decodeGeneration(item.Value), err
}

// Release gives the Kept segments up to the sweep.
func (c *Cluster) Release(ctx context.Context) error {
	_, err := c.Catalog().Commit(ctx, catalog.Txn{If: c.Guard(NoObjects), Then: []catalog.Op{catalog.Delete(catalog.Key(keptKey))}})
	return err
}
