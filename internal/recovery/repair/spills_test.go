package repair_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A spill that lacked an entry would pass for sound, and nobody would look for that entry again.
func TestASpillIsWrittenAgainOnlyIfAllOfItsEntriesAreKnown(t *testing.T) {
	const first, last = 3, 5 // the positions of the entries that the tables lack
	for unknown := lane.Position(0); unknown <= last; unknown++ {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.grow(1)
			s.produce(3)
			s.Checkpoint(0)
			s.produce(1)
			if unknown > 0 {
				keys := catalog.Key(lane.Band(0).Key(unknown))
				item := must(s.Catalog.Read(s.ctx, catalog.Latest, keys)).First(0)
				s.write(catalog.Delete(keys))
				s.backUp()
				s.write(catalog.Put(item.Key, item.Value))
			} else {
				s.backUp()
			}
			spills := s.oldSpills()
			s.flip(spills[len(spills)-1].Object, -9)

			before := s.state()
			report := must(repair.Spills(s.ctx, s.config(), []lane.ID{0}))
			if unknown >= first {
				if report.Violations == 0 || s.state() != before {
					t.Fatalf("without entry %d:\n%s", unknown, report.Summary())
				}
				return
			}
			if report.Violations > 0 || len(report.Repaired) != 1 {
				t.Fatal(report.Summary())
			}
			s.Must(s.sweep())
			s.expectWhole(nil)
		})
	}
}

func (s *scene) backUp() {
	_, _, err := cataloglog.Save(s.ctx, s.Cluster, s.Store)
	s.Must(err)
}

// record runs a node that only keeps the catalog log and the backups.
func (s *scene) record(d time.Duration) {
	ctx, cancel := context.WithTimeout(s.ctx, d)
	defer cancel()
	cfg := cataloglog.Config{Catalog: s.Catalog, Store: s.Store, Cluster: s.Cluster, Preferred: func() bool { return true }, Logger: s.Logger}
	s.Must(cataloglog.NewRecorder(cfg).Run(ctx))
}

// loseAForgottenSpill damages a spill that tables lack, after the catalog log of its entries was deleted.
func (s *scene) loseAForgottenSpill() {
	s.grow(1)
	s.produce(3)
	s.Checkpoint(0)
	s.produce(1)
	spills := s.Checkpoint(0).Spills
	s.Pass(100)
	s.record(10 * time.Minute)
	if left := s.objects(".transcript"); len(left) > 0 {
		s.t.Fatalf("the catalog log is still there: %v", left)
	}
	s.flip(spills[len(spills)-1].Object, -9)
}

func TestASpillThatIsLostAfterTheCatalogLogHasForgottenItLosesNoEvent(t *testing.T) {
	for name, fix := range map[string]func(*scene) *repair.Report{
		"a compactor": func(s *scene) *repair.Report { return must(repair.Spills(s.ctx, s.config(), []lane.ID{0})) },
		"an operator": func(s *scene) *repair.Report { return s.repair(acceptLoss) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				s.loseAForgottenSpill()

				if report := fix(s); report.Violations > 0 || len(report.Lost) > 0 {
					t.Fatal(report.Summary())
				}
				s.fold()
				s.Must(s.sweep())
				s.expectWhole(nil)

				s.Pass(100)
				s.record(10 * time.Minute)
				if left := s.Store.Objects(cataloglog.SpillFolder); len(left) > 0 {
					t.Errorf("copies are left: %v", left)
				}
			})
		})
	}
}

func TestASpillThatIsNewerThanTheCatalogLogIsWrittenAgainFromTheTrimmedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.grow(1)
		s.produce(3)
		s.Checkpoint(0)
		s.produce(1)
		s.flip(s.Checkpoint(0).Spills[0].Object, -9)
		if report := must(repair.Spills(s.ctx, s.config(), []lane.ID{0})); report.Violations > 0 || len(report.Repaired) != 1 {
			t.Fatal(report.Summary())
		}
		s.Must(s.sweep())
		s.expectWhole(nil)
	})
}

func TestALostSpillIsDroppedFromEveryLaneThatSharesItsObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		wide := s.Create("wide", 3*lane.Slots)
		s.Produce(s.orders, wide)
		s.Checkpoint(0)
		s.Produce(s.orders, wide)
		lost := s.Checkpoint(0).Spills[0].Object
		s.Checkpoint(0) // which moves the producers to another object
		s.remove(lost)
		// The lanes have been looked at before their tables have the events.
		slow := objstore.NewFaulty(s.Store, 1)
		slow.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
			if c.Op == objstore.OpPut {
				time.Sleep(time.Second)
			}
			return do()
		})
		s.repair(acceptLoss, func(cfg *repair.Config) { cfg.Store = slow })
		for i, c := range must(lane.Log{Catalog: s.Catalog}.ReadBand(s.ctx, 0)).Checkpoints {
			if slices.Contains(c.Objects(), lost) {
				t.Errorf("lane %d still names it", i)
			}
		}
	})
}
