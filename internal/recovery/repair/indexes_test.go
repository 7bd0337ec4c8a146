package repair_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// repairIndexes does what a compactor does.
func (s *scene) repairIndexes(topics ...string) *repair.Report {
	cfg := s.config()
	cfg.Topics = topics
	return must(repair.Indexes(s.ctx, cfg, 1<<24))
}

// Offsets that are all holes have no file, so only the snapshot's ranges tell of those before the starts.
func TestALostHeadKeepsTheHolesBeforeTheStarts(t *testing.T) {
	fixes := map[string]func(*scene) *repair.Report{
		"operator":  func(s *scene) *repair.Report { return s.repair() },
		"compactor": func(s *scene) *repair.Report { return s.repairIndexes("wide") },
	}
	starts := map[string]record.Offset{"in the first hole": 3, "after it": 4, "in the second": 7}
	for who, fix := range fixes {
		for where, start := range starts {
			t.Run(who+", start "+where, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newScene(t)
					wide := s.wideWithTwoHoles()
					s.raiseAllStarts(wide, start)
					s.Must(s.sweep())
					before := s.check()
					s.remove(s.Table(wide).Root.Head())

					if report := fix(s); report.Violations > 0 || len(report.Repaired) == 0 {
						t.Fatal(report.Summary())
					}
					if after := s.check(); after.Violations > 0 || after.Rows != before.Rows || after.Holes != before.Holes {
						t.Errorf("before:\n%s\nafter:\n%s", before.Summary(), after.Summary())
					}
				})
			})
		}
	}
}

// wideWithTwoHoles returns a table whose head is an object. Offsets 0 to 3 and 5 to 8 of each partition are holes.
func (s *scene) wideWithTwoHoles() *topic.Topic {
	wide := s.Create("wide", 20*lane.Slots)
	for _, isHole := range []bool{true, false, true, false, false, false} {
		if isHole {
			s.Skip(wide, 4, hole.LostObject)
		} else {
			s.Produce(wide)
		}
		s.Propose(wide)
		s.Commit(wide)
	}
	return wide
}

func TestManyIndexesWaitForTheirSecondLookTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		var names []string
		for i := range 10 {
			table := s.Create(fmt.Sprint("t", i), 1)
			s.Produce(table)
			s.Propose(table)
			s.Commit(table)
			s.raiseAllStarts(table, 1)
			s.remove(s.Table(table).Root.Starts)
			names = append(names, table.Name)
		}

		began := time.Now()
		report := s.repairIndexes(names...)
		if took := time.Since(began); len(report.Repaired) != len(names) || took < 20*time.Second || took > time.Minute {
			t.Errorf("after %v:\n%s", took, report.Summary())
		}
	})
}

// stumbling is a catalog that fails every fiftieth read, but never the same one twice.
type stumbling struct {
	catalog.Catalog
	mu     sync.Mutex
	reads  int
	failed map[string]bool
}

func (c *stumbling) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	read := fmt.Sprint(ranges)
	c.mu.Lock()
	c.reads++
	fails := c.reads%50 == 0 && !c.failed[read]
	c.failed[read] = c.failed[read] || fails
	c.mu.Unlock()
	if fails {
		return catalog.View{}, errors.New("a member is away")
	}
	return c.Catalog.Read(ctx, at, ranges...)
}

func TestAWideIndexIsRepairedThoughSomeReadsOfTheCatalogFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		wide := s.Create("wide", 250*lane.Slots)
		s.raiseAllStarts(wide, 1)
		s.remove(s.Table(wide).Root.Starts)

		cfg := s.config()
		cfg.Catalog, cfg.Topics = &stumbling{Catalog: s.Catalog, failed: map[string]bool{}}, []string{wide.Name}
		if report, err := repair.Indexes(s.ctx, cfg, 1<<24); err != nil || len(report.Repaired) != 1 {
			t.Errorf("%v:\n%s", err, report.Summary())
		}
	})
}
