package interop

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestDuckDBsTimeTravelGivesTheRowsOfThatTimeOrAnError(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1})
	began := time.Now()
	orders := c.Feed("orders", 1)
	harness.Must(t, orders.Send(10))
	awaitCommit(t, c, orders)
	table, err := c.Tables().Load(t.Context(), "tables.orders")
	harness.Must(t, err)
	committed := time.UnixMilli(table.Metadata.Current().TimeMs)
	harness.Must(t, orders.Send(10))
	awaitCommit(t, c, orders)

	duck := startEngine(t, c, "DuckDB")
	text := func(at time.Time) string { return at.UTC().Format("2006-01-02 15:04:05.000") }
	duck.expect(harness.Digest{Rows: 10}, "count_at", "tables.orders", text(committed))
	longAgo := []time.Time{began.Add(-time.Minute), began.Add(-24 * time.Hour), time.Date(1960, 1, 1, 0, 0, 0, 0, time.UTC)}
	for name, times := range map[string][]time.Time{"tables.orders": longAgo, "live.orders": append(longAgo, committed)} {
		for _, at := range times {
			if got, err := duck.try("count_at", name, text(at)); err == nil {
				t.Errorf("%s has %d rows as of %s, when it had no snapshot", name, got.Rows, text(at))
			}
		}
		_, want := orders.Acked()
		duck.expect(want, "scan", name)
	}
}

// A slow load is enough to let a commit in between.
func TestDuckDBsFirstQueryFindsTheStoreThoughACommitCameAfterItBegan(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1})
	orders := c.Feed("orders", 1)
	harness.Must(t, orders.Send(10))
	awaitCommit(t, c, orders)
	_, before := orders.Acked()

	duck := startEngine(t, c, "FreshDuckDB")
	duck.do("begin")
	harness.Must(t, orders.Send(10))
	awaitCommit(t, c, orders)
	// Which snapshot it takes depends on its clock and the cluster's.
	_, after := orders.Acked()
	if got := duck.do("scan", "tables.orders").Digest; got != before && got != after {
		t.Errorf("got %+v, want %+v or %+v", got, before, after)
	}
}
