package restore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestNodesJoinARestartedCatalogAgainWithoutExiting(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 2, Compactors: 1})
	w := newWitness(t, c)
	stop := w.flow(c)
	w.awaitAcks()
	pids := map[string]int{}
	for _, name := range []string{"broker-0", "broker-1", "compactor-0"} {
		pids[name] = c.Node(name).PID
	}

	// The second restart meets parts that were themselves made again.
	for restarts := 1; restarts <= 2; restarts++ {
		c.Kill("catalog-0")
		c.Restart("catalog-0")
		harness.Eventually(t, func() error {
			for name := range pids {
				log := c.Node(name).LogTail(10_000)
				if starts := strings.Count(log, " is ready"); starts <= restarts {
					return fmt.Errorf("%s has joined %d times, after %d restarts of the catalog", name, starts, restarts)
				}
			}
			return nil
		})
		w.awaitAcks()
	}
	for name, pid := range pids {
		if now := c.Node(name).PID; now != pid {
			t.Errorf("%s was process %d, and is now %d", name, pid, now)
		}
	}
	stop()
	w.check(c)
}
