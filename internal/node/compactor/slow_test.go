package compactor

import (
	"cmp"
	"context"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/crew"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/nodestats"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const promisedLag = 15 * time.Second

// slownesses leave a compactor working, and keep its lease alive.
var slownesses = map[string]func(*node){
	"store": func(n *node) {
		n.store.SetFaults(objstore.Faults{MinDelay: 2 * time.Second, MaxDelay: 3 * time.Second})
	},
	"catalog": func(n *node) { n.catalog.SetFaults(catalog.Faults{Latency: 1500 * time.Millisecond}) },
}

// slow returns the share of each compactor that has less than a full one.
func (s *scene) slow() map[string]int {
	shares, err := crew.ReadSlow(s.t.Context(), s.catalog)
	s.must(err)
	return shares
}

func (s *scene) plan() crew.Plan {
	item, err := catalog.Get(s.t.Context(), s.catalog, crew.PlanKey)
	s.must(err)
	return crew.DecodePlan(item.Value)
}

// bandsOf returns how many the stored plan gives to a compactor.
func (s *scene) bandsOf(name string) (n int) {
	for _, post := range s.plan() {
		if post.Owner == name {
			n++
		}
	}
	return n
}

// flowOnTime is flow, and fails as soon as a table is late.
func (s *scene) flowOnTime(d time.Duration, topics ...*topic.Topic) {
	s.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); {
		s.flow(time.Millisecond, topics...)
		for _, t := range topics {
			if lag := s.lag(t); lag > promisedLag {
				s.t.Fatalf("%s is %v behind; the plan is %v, and the slow are %v", t.Name, lag, s.plan(), s.slow())
			}
		}
	}
}

func TestOthersTakeTheWorkOfASlowCompactor(t *testing.T) {
	for signal, slow := range slownesses {
		t.Run(signal, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				topics := s.mixed(nil)
				owner, other := twoNames() // of the first band, and so of the wide table's commits
				sick := s.start(owner)
				s.start(other)
				s.flowOnTime(10*time.Second, topics...)

				slow(sick)
				s.flowOnTime(20*time.Second, topics...)
				if slow := s.slow(); !maps.Equal(slow, map[string]int{owner: 0}) || s.bandsOf(other) != len(s.plan()) {
					s.t.Errorf("the plan is %v, and the slow are %v", s.plan(), slow)
				}
			})
		})
	}
}

// A deafCatalog takes all requests. Once it is deaf, no reply or change comes back.
type deafCatalog struct {
	catalog.Catalog
	deaf atomic.Bool
}

func (c *deafCatalog) awaitReply(ctx context.Context) error {
	if c.deaf.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (c *deafCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	view, err := c.Catalog.Read(ctx, at, ranges...)
	return view, cmp.Or(c.awaitReply(ctx), err)
}

func (c *deafCatalog) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	result, err := c.Catalog.Commit(ctx, txn)
	if c.awaitReply(ctx) != nil {
		return catalog.Result{}, catalog.ErrUnknown
	}
	return result, err
}

func (c *deafCatalog) Watch(ctx context.Context, r catalog.Range, after catalog.Revision, deliver func([]catalog.Change)) error {
	return c.Catalog.Watch(ctx, r, after, func(changes []catalog.Change) {
		if c.awaitReply(ctx) == nil {
			deliver(changes)
		}
	})
}

func TestCompactorThatIsHeardButCannotHearIsAvoided(t *testing.T) {
	play(t, 1, func(s *scene) {
		topics := s.mixed(nil)
		owner, other := twoNames()
		sick := new(deafCatalog)
		s.start(owner, func(cfg *Config) {
			sick.Catalog = cfg.RawCatalog
			cfg.RawCatalog = sick
		})
		s.start(other)
		s.flowOnTime(10*time.Second, topics...)

		sick.deaf.Store(true)
		s.flowOnTime(20*time.Second, topics...)
		if s.bandsOf(other) != len(s.plan()) {
			s.t.Errorf("the plan is %v", s.plan())
		}
	})
}

func TestCompactorsThatAreAllSlowKeepTheirWork(t *testing.T) {
	play(t, 1, func(s *scene) {
		topics := s.mixed(nil)
		nodes := []*node{s.start("x"), s.start("y"), s.start("z")}
		s.flow(10*time.Second, topics...)
		before := s.plan()
		for _, n := range nodes {
			slownesses["store"](n)
		}
		s.flow(30*time.Second, topics...)
		if len(s.slow()) > 0 || !maps.Equal(s.plan(), before) {
			s.t.Errorf("the plan went from %v to %v, and the slow are %v", before, s.plan(), s.slow())
		}
	})
}

func TestDrainedCompactorWorksOnlyIfNoOtherDoes(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, nil)
		owner, other := twoNames()
		s.must(health.SetDrained(s.t.Context(), s.member, string(nodestats.Compactor), owner, true))
		healthy := s.start(other)
		time.Sleep(time.Second)
		drained := s.start(owner)
		drained.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if readsBlock(call) {
				s.t.Errorf("a drained compactor has touched %s", call.Name)
			}
			return do()
		})
		s.flowOnTime(20*time.Second, orders)

		drained.store.SetHook(nil)
		healthy.stop()
		s.flowOnTime(20*time.Second, orders)
	})
}
