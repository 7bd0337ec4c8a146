package restore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

type logBuckets [objstore.LogBucketCount]objstore.LogBucket

func newLogBuckets(prefix string) (buckets logBuckets) {
	for i := range buckets {
		buckets[i] = objstore.LogBucket{Name: fmt.Sprint(prefix, i), Store: objstore.NewMemory()}
	}
	return buckets
}

func (b logBuckets) beside(main objstore.Store) objstore.Store {
	return objstore.NewLogStore(main, "main", b)
}

// moveToStore does what `tarn move` does to change only the log buckets.
func (w *world) moveToStore(store objstore.Store) {
	member := must(backup.Visit(cluster.ToMove(w.ctx), w.Catalog, store))
	move := must(member.BeginMove(w.ctx, nil))
	_, _, err := cataloglog.Save(w.ctx, member, store)
	w.Must(errors.Join(err, move.Finish(w.ctx)))
}

func (w *world) copyOfBucket() *objstore.Memory {
	copied := objstore.NewMemory()
	for _, object := range w.Store.Objects("") {
		w.Must(copied.Put(w.ctx, object.Name, must(w.Store.Get(w.ctx, object.Name, objstore.Whole))))
	}
	return copied
}

// restoring returns the settings of a restore into an empty catalog.
func (w *world) restoring(store objstore.Store) Config {
	cfg := w.config(catalog.NewMemory())
	cfg.Store = store
	return cfg
}

func TestARestoreOnACopyLeavesTheOriginalsLogBucketsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, buckets := newWorld(t), newLogBuckets("log-")
		w.moveToStore(buckets.beside(w.Store))
		before := fmt.Sprint(buckets[0].Store.(*objstore.Memory).Objects(""))

		copied := w.copyOfBucket()
		cfg := w.restoring(buckets.beside(copied))
		cfg.OtherLogBuckets = true
		if _, err := Run(w.ctx, cfg); !errors.Is(err, cluster.ErrMayBeACopy) {
			t.Errorf("with the cluster's log buckets: %v", err)
		}
		// The error says how to rehearse.
		cfg.Store = copied
		w.Must(Accept(w.ctx, cfg.Catalog, copied, token(must(Run(w.ctx, cfg)))))

		// The copy has a deed of its own now, which is good for nothing.
		again := w.restoring(buckets.beside(copied))
		again.OtherLogBuckets = true
		if _, err := Run(w.ctx, again); !errors.Is(err, cluster.ErrMayBeACopy) {
			t.Errorf("after the rehearsal: %v", err)
		}

		if after := fmt.Sprint(buckets[0].Store.(*objstore.Memory).Objects("")); after != before {
			t.Errorf("a log bucket had %s, and has %s", before, after)
		}
		must(cluster.Join(w.ctx, w.Catalog, buckets.beside(w.Store)))
	})
}

func TestLogBucketsOfLevel6AreRestoredOnlyOnTheOperatorsWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		store := newLogBuckets("log-").beside(w.Store)
		must(store.Log().Repair(w.ctx, w.Cluster.Identity().ID))
		must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{cluster.PutLogBuckets(store)}}))
		_, _, err := cataloglog.Save(w.ctx, must(backup.Visit(w.ctx, w.Catalog, store)), store)
		w.Must(err)

		cfg := w.restoring(store)
		if _, err := Run(w.ctx, cfg); !errors.Is(err, cluster.ErrMayBeACopy) {
			t.Errorf("without it: %v", err)
		}
		cfg.OldBucketGone = true
		if account := must(Run(w.ctx, cfg)); strings.Contains(account, damageHeading) {
			t.Error(account)
		}
	})
}

func TestARestoreThatIsRunAgainReadsWhatItLacked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		store := newLogBuckets("log-").beside(w.Store)
		w.moveToStore(store)
		cfg := w.restoring(newLogBuckets("log-").beside(w.Store))
		first := must(Run(w.ctx, cfg))

		cfg.Store = store
		second := must(Run(w.ctx, cfg))
		if !strings.Contains(first, damageHeading) || strings.Contains(second, damageHeading) {
			t.Errorf("with empty log buckets:\n%s\nand with the cluster's:\n%s", first, second)
		}
		if third := must(Run(w.ctx, cfg)); third != second {
			t.Errorf("one that lacked nothing was done again:\n%s", third)
		}
	})
}

func TestAnOriginalThatWasSaidToBeGoneNeitherServesNorSweepsNorRestores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, buckets := newWorld(t), newLogBuckets("log-")
		original := buckets.beside(w.Store)
		w.moveToStore(original)
		compactor := must(cluster.Join(w.ctx, w.Catalog, original))

		cfg := w.restoring(buckets.beside(w.copyOfBucket()))
		cfg.OldBucketGone = true
		w.Must(Accept(w.ctx, cfg.Catalog, cfg.Store, token(must(Run(w.ctx, cfg)))))

		if _, err := cluster.Join(w.ctx, w.Catalog, original); !errors.Is(err, cluster.ErrLogBucketsTaken) {
			t.Errorf("a node that starts: %v", err)
		}
		if err := compactor.MarkLightly(w.ctx); !errors.Is(err, cluster.ErrLogBucketsTaken) {
			t.Errorf("before a sweep: %v", err)
		}
		if _, err := Run(w.ctx, w.restoring(original)); !errors.Is(err, cluster.ErrMayBeACopy) {
			t.Errorf("a restore: %v", err)
		}
		// The copy is now the cluster's bucket, and needs no flag again.
		must(Run(w.ctx, w.restoring(cfg.Store)))
	})
}

func TestARestoreThatLackedTheLogBucketsHidesNoSegmentFromTheNext(t *testing.T) {
	for with, standIn := range map[string]func(objstore.Store) objstore.Store{
		"none": func(main objstore.Store) objstore.Store { return main }, "empty ones": newLogBuckets("log-").beside,
	} {
		t.Run(with, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				store := newLogBuckets("log-").beside(w.Store)
				w.moveToStore(store)
				broker, segment := must(cluster.Join(w.ctx, w.Catalog, store)), []byte("an acknowledged segment")
				name := broker.NewSegmentName(false)
				must(broker.PutSegment(w.ctx, store, name, segment, crc32.Checksum(segment, crc32.MakeTable(crc32.Castagnoli))))

				cfg := w.restoring(standIn(w.Store))
				cfg.OtherLogBuckets = true
				must(Run(w.ctx, cfg))

				if size := must(sizes(w.ctx, store, "log/"))[name]; size != int64(len(segment)) {
					t.Errorf("the log buckets are back, and the segment is listed with %d bytes", size)
				}
			})
		})
	}
}

func TestARestoreFromAnOldFileGoesByTheLogBucketsThatTheClusterHadLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		first, last := newLogBuckets("first-").beside(w.Store), newLogBuckets("last-").beside(w.Store)
		w.record()
		withNone := must(cataloglog.Take(w.ctx, w.Catalog))
		w.moveToStore(first)
		withFirst := must(cataloglog.Take(w.ctx, w.Catalog))
		w.moveToStore(last)
		w.Must(w.Store.Delete(w.ctx, w.logObjects()...))

		from := func(file *cataloglog.LogObject, store objstore.Store) error {
			cfg := w.restoring(store)
			cfg.Backups = []*cataloglog.LogObject{file}
			_, err := Run(w.ctx, cfg)
			return err
		}
		if err := from(withNone, w.Store); !errors.Is(err, cluster.ErrOtherLogBuckets) {
			t.Errorf("without log buckets, as the file has it: %v", err)
		}
		if err := from(withFirst, first); !errors.Is(err, cluster.ErrOtherLogBuckets) {
			t.Errorf("with the file's log buckets: %v", err)
		}
		w.Must(from(withNone, last))
	})
}
