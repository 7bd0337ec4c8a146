package repair_test

import (
	"context"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/test/tier"
)

// briefly is for how long the objects of these tests are away.
const briefly = 15 * time.Second

// hiding is a store that denies having some objects, in its listings too.
type hiding struct {
	objstore.Store
	hides func(name string) bool
}

func (h hiding) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if h.hides(name) {
		return nil, objstore.ErrNotFound
	}
	return h.Store.Get(ctx, name, r)
}

func (h hiding) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for object, err := range h.Store.List(ctx, prefix) {
			if !h.hides(object.Name) && !yield(object, err) {
				return
			}
		}
	}
}

func without(objects ...string) func(*repair.Config) {
	back := time.Now().Add(briefly)
	return func(cfg *repair.Config) {
		cfg.Store = hiding{cfg.Store, func(name string) bool { return time.Now().Before(back) && slices.Contains(objects, name) }}
	}
}

func TestAnObjectThatIsBrieflyMissingIsNotGivenUp(t *testing.T) {
	for name, choose := range map[string]func(*scene) string{
		"a segment": func(s *scene) string { return s.produce(2) },
		"a spill":   func(s *scene) string { return s.spill() },
		"a table file": func(s *scene) string {
			file := s.grow(3)[1]
			s.Must(s.sweep())
			return file
		},
		"the input of a merge that is lost": func(s *scene) string {
			files := s.grow(3)
			s.Must(s.sweep())
			s.remove(s.merge(0, 3))
			return files[1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				s.expectLost(s.repair(acceptLoss, without(choose(s))), nil)
				s.expectWhole(nil)
			})
		})
	}
}

func TestStartsThatAreBrieflyMissingBringNoDeletedEventBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.grow(3)
		s.deleteRecords(2)
		s.repair(acceptLoss, without(s.indexObject(".starts"), s.Table(s.orders).Root.SpareStarts()))
		if starts := must(s.reader().Starts(s.ctx, s.Table(s.orders).Root)); starts.At(0) != 2 {
			t.Errorf("the partitions start at %v", starts)
		}
	})
}

// The sweep does not wait for a repair, so what the first look found must outlast its sources.
func TestWaitingForALostObjectLosesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.produce(3)
		s.remove(s.fold(), s.segments[1])
		time.AfterFunc(time.Second, func() { s.remove(s.segments...) })
		lost := everywhere(1, 2, "orders")
		s.expectLost(s.repair(acceptLoss), lost)
		s.expectWhole(lost)
	})
}

// shortListing is a store of which one listing ends early, and does not say so.
type shortListing struct {
	objstore.Store
	which, length int64
	listings      *atomic.Int64
}

func (l shortListing) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	if !strings.HasPrefix(prefix, "tables/") || l.listings.Add(1) != l.which {
		return l.Store.List(ctx, prefix)
	}
	left := l.length
	return hiding{l.Store, func(string) bool { left--; return left < 0 }}.List(ctx, prefix)
}

func TestOneShortListingLosesNothing(t *testing.T) {
	tier.Slow(t)
	sound := harm{name: "nothing", typical: true, do: func(s *scene) offsetSet { s.grow(3); return nil }}
	for _, h := range append(slices.Clone(harms), sound) {
		if !h.typical {
			continue
		}
		t.Run(h.name, func(t *testing.T) {
			t.Parallel()
			for which, reached := int64(1), true; reached; which++ {
				play(t, h, func(s *scene, lost offsetSet) {
					store := shortListing{Store: s.Store, which: which, length: 1, listings: new(atomic.Int64)}
					report := s.repair(acceptLoss, func(cfg *repair.Config) { cfg.Store = store })
					reached = store.listings.Load() >= which
					if h.name == sound.name && len(report.Repaired) > 0 {
						s.t.Error(report.Summary())
					}
					s.expectLost(report, lost)
					s.expectWhole(lost)
				})
			}
		})
	}
}

// Only the index's head knows where a table begins that keeps more than its stream.
func TestALostHeadDoesNotDropTheFilesBeforeTheStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		wide := must(s.Topics.Create(s.ctx, topic.Spec{Name: "wide", Partitions: 20 * lane.Slots, Config: topic.Config{topic.TableRetentionMs: "-1"}}))
		for range 4 {
			s.Produce(wide)
			s.Propose(wide)
			s.Commit(wide)
		}
		s.raiseAllStarts(wide, 2)
		s.Must(s.sweep())
		rows, first := s.Table(wide).Root.Iceberg.Rows, s.nodes(wide)[0].Object
		s.remove(s.Table(wide).Root.Head())

		if report := s.repair(without(first)); report.Violations == 0 {
			t.Fatalf("without the first file:\n%s", report.Summary())
		}
		if report := s.repair(); report.Violations > 0 || s.Table(wide).Root.Iceberg.Rows != rows {
			t.Errorf("%d rows are left of %d:\n%s", s.Table(wide).Root.Iceberg.Rows, rows, report.Summary())
		}
	})
}

func (s *scene) raiseAllStarts(t *topic.Topic, to record.Offset) {
	starts := map[int32]record.Offset{}
	for partition := range t.Partitions {
		starts[partition] = to
	}
	deleter := expire.Deleter{Catalog: s.Catalog, Cluster: s.Cluster, Topics: s.Topics, Index: s.reader()}
	must(deleter.DeleteRecords(s.ctx, t.ID, starts))
}
