package repair_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestLostMarksAreWrittenAgainFromTheBackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.grow(2)
		obj, _, err := cataloglog.Save(s.ctx, s.Cluster, s.Store)
		must(0, err)
		loseMarks := func() {
			for _, mark := range s.Store.Objects(cluster.Folder) {
				must(0, s.Store.Delete(s.ctx, mark.Name))
			}
		}
		loseMarks()

		stranger := s.config()
		stranger.Catalog = catalog.NewMemory()
		must(cluster.Join(s.ctx, stranger.Catalog, objstore.NewMemory()))
		if _, err := repair.Run(s.ctx, stranger); !errors.Is(err, cluster.ErrMismatch) || len(s.Store.Objects(cluster.Folder)) > 0 {
			t.Fatalf("with another cluster's catalog: %v", err)
		}

		if report := s.repair(); len(report.Repaired) != 1 {
			t.Fatal(report.Summary())
		}
		must(cluster.Join(s.ctx, s.Catalog, s.Store))
		s.expectWhole(offsetSet{})

		// The bucket knows of a later revision than the catalog has.
		loseMarks()
		obj.Revision += 1 << 20
		_, _, err = cataloglog.Put(s.ctx, s.Store, obj)
		must(0, err)
		if _, err := repair.Run(s.ctx, s.config()); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("with a catalog that has gone back: %v", err)
		}
	})
}

func TestTheNewestMarkIsWrittenAgainOnlyInABucketThatIsUpToDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		recorder := cataloglog.NewRecorder(cataloglog.Config{Catalog: s.Catalog, Store: s.Store, Cluster: s.Cluster, Logger: s.Logger})
		s.grow(1)
		must(0, recorder.Record(s.ctx))
		old := s.config()
		old.Store = objstore.NewMemory()
		for _, object := range s.Store.Objects("") {
			must(0, old.Store.Put(s.ctx, object.Name, must(s.Store.Get(s.ctx, object.Name, objstore.Whole))))
		}
		for range 2 {
			s.grow(1)
			must(0, recorder.Record(s.ctx))
		}
		must(0, s.Cluster.Mark(s.ctx))
		if _, err := repair.Run(s.ctx, old); !errors.Is(err, cluster.ErrOldBucket) {
			t.Errorf("with an old copy: %v", err)
		}

		s.loseNewestMark()
		if report := s.repair(); len(report.Repaired) != 1 {
			t.Fatal(report.Summary())
		}
		must(cluster.Join(s.ctx, s.Catalog, s.Store))
	})
}

func TestTheNewestMarkIsWrittenAgainThoughEveryLogObjectIsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.grow(1)
		must(0, cataloglog.NewRecorder(cataloglog.Config{Catalog: s.Catalog, Store: s.Store, Cluster: s.Cluster, Logger: s.Logger}).Record(s.ctx))
		must(0, s.Cluster.Mark(s.ctx))
		for _, logObject := range s.Store.Objects(cataloglog.Folder) {
			must(0, s.Store.Put(s.ctx, logObject.Name, []byte("damaged")))
		}
		s.loseNewestMark()
		s.repair()
		must(cluster.Join(s.ctx, s.Catalog, s.Store))
	})
}

func (s *scene) loseNewestMark() {
	marks := s.Store.Objects(cluster.Folder)
	newest, _, _ := strings.Cut(marks[len(marks)-1].Name, ".")
	for _, lost := range s.Store.Objects(newest) {
		must(0, s.Store.Delete(s.ctx, lost.Name))
	}
}

// copyBucket returns the config of a repair that is given a copy of the bucket as it is now.
func (s *scene) copyBucket() repair.Config {
	cfg := s.config()
	cfg.Store, cfg.AcceptLoss = objstore.NewMemory(), true
	for _, object := range s.Store.Objects("") {
		must(0, cfg.Store.Put(s.ctx, object.Name, s.get(object.Name)))
	}
	return cfg
}

func TestARepairGivesUpNoEventThatOnlyACopyOfTheBucketLacks(t *testing.T) {
	for _, running := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.grow(1)
			must(0, s.Cluster.Mark(s.ctx))
			recorder := cataloglog.NewRecorder(cataloglog.Config{Catalog: s.Catalog, Store: s.Store, Cluster: s.Cluster, Logger: s.Logger})
			must(0, recorder.Record(s.ctx))
			copied := s.copyBucket()
			s.produce(1)
			if running {
				// No log object tells of the event yet, so only the node can give the copy away.
				go func() { _ = must(cluster.Join(s.ctx, s.Catalog, s.Store)).Run(s.ctx) }()
			} else {
				must(0, recorder.Record(s.ctx))
			}

			if report, err := repair.Run(s.ctx, copied); !errors.Is(err, cluster.ErrOldBucket) {
				t.Errorf("a node runs: %v: %v\n%s", running, err, report.Summary())
			}
			s.repair()
			s.expectWhole(nil)
		})
	}
}

func TestABackupConfirmsABucketThatHasLostItsLastLogObjectAndSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		recorder := cataloglog.NewRecorder(cataloglog.Config{Catalog: s.Catalog, Store: s.Store, Cluster: s.Cluster, Logger: s.Logger})
		s.grow(1)
		must(0, recorder.Record(s.ctx))
		segment := s.produce(1)
		earlier := s.Store.Objects(cataloglog.Folder)
		must(0, recorder.Record(s.ctx))
		s.remove(segment)
		for _, logObject := range s.Store.Objects(cataloglog.Folder) {
			if !slices.Contains(earlier, logObject) {
				s.remove(logObject.Name)
			}
		}
		if _, err := repair.Run(s.ctx, s.config()); !errors.Is(err, cluster.ErrOldBucket) {
			t.Fatal(err)
		}

		s.backUp()
		s.repair(acceptLoss)
		s.expectWhole(everywhere(1, 2, "orders", "neighbour"))
	})
}
