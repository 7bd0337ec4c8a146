package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// EndObject is empty, and its name sorts after all others.
//
// Tools copy a bucket in the order of its names, so an unfinished copy has the marks and the
// Images but lacks events. So does a bucket that has lost objects, which must not keep a
// cluster from starting. Only the copy lacks this one too.
const EndObject = "zz-end"

// endKey says that EndObject was stored. Earlier releases store neither, and overlook both.
const endKey = ownPrefix + "end"

// endPatience bounds the storing of EndObject. A full store must not keep a node from serving reads.
const endPatience = 2 * time.Second

// verifyEnd returns cluster.ErrOldBucket for a copy that is not finished. EndObject may be
// lost like any other, so the last object that the catalog names must be missing as well.
func (b *bucketCheck) verifyEnd(ctx context.Context) error {
	if b.hasEnd.Load() {
		return nil
	}
	if stored, err := catalog.Get(ctx, b.cluster.Catalog(), endKey); err != nil || stored.Revision == 0 {
		return err
	}
	if _, err := b.store.Get(ctx, EndObject, objstore.Whole); !errors.Is(err, objstore.ErrNotFound) {
		b.hasEnd.Store(err == nil)
		return err
	}
	last, err := lastNamed(ctx, b.cluster.Catalog())
	if err != nil || last == "" {
		return err
	}
	err = Insist(ctx, func() error {
		_, err := b.store.Get(ctx, last, objstore.Range{Length: 1})
		return err
	})
	if errors.Is(err, objstore.ErrNotFound) {
		return fmt.Errorf("%s and %s are missing, as from a copy that is not finished (finish it; only if this is no copy, store an empty object named %[2]s and run `tarn repair`): %[3]w", last, EndObject, cluster.ErrOldBucket)
	} else if damage.Is(err) {
		return nil // it is there, though empty
	}
	return err
}

// storeEnd is for a node whose bucket has passed. If it fails, the next to start tries again.
func (b *bucketCheck) storeEnd(ctx context.Context) {
	// Without stamps no copy takes a bucket's place, and while a restore waits nothing is written.
	if b.hasEnd.Load() || b.cluster.ReadOnly() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, endPatience)
	defer cancel()
	_ = StoreEnd(ctx, b.cluster, b.store)
}

// StoreEnd stores EndObject. The bucket must be known to be no copy.
func StoreEnd(ctx context.Context, c *cluster.Cluster, store objstore.Store) error {
	if err := store.Put(ctx, EndObject, nil); err != nil {
		return err
	}
	_, err := c.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put(endKey, nil)}})
	return err
}

// lastNamed returns the last by name of the tables' metadata files. If there is none, it is the last
// of the segments of the lanes' newest entries. Values that cannot be read name nothing.
func lastNamed(ctx context.Context, cat catalog.Reader) (last string, _ error) {
	view, err := cat.Read(ctx, catalog.Latest, tableKeys, topic.Keys)
	if err != nil {
		return "", err
	}
	topics, tables, err := (&Image{Items: slices.Concat(view.Ranges...)}).Tables()
	if err != nil {
		return "", nil
	}
	for _, t := range topics.All() {
		last = max(last, tables[t.ID].Root.Iceberg.Metadata)
	}
	if last != "" {
		return last, nil
	}

	var newest []catalog.Range
	for _, id := range topics.LanesInUse() {
		entries := id.After(0)
		entries.Reverse, entries.Limit = true, 1
		newest = append(newest, entries)
	}
	if view, err = cat.Read(ctx, view.Revision, newest...); err != nil {
		return "", err
	}
	isNeeded := func(e *lane.Entry) bool {
		folded := index.FoldedIn(topics, tables, e.Lane)
		return folded.Lacks(e)
	}
	for _, item := range slices.Concat(view.Ranges...) {
		if e, err := decodeEntry(item); err == nil && isNeeded(e) {
			last = max(last, e.Block.Segment)
		}
	}
	return last, nil
}
