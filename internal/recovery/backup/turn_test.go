package backup

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
)

// Each new holder would read the next Image again, from a catalog that is overloaded already.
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
					s.write(n.member, catalog.Put(fmt.Sprint("quotas/", i), value(time.Now())))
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
			t.Fatal("the transcript stood still")
		}
		var verdict error
		if holders > steps {
			verdict = fmt.Errorf("%d holders made only %d steps", holders, steps)
		}
		knownbug.Shows(t, verdict)
	})
}
