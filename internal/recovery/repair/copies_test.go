package repair_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/lane/lanetest"
	"github.com/tarnhq/tarn/test/tier"
)

// checkpointBusily trims the band as a busy sequencer does: folded entries leave before any log object has them.
func (s *scene) checkpointBusily() {
	folded := [lane.BandLanes]lane.Folded{must(index.ReadFolded(s.ctx, s.Catalog, s.Topics.Current(), 0))}
	must(lanetest.Checkpoint(s.ctx, s.Catalog, lane.Log{Catalog: s.Catalog, Store: s.Store}, 0, &folded, s.Cluster.NewName))
}

// growBusily adds files whose entries have left the catalog, and whose segments have copies.
func (s *scene) growBusily(n int) (files []string) {
	for range n {
		s.Duplicate(s.produce(1))
		s.Duplicate(s.produce(1))
		files = append(files, s.fold())
		s.checkpointBusily()
	}
	return files
}

func (s *scene) removeTrails() {
	for _, object := range s.Store.Objects(lane.Folder) {
		if strings.HasSuffix(object.Name, ".trimmed") {
			s.remove(object.Name)
		}
	}
}

// expectNoLoss lets a repair give up whatever it cannot find.
func (s *scene) expectNoLoss(after string) {
	s.t.Helper()
	if report := s.repair(acceptLoss); len(report.Lost) > 0 || report.Violations > 0 {
		s.t.Fatalf("after %s:\n%s", after, report.Summary())
	}
	s.expectWhole(nil)
}

func TestNoOneObjectOfABusyClusterTakesAnEventWithIt(t *testing.T) {
	tier.Slow(t)
	for nth, objects := 0, 1; nth < objects; nth++ {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.growBusily(3)
			s.merge(0, 2)
			for range 3 {
				s.Duplicate(s.produce(1))
				s.checkpointBusily() // which spills
			}
			s.backUp()

			all := s.Store.Objects("")
			objects = len(all)
			s.remove(all[nth].Name)
			s.expectNoLoss("the loss of " + all[nth].Name)
		})
	}
}

func TestALostFileIsMadeFromWhateverIsLeftOfItsSegmentsAndEntries(t *testing.T) {
	for name, alsoLose := range map[string]func(*scene){
		"the trails":        (*scene).removeTrails,
		"the named copies":  func(s *scene) { s.remove(s.segments...) },
		"trails and copies": func(s *scene) { s.removeTrails(); s.remove(s.segments...) },
		"the trailers": func(s *scene) {
			for _, name := range s.segments {
				s.flip(name, -1)
				s.Duplicate(name)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				files := s.growBusily(3)
				s.backUp()
				s.remove(files[:2]...)
				alsoLose(s)
				s.expectNoLoss("the loss of two files and " + name)
			})
		})
	}
}

// The claim that was cut has the lost event's offset, and its segment is sound.
func TestAClaimThatWasCutGivesARepairNoEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.grow(1)
		s.backUp() // which tells of the cut claim's term
		s.Upload(s.topics()...)
		file := s.grow(1)[0]
		s.growBusily(2)
		s.remove(file, s.segments[1])
		s.removeTrails()
		s.repair(acceptLoss)
		s.expectWhole(everywhere(1, 2, "orders"))
	})
}

func TestASegmentsCopyOutlivesTheSweepAndStandsInForIt(t *testing.T) {
	harms := map[string]func(*scene, string){
		"lost":    func(s *scene, object string) { s.remove(object) },
		"flipped": func(s *scene, object string) { s.flip(object, 30) },
		"short":   func(s *scene, object string) { s.cut(object, 30) },
	}
	for name, harm := range harms {
		for _, by := range []string{"a repair", "a fold"} {
			t.Run(name+", by "+by, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newScene(t)
					named := s.produce(2)
					second := s.Duplicate(named)
					s.produce(1)
					s.Must(s.sweep())
					harm(s, named)
					if report := s.check(); !strings.Contains(report.Summary(), named) {
						t.Errorf("the check does not name the damage:\n%s", report.Summary())
					}

					if by == "a fold" {
						s.fold()
					} else if report := s.repair(); report.Violations > 0 || !strings.Contains(report.Summary(), "from "+second) {
						t.Fatal(report.Summary())
					}
					s.expectWhole(nil)
				})
			})
		}
	}
}

func TestTheCopyOfTheNewestSegmentShowsThatTheBucketIsNoOldCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.grow(1)
		s.record(time.Minute)
		newest := s.produce(1)
		s.Duplicate(newest)
		s.remove(newest)
		s.expectNoLoss("the loss of the newest segment")
	})
}
