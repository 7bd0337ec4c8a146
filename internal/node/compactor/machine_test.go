package compactor

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/crew"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/fold"
)

// A host is a compactor's machine. The test says whether it is full, and how long its rounds take.
type host struct {
	full  atomic.Bool
	delay atomic.Int64
}

func (h *host) configure(cfg *Config) {
	var busy, idle time.Duration
	last := time.Now()
	cfg.CPUTimes = func() (_, _ time.Duration) {
		if h.full.Load() {
			busy += time.Since(last)
		} else {
			idle += time.Since(last)
		}
		last = time.Now()
		return busy, idle
	}
	cfg.Store = unluckyBlocks{cfg.Store, &h.delay}
}

// hosted starts compactors with a band each, and returns the machine and the name of each band's owner.
func (s *scene) hosted(n int, flow func()) (hosts []*host, names []string) {
	f, byName := s.fleet(0), map[string]*host{}
	for range n {
		h := new(host)
		f.add(h.configure, func(cfg *Config) { byName[cfg.Name] = h })
	}
	flow()
	for band := range index.Band(n) {
		name := s.plan()[band].Owner
		if s.bandsOf(name) != 1 {
			s.t.Fatalf("the plan is %v", s.plan())
		}
		hosts = append(hosts, byName[name])
		names = append(names, name)
	}
	return hosts, names
}

func TestAnOverdueBandGoesToAMachineWithProcessorsToSpare(t *testing.T) {
	for _, roomy := range []int{0, 2, 3} { // only one of them has the first turn anyway
		t.Run(fmt.Sprint(roomy), func(t *testing.T) {
			play(t, 1, func(s *scene) {
				busy := s.busy(4)
				hosts, names := s.hosted(4, func() { s.flow(10*time.Second, busy...) })
				for i, h := range hosts {
					h.full.Store(i != roomy)
				}
				s.flow(2*fold.Period, busy...)
				hosts[1].delay.Store(int64(20 * time.Second))
				s.flow(10*time.Second, busy...)
				if s.plan()[1].Owner != names[roomy] {
					s.t.Errorf("only %s has room, and the plan is %v", names[roomy], s.plan())
				}
			})
		})
	}
}

// The compactors of a full machine all lose their bands together. It is then the only one with room.
func TestUnderOverloadNoMachineIsLeftIdle(t *testing.T) {
	for name, crowded := range map[string]bool{"was full": true, "is broken": false} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				busy := s.busy(6)
				hosts, names := s.hosted(6, func() { s.flow(10*time.Second, busy...) })
				for i, h := range hosts {
					h.full.Store(crowded || i >= 2)
				}
				s.flow(2*fold.Period, busy...)
				for _, h := range hosts[:2] {
					h.delay.Store(int64(20 * time.Second))
				}
				for began := time.Now(); s.bandsOf(names[0])+s.bandsOf(names[1]) > 0; s.flow(time.Millisecond, busy...) {
					if time.Since(began) > promisedLag {
						s.t.Fatalf("the plan is %v", s.plan())
					}
				}

				// Now another is overdue, for so long that its band must move even if only to a full machine.
				for _, h := range hosts[:2] {
					h.full.Store(false)
					if crowded {
						h.delay.Store(0)
					}
				}
				s.flow(fold.Period, busy...)
				hosts[5].delay.Store(int64(time.Minute))
				for began := time.Now(); s.plan()[5].Owner == names[5]; s.flow(time.Millisecond, busy...) {
					if time.Since(began) > promisedLag {
						s.t.Fatalf("the plan is %v", s.plan())
					}
				}
				owner := s.plan()[5].Owner
				_, resting := s.slow()[owner]
				if wentBack := resting && (owner == names[0] || owner == names[1]); wentBack != crowded {
					s.t.Errorf("the band went to %s, and the slow are %v", owner, s.slow())
				}
			})
		})
	}
}

// besideAnother gives the first band to owner, and has another compactor report overdue bands for ever.
func (s *scene) besideAnother(owner string, overdue ...index.Band) {
	_, err := s.catalog.Commit(s.t.Context(), catalog.Txn{Then: []catalog.Op{
		catalog.Put(MemberPrefix+"other", nil),
		catalog.Put(crew.ReportPrefix+"other", crew.Report{Overdue: overdue}.Encode()),
		catalog.Put(crew.PlanKey, crew.Plan{0: {Owner: owner}}.Encode()),
	}})
	s.must(err)
}

func TestBackfillGoesOnThoughAnotherCompactorStaysOverdue(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.grace = 20 * time.Second
		s.valueOf = wideValue
		orders := s.create("orders", 3, nil)
		s.register(orders, members(2)...)
		s.besideAnother("x", 9)
		h := new(host)
		h.full.Store(true)
		s.start("x", h.configure)
		s.send(orders) // one file, which no merge takes
		s.caughtUp(promisedLag, orders)

		s.register(orders, members(40)...)
		s.filled(2*time.Minute, orders, "m39")
	})
}

func TestMergesGiveWayToAnotherCompactorOnlyOnAFullMachine(t *testing.T) {
	t.Parallel()
	firstMerge := func(full bool, overdue ...index.Band) (after time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t, 1)
			s.grace = 20 * time.Second
			orders := s.create("orders", 3, nil)
			s.besideAnother("c000", overdue...)
			f, h, began := s.fleet(0), new(host), time.Now()
			h.full.Store(full)
			f.add(h.configure)
			// The files come due between two passes, so that the same pass finds them each time.
			s.flow(5*time.Second, orders)
			for f.sum("tarn_merge_files_total", "") == 0 {
				if time.Since(began) > time.Minute {
					t.Fatal("nothing is merged")
				}
				s.flow(time.Millisecond)
			}
			after = time.Since(began)
		})
		return after
	}
	const gaveWay = 3 * time.Second
	usual := firstMerge(false)
	if took := firstMerge(true, 9); took < usual+gaveWay {
		t.Errorf("on a full machine, beside an overdue band, the first merge came after %v, and usually does after %v", took, usual)
	}
	if took := max(firstMerge(true), firstMerge(false, 9)); took >= usual+gaveWay {
		t.Errorf("a merge that was in nobody's way came after %v, and usually does after %v", took, usual)
	}
}
