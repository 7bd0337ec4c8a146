package restore

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// withOneThinSegment gives a world log buckets, and a segment that was never confirmed and has reached only one of them.
func (w *world) withOneThinSegment() (_ objstore.Store, name string) {
	var buckets [objstore.LogBucketCount]objstore.LogBucket
	for i := range buckets {
		buckets[i] = objstore.LogBucket{Name: fmt.Sprint("log-", i), Store: objstore.NewMemory()}
	}
	store := objstore.NewLogStore(w.Store, "main", buckets)
	must(store.Repair(w.ctx, w.Cluster.Identity().ID))

	w.record()
	w.SegmentFolder = objstore.KeyRanges(segment.Folder)[0]
	name, _ = w.Upload(w.a)
	w.Must(buckets[0].Store.Put(w.ctx, name, must(w.Store.Get(w.ctx, name, objstore.Whole))))
	w.Must(w.Store.Delete(w.ctx, name))
	must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{cluster.PutLogBuckets(store)}}))
	member := must(backup.Visit(w.ctx, w.Catalog, store))
	w.Must(member.KeepDeed(w.ctx))
	_, _, err := cataloglog.Save(w.ctx, member, store)
	w.Must(err)
	return store, name
}

// Consumers will read its events, so it must outlast that bucket.
func TestASegmentInOneLogBucketIsCopiedBeforeItsClaimsAreCommitted(t *testing.T) {
	for how, adopt := range map[string]func(*world, objstore.Store){
		"by a restore": func(w *world, store objstore.Store) {
			w.Catalog = catalog.NewMemory()
			cfg := w.config(w.Catalog)
			cfg.Store = store
			must(Run(w.ctx, cfg))
		},
		"by rolling forward": func(w *world, store objstore.Store) {
			w.Must(backup.CatchUp(w.ctx, must(backup.Visit(w.ctx, w.Catalog, store)), store, quiet))
		},
	} {
		t.Run(how, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				store, name := w.withOneThinSegment()
				adopt(w, store)
				if len(w.Store.Objects(name)) == 0 {
					t.Errorf("the main bucket lacks %s", name)
				}
			})
		})
	}
}
