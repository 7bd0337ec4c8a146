package interop

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// Every node is ahead of this machine, on which DuckDB runs.
func TestDuckDBWithASlowClockReadsTheNewestSnapshotOrFails(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	// The first snapshot is dated by the right time, so that the slow clock finds one.
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none", WrongClocks: true})
	orders := c.Feed("orders", 1)
	commit := func() time.Time {
		harness.Must(t, orders.Send(10))
		awaitCommit(t, c, orders)
		table, err := c.Tables().Load(t.Context(), "tables.orders")
		harness.Must(t, err)
		return time.UnixMilli(table.Metadata.Current().TimeMs)
	}
	first := commit()
	duck := startEngine(t, c, "FreshDuckDB")
	duck.expect(harness.Digest{Rows: 10}, "count", "tables.orders")

	const slowBy = 10 * time.Minute // from 15 on, the store refuses its requests
	for _, node := range c.Info().Nodes {
		c.SetClock(node.Name, slowBy)
	}
	c.Restart("broker-0", "compactor-0")
	second := commit()
	if time.Until(second) < slowBy/2 {
		t.Fatalf("the second snapshot is dated %v, which is not ahead of this machine", second)
	}

	// The old snapshot may be read for ten seconds after its successor's date. The agreed time is a few seconds coarse.
	harness.Eventually(t, func() error {
		isDue := time.Now().Add(slowBy).After(second.Add(15 * time.Second))
		got, err := duck.try("count", "tables.orders")
		if err == nil && isDue {
			t.Fatalf("a plain query counts %d rows of 20", got.Rows)
		}
		if err == nil || !strings.Contains(err.Error(), "Set the clock right") {
			return fmt.Errorf("a plain query gives %d rows, and %v", got.Rows, err)
		}
		return nil
	})
	duck.expect(harness.Digest{Rows: 20}, "count", "live.orders")
	duck.expect(harness.Digest{Rows: 10}, "count_at", "tables.orders", first.UTC().Format("2006-01-02 15:04:05.000"))

	// The error names this way to read the table as of a transaction's start.
	duck.do("ignore_metadata_log")
	duck.expect(harness.Digest{Rows: 10}, "count", "tables.orders")
}
