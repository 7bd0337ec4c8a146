package interop

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// Holes bring two kinds of snapshot that engines see nowhere else: an append with
// no file, and an overwrite.
func TestEnginesReadATableWithHoles(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: 10 * time.Minute}) // no merge gets in the way
	feed := c.Feed("orders", 3)
	var engines []*engine
	for _, name := range []string{"Spark", "DuckDB", "PyIceberg", "Polars", "ClickHouse"} {
		engines = append(engines, startEngine(t, c, name))
	}
	spark := engines[0]
	spark.do("follow")
	expect := func(want harness.Digest) {
		t.Helper()
		for _, e := range engines {
			e.expect(want, "scan", "tables.orders")
			e.expect(want, "scan", "live.orders")
		}
	}
	var holes int64
	awaitHoles := func(more int64) {
		holes += more
		awaitSnapshot(t, c, "the holes", func(s *iceberg.Snapshot) bool { return s.Summary.Holes == holes })
	}
	skip := func() {
		harness.Must(t, c.HoleMaker("orders").Skip(t.Context(), 1, 1000, func(record.Offset) {}))
		awaitHoles(1000)
	}

	skip()
	expect(harness.Digest{})
	harness.Must(t, feed.Send(500))
	awaitCommit(t, c, feed)
	skip()
	_, acked := feed.Acked()
	expect(acked)

	left := harness.Digest{}
	superseded := func(offset int64) bool { return offset%3 != 0 }
	c.Stream("orders", func(r *kgo.Record) {
		if !superseded(r.Offset) {
			left.Add(r)
		}
	})
	dropped, err := c.HoleMaker("orders").Drop(t.Context(), func(e *tablefile.Event) hole.Cause {
		if superseded(int64(e.Offset)) {
			return hole.Compacted
		}
		return hole.None
	})
	harness.Must(t, err)
	awaitHoles(dropped)
	expect(left)

	// A stream has each row once, from the append that brought it.
	harness.Must(t, feed.Send(500))
	_, acked = feed.Acked()
	harness.Eventually(t, func() error {
		if streamed := spark.do("streamed").Digest; streamed != acked {
			return fmt.Errorf("Spark has streamed %+v of %+v", streamed, acked)
		}
		return nil
	})
}
