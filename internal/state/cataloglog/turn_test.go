package cataloglog

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog/logtest"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Each new holder would read the next log object again, from a catalog that is overloaded already.
func TestTheTurnSeldomPassesWhileTheCatalogIsSlowForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const span = 5 * time.Minute
		s := newScene(t)
		nodes := []*node{s.node(true), s.node(false), s.node(false), s.node(false), s.node(false)}
		var writers sync.WaitGroup
		defer writers.Wait()
		began := time.Now()
		for i, n := range nodes {
			n.catalog.SetFaults(catalog.Faults{Latency: 200 * time.Millisecond})
			s.run(n)
			writers.Go(func() {
				for time.Since(began) < span {
					s.Write(n.member, catalog.Put(fmt.Sprint("quotas/", i), logtest.Value(time.Now())))
				}
			})
		}

		var holders, steps int
		for last := nodes[0].turn.current(); time.Since(began) < span; time.Sleep(50 * time.Millisecond) {
			now := nodes[0].turn.current()
			if now.holderRevision != last.holderRevision {
				holders++
			}
			if now.through != last.through {
				steps++
			}
			last = now
		}
		if steps == 0 {
			t.Fatal("the catalog log stood still")
		}
		t.Logf("%d holders made %d steps", holders, steps)
		if holders > steps/10 {
			t.Error("the turn passed too often")
		}
	})
}

// Each time that it has the turn, changes wait until a broker has taken that back.
func TestACompactorThatKeepsLosingTheTurnTakesItEverMoreSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		compactor, broker := s.node(true), s.node(false)
		compactor.store.SetFaults(objstore.Faults{MinDelay: 1500 * time.Millisecond, MaxDelay: 1500 * time.Millisecond})
		s.run(compactor)
		s.run(broker)
		takings := func(span time.Duration) (n int) {
			had := false
			for began := time.Now(); time.Since(began) < span; time.Sleep(100 * time.Millisecond) {
				s.Change(broker.member)
				has := broker.turn.current().holder.Node == compactor.turn.node
				if has && !had {
					n++
				}
				had = has
			}
			return n
		}
		n := takings(2 * time.Minute)
		t.Logf("it took the turn %d times in two minutes", n)
		if n == 0 || n > 6 {
			t.Fail()
		}

		compactor.store.SetFaults(objstore.Faults{})
		takings(3 * time.Minute)
		if held, _ := compactor.turn.held(); !held {
			t.Error("it does not get the turn back once it is well")
		}
	})
}

func TestNobodyWaitsForAHolderFromBeforeARestartOfTheCatalog(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			holder := s.node(true)
			stop := s.run(holder)
			must(0, holder.AwaitChange(s.Ctx, s.Change(holder.member)))
			stop()
			if restarted {
				s.Restart(s.Catalog)
			}

			next := s.node(false)
			s.run(next)
			began := time.Now()
			must(0, next.AwaitChange(s.Ctx, s.Change(next.member)))
			if waited := time.Since(began) >= keysTimeout; waited == restarted {
				t.Errorf("restarted: %v, and it waited for %v", restarted, time.Since(began))
			}
		})
	}
}
