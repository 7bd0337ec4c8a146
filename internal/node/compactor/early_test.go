package compactor

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/test/tier"
)

// longRounds starts compactors whose GETs of segments take as long as each one's delay says.
func (s *scene) longRounds(n int, delay time.Duration) (*fleet, map[string]*atomic.Int64) {
	f, delays := s.fleet(0), map[string]*atomic.Int64{}
	for i := range n {
		own := new(atomic.Int64)
		own.Store(int64(delay))
		delays[fmt.Sprintf("c%03d", i)] = own
		f.add(func(cfg *Config) { cfg.Store = unluckyBlocks{cfg.Store, own} })
	}
	return f, delays
}

// All bands are late, and their files come at all stages between two commits. A compactor that has lost its band takes others now and then.
func TestLateFilesGetEarlyCommitsButFewMore(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		const overload = 3 * time.Minute
		busy := s.busy(4)
		_, delays := s.longRounds(4, 3*time.Second)
		s.flow(20*time.Second, busy...)
		worst := s.worstLag(time.Minute, busy)
		s.t.Logf("the table was %v behind at most", worst)
		if worst > targetLag {
			s.t.Fail()
		}

		for _, delay := range delays {
			delay.Store(int64(6 * time.Second))
		}
		before := s.table(busy[0]).Root.Commits
		var committers []string
		for range overload / time.Second {
			s.flow(time.Second, busy...)
			committers = slices.Compact(append(committers, s.plan()[0].Owner))
		}
		// Each committer begins with the leeway for three.
		allowed := uint64(overload/commit.Spacing)*6/5 + 1 + 3*uint64(len(committers))
		if commits := s.table(busy[0]).Root.Commits - before; commits > allowed {
			s.t.Errorf("it had %d commits", commits)
		}
	})
}

// Rounds take as long as at the peak. The first band has the table's commits too.
func TestLosingAMachineOfCompactorsKeepsThePromisedLag(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, seed, func(s *scene) {
				busy := s.busy(12)
				f, _ := s.longRounds(8, 1500*time.Millisecond)
				s.flow(20*time.Second+time.Duration(seed)*time.Second/2, busy...)
				plan := s.plan()
				for _, band := range []index.Band{0, 7} {
					lost := f.nodes[plan[band].Owner]
					lost.catalog.CutOff(true) // so its lease has to run out
					defer lost.catalog.CutOff(false)
				}
				worst := s.worstLag(25*time.Second, busy)
				s.t.Logf("the table was %v behind at most", worst)
				if worst > promisedLag {
					s.t.Fail()
				}
			})
		})
	}
}

func TestTheSlowestCompactorIsRelievedThoughUnluckyOnesHaveUsedUpTheRation(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		busy := s.busy(6)
		_, delays := s.longRounds(9, 0)
		s.flow(20*time.Second, busy...)
		plan := s.plan()
		for band := range index.Band(3) {
			delays[plan[band].Owner].Store(int64(3 * time.Second))
		}
		for deadline := time.Now().Add(time.Minute); len(s.slow()) < 3; s.flow(time.Second/4, busy...) {
			if time.Now().After(deadline) {
				s.t.Fatalf("only %v have lost work", slices.Sorted(maps.Keys(s.slow())))
			}
		}

		delays[plan[5].Owner].Store(int64(time.Minute))
		worst := s.worstLag(30*time.Second, busy)
		s.t.Logf("the table was %v behind at most", worst)
		if worst > targetLag+2*time.Second {
			s.t.Fail()
		}
	})
}
