package compactor

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/state/crew"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/fold"
	"github.com/tarnhq/tarn/test/tier"
)

// targetLag is what tables keep to when single compactors are slow. promisedLag leaves room beyond it.
const targetLag = 10 * time.Second

// A fleet is compactors whose metrics are summed.
type fleet struct {
	*scene
	nodes   map[string]*node
	metrics prometheus.Gatherers
}

func (s *scene) fleet(n int) *fleet {
	f := &fleet{scene: s, nodes: map[string]*node{}}
	for range n {
		f.add()
	}
	return f
}

func (f *fleet) add(options ...func(*Config)) {
	name, metrics := fmt.Sprintf("c%03d", len(f.nodes)), prometheus.NewRegistry()
	f.nodes[name] = f.start(name, append(options, func(cfg *Config) { cfg.Registerer = metrics })...)
	f.metrics = append(f.metrics, metrics)
}

// sum adds up a counter's series that have a label's value, or all of them if that is empty.
func (f *fleet) sum(name, value string) (sum float64) {
	for _, metrics := range f.metrics {
		families, err := metrics.Gather()
		f.must(err)
		for _, family := range families {
			for _, m := range family.Metric {
				if family.GetName() == name && (value == "" || m.Label[0].GetValue() == value) {
					sum += m.GetCounter().GetValue()
				}
			}
		}
	}
	return sum
}

// busy makes a topic of some bands. Sending what it returns puts events into nearly all of them.
func (s *scene) busy(bands int) []*topic.Topic {
	t := s.create("busy", int32(bands)*320, nil)
	all := make([]*topic.Topic, bands)
	for i := range all {
		all[i] = t
	}
	return all
}

// worstLag is flow for the result of busy.
func (s *scene) worstLag(d time.Duration, busy []*topic.Topic) (worst time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		s.flow(time.Millisecond, busy...)
		worst = max(worst, s.lag(busy[0]))
	}
	return worst
}

func (s *scene) events(t *topic.Topic) (n int) {
	for _, times := range s.sent[t.ID] {
		n += len(times)
	}
	return n
}

func TestNoRowIsFoldedTwiceWhileBandsAreDealtAgain(t *testing.T) {
	play(t, 1, func(s *scene) {
		busy := s.busy(12)
		f := s.fleet(1)
		var worst time.Duration
		for len(f.nodes) < 6 {
			for _, n := range f.nodes { // so that a round is under way half of the time
				n.store.SetFaults(objstore.Faults{MinDelay: 300 * time.Millisecond, MaxDelay: 400 * time.Millisecond})
			}
			worst = max(worst, s.worstLag(9*time.Second, busy))
			for range min(len(f.nodes), 6-len(f.nodes)) {
				f.add()
			}
		}
		worst = max(worst, s.worstLag(9*time.Second, busy))
		s.caughtUp(targetLag, busy[0])

		if moved := f.sum("tarn_compactor_moves_total", "balance"); moved < 12 {
			s.t.Errorf("only %v bands moved, so this shows nothing", moved)
		}
		rows, stale := f.sum("tarn_fold_rows_total", ""), f.sum("tarn_commit_proposals_total", "stale")
		if int(rows) != s.events(busy[0]) || stale > 0 || worst > targetLag {
			s.t.Errorf("%d events gave %v rows and %v stale proposals, and the table was %v behind", s.events(busy[0]), rows, stale, worst)
		}
	})
}

func TestACompactorReadsItsPartOfASegmentWithOneGet(t *testing.T) {
	play(t, 1, func(s *scene) {
		busy := s.busy(4)
		f := s.fleet(2)
		s.flow(10*time.Second, busy...)
		var mu sync.Mutex
		gets := map[string]int{}
		for name, n := range f.nodes {
			n.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
				if readsBlock(call) {
					mu.Lock()
					gets[name+" "+call.Name]++
					mu.Unlock()
				}
				return do()
			})
		}
		s.flow(20*time.Second, busy...)
		s.caughtUp(targetLag, busy[0])

		mu.Lock()
		defer mu.Unlock()
		all := 0
		for _, n := range gets {
			all += n
		}
		// A segment can come between two neighbours' reads of the catalog.
		if len(gets) < 100 || all > len(gets)*21/20 {
			s.t.Errorf("%d parts of segments took %d GETs", len(gets), all)
		}
	})
}

func TestOneSlowCompactorAfterAnotherKeepsNoTableFromItsTarget(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, seed, func(s *scene) {
				busy := s.busy(12)
				f := s.fleet(8)
				worst := s.worstLag(10*time.Second, busy)
				for _, band := range []index.Band{0, 5, 11, 0} { // the first has the table's commits too
					victim := f.nodes[s.plan()[band].Owner]
					s.flow(time.Duration(s.random.Int64N(int64(3*time.Second))), busy...)
					slownesses["store"](victim)
					worst = max(worst, s.worstLag(25*time.Second, busy))
					victim.store.SetFaults(objstore.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 200 * time.Millisecond})
					worst = max(worst, s.worstLag(40*time.Second, busy))
				}
				s.t.Logf("the table was %v behind at most, and %v bands were taken", worst, f.sum("tarn_compactor_moves_total", "overdue"))
				if worst > targetLag {
					s.t.Errorf("the table was %v behind", worst)
				}
			})
		})
	}
}

// Rounds take about as long as at the peak on one core. A late file would then often just miss a commit.
func TestATableWhoseRoundsAreLongKeepsItsTargetAtATakeover(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, seed, func(s *scene) {
				busy := s.busy(6)
				nodes := map[string]*node{}
				for i := range 6 {
					name := fmt.Sprint("c", i)
					nodes[name] = s.start(name, func(cfg *Config) { cfg.Store = slowBlocks{cfg.Store, 1200 * time.Millisecond} })
				}
				s.flow(20*time.Second+time.Duration(seed)*2*time.Second, busy...)
				slownesses["store"](nodes[s.plan()[3].Owner])
				worst := s.worstLag(20*time.Second, busy)
				s.t.Logf("the table was %v behind at most", worst)
				if worst > targetLag {
					s.t.Fail()
				}
			})
		})
	}
}

// unluckyBlocks is slowBlocks whose delay can change.
type unluckyBlocks struct {
	objstore.Store
	delay *atomic.Int64
}

func (s unluckyBlocks) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	return slowBlocks{s.Store, time.Duration(s.delay.Load())}.Get(ctx, name, r)
}

func TestOneUnluckyRoundMakesNoStaleProposalAndNoTableLate(t *testing.T) {
	const usual = 1500 * time.Millisecond
	for unlucky, wantTaken := range map[time.Duration]float64{2800 * time.Millisecond: 0, 4500 * time.Millisecond: 1} {
		t.Run(unlucky.String(), func(t *testing.T) {
			play(t, 1, func(s *scene) {
				busy := s.busy(2)
				f := s.fleet(0)
				var delays [3]atomic.Int64
				for i := range delays {
					delays[i].Store(int64(usual))
					f.add(func(cfg *Config) { cfg.Store = unluckyBlocks{cfg.Store, &delays[i]} })
				}
				s.flow(30*time.Second, busy...)
				delays[1].Store(int64(unlucky))
				worst := s.worstLag(fold.Period, busy)
				delays[1].Store(int64(usual))
				worst = max(worst, s.worstLag(20*time.Second, busy))

				taken, stale := f.sum("tarn_compactor_moves_total", "overdue"), f.sum("tarn_commit_proposals_total", "stale")
				if taken != wantTaken || stale > 0 || worst > targetLag {
					s.t.Errorf("%v bands were taken, %v proposals were stale, and the table was %v behind", taken, stale, worst)
				}
			})
		})
	}
}

func TestACompactorThatStaysSlowGetsNoWorkUntilItRecovers(t *testing.T) {
	play(t, 1, func(s *scene) {
		topics := s.mixed(nil)
		f := s.fleet(3)
		s.flowOnTime(10*time.Second, topics...)
		const sick = "c001"
		slownesses["store"](f.nodes[sick])
		s.flowOnTime(10*time.Second, topics...)
		for range 60 {
			s.flowOnTime(time.Second, topics...)
			if s.bandsOf(sick) > 0 {
				s.t.Fatalf("the plan is %v", s.plan())
			}
		}
		f.nodes[sick].store.SetFaults(objstore.Faults{})
		s.flowOnTime(maxProbeGap+stepEvery+5*time.Second, topics...)
		if s.bandsOf(sick) != 1 || len(s.slow()) > 0 {
			s.t.Errorf("the plan is %v, and the slow are %v", s.plan(), s.slow())
		}
	})
}

// Its probes are quick, so it gets work back. It must not do so every few seconds.
func TestACompactorThatIsSlowOnlyAtFoldingGetsWorkEverMoreSeldom(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		topics := s.mixed(nil)
		s.start("x", func(cfg *Config) { cfg.Store = slowBlocks{cfg.Store, 20 * time.Second} })
		f := s.fleet(2)
		s.flowOnTime(5*time.Minute, topics...)
		if taken := f.sum("tarn_compactor_moves_total", "overdue"); taken < 2 || taken > 3 {
			s.t.Errorf("it lost a band %v times", taken)
		}
	})
}

func TestABandThatIsSlowEverywhereDoesNotGoRound(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, nil)
		for i := range 12 {
			s.start(fmt.Sprint("c", i), func(cfg *Config) { cfg.Store = slowBlocks{cfg.Store, 5 * time.Second} })
		}
		owners := map[string]bool{}
		for range 60 {
			s.flow(time.Second, orders)
			owners[s.plan()[0].Owner] = true
		}
		delete(owners, "")
		if len(owners) > 1+maxTakes {
			s.t.Errorf("it went to %v", owners)
		}
		s.caughtUp(20*time.Second, orders)
	})
}

func TestManyCompactorsOnASlowStoreMoveNothingAndWriteLittle(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		const compactors, overload = 120, time.Minute
		busy := s.busy(63)
		f := s.fleet(compactors)
		s.flow(15*time.Second, busy...)
		before := s.plan()

		var mu sync.Mutex
		writes, probes := 0, 0
		count := func(n *int, is bool) {
			mu.Lock()
			defer mu.Unlock()
			if is {
				*n++
			}
		}
		for _, n := range f.nodes {
			slownesses["store"](n)
			n.catalog.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
				count(&writes, txn.Writes(catalog.Prefix(crew.Prefix)))
				return send()
			})
			n.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
				count(&probes, objstore.IsProbe(call.Name))
				return do()
			})
		}
		s.flow(overload, busy...)

		mu.Lock()
		defer mu.Unlock()
		s.t.Logf("%d reports and %d probes", writes, probes)
		if !maps.Equal(s.plan(), before) || len(s.slow()) > 0 {
			s.t.Errorf("the plan went from %v to %v, and the slow are %v", before, s.plan(), s.slow())
		}
		if writes > 4*len(before) || probes > compactors*int(overload/(5*time.Second)) {
			s.t.Errorf("they wrote %d reports and %d probes", writes, probes)
		}
	})
}

func TestThriftyCompactorsMakeFewerFilesWithinThePromisedLag(t *testing.T) {
	play(t, 1, func(s *scene) {
		topics := s.mixed(nil)
		first := s.start("x", func(cfg *Config) { cfg.Thrifty = true })
		s.start("y", func(cfg *Config) { cfg.Thrifty = true })
		s.flowOnTime(time.Minute, topics...)
		if wide, small := len(s.audit[topics[0].ID].files), len(s.audit[topics[1].ID].files); wide > 3*13 || small > 9 {
			s.t.Errorf("in a minute three bands made %d files, and a small table %d", wide, small)
		}
		slownesses["store"](first)
		s.flowOnTime(20*time.Second, topics...)
	})
}
