package restore

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/node/admin"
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

// A request to the store that hangs gives no error, and the lease lasts for another minute.
func TestNodesThatCannotCheckARestartedCatalogAreNotReady(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1})
	w := newWitness(t, c)
	stop := w.flow(c)
	w.awaitAcks()

	c.SetStoreMode(s3.ModeHang)
	c.Restart("catalog-0")
	for _, name := range workers(c) {
		harness.Eventually(t, func() error {
			err := admin.Client{HTTP: c.HTTP()}.Ready(t.Context(), c.Node(name).Admin)
			if err == nil || !strings.Contains(err.Error(), "has yet to be checked") {
				return errors.Join(fmt.Errorf("%s does not say that it waits for a check", name), err)
			}
			return nil
		})
	}

	c.SetStoreMode(s3.ModeServe)
	w.awaitAcks()
	harness.Must(t, c.Up.WaitReady(t.Context()))
	stop()
	w.check(c)
}
