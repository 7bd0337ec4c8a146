package interop

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// awaitCommit waits until the committed table has all that was acknowledged.
func awaitCommit(t *testing.T, c *harness.Cluster, feed *harness.Feed) {
	t.Helper()
	_, acked := feed.Acked()
	awaitSnapshot(t, c, "all rows", func(s *iceberg.Snapshot) bool { return s.Summary.Rows >= acked.Rows })
}

func awaitSnapshot(t *testing.T, c *harness.Cluster, what string, want func(*iceberg.Snapshot) bool) {
	t.Helper()
	tables := c.Tables()
	harness.Eventually(t, func() error {
		table, err := tables.Load(t.Context(), "tables.orders")
		if s := table.Metadata.Current(); err == nil && (s == nil || !want(s)) {
			return fmt.Errorf("waiting for a snapshot with %s, but the current one is %+v", what, s)
		}
		return err
	})
}

func TestEnginesReadWhatConsumersRead(t *testing.T) {
	tier.Outside(t)
	for _, name := range []string{"DuckDB", "PyIceberg", "Spark"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Compactors: 1})
			feed := c.Feed("orders", 350) // more than one band of lanes
			e := startEngine(t, c, name)
			e.expect(harness.Digest{}, "scan", "tables.orders")
			e.expect(harness.Digest{}, "scan", "live.orders")

			cutoff := time.Now().Add(-12 * time.Hour)
			compare := func(table string) harness.Digest {
				t.Helper()
				var all, late harness.Digest
				c.Stream("orders", func(r *kgo.Record) {
					if all.Add(r); r.Timestamp.Before(cutoff) {
						late.Add(r)
					}
				})
				if _, acked := feed.Acked(); all != acked || late.Rows == 0 {
					t.Fatalf("consumed %+v, of which %d late, but produced %+v", all, late.Rows, acked)
				}
				e.expect(all, "scan", table)
				e.expect(late, "scan", table, cutoff.UTC().Format("2006-01-02T15:04:05-07:00"))
				e.expect(harness.Digest{Rows: all.Rows}, "count", table)
				return all
			}

			for range 3 {
				harness.Must(t, feed.Send(2000))
				_, acked := feed.Acked()
				e.expect(acked, "scan", "live.orders")
				awaitCommit(t, c, feed)
			}
			committed := compare("tables.orders")

			c.Kill("compactor-0")
			for range 2 {
				harness.Must(t, feed.Send(2000))
				compare("live.orders")
			}
			e.expect(committed, "scan", "tables.orders")

			// An engine may refuse by itself, from the list of endpoints.
			if _, err := e.try("write", "tables.orders"); err == nil || !regexp.MustCompile("read-only|does not support endpoint").MatchString(err.Error()) {
				t.Errorf("a write was not clearly refused: %v", err)
			}
			c.Restart("compactor-0")
			awaitCommit(t, c, feed)
			compare("tables.orders")
		})
	}
}

// DuckDB then goes back to an earlier snapshot.
func TestDuckDBReadsATableAsItWasWhenItsTransactionBegan(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1})
	feed, duck := c.Feed("orders", 3), startEngine(t, c, "DuckDB")
	harness.Must(t, feed.Send(100))
	awaitCommit(t, c, feed)
	_, before := feed.Acked()
	duck.do("pin", "live.orders")
	harness.Must(t, feed.Send(100))
	awaitCommit(t, c, feed)
	duck.expect(before, "resume", "tables.orders")
}

func TestQueriesAndStreamsDoNotNoticeMerges(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 2, Grace: time.Minute}) // files first merge at this age
	feed, tables := c.Feed("orders", 30), c.Tables()
	duck, spark := startEngine(t, c, "DuckDB"), startEngine(t, c, "Spark")
	spark.do("follow")
	for range 3 {
		harness.Must(t, feed.Send(1000))
		awaitCommit(t, c, feed)
	}

	before, err := tables.Read(t.Context(), "tables.orders")
	harness.Must(t, err)
	duck.do("pin", "tables.orders")
	stop := feed.Flow(50)
	harness.Eventually(t, func() error {
		now, err := tables.Read(t.Context(), "tables.orders")
		if err == nil && !slices.ContainsFunc(before.Files, func(f iceberg.DataFile) bool { return !slices.Contains(now.Objects, f.Object) }) {
			return fmt.Errorf("none of the first %d files has been merged", len(before.Files))
		}
		return err
	})
	duck.expect(before.Digest, "resume", "tables.orders")
	stop()

	harness.Must(t, feed.Send(1000))
	awaitCommit(t, c, feed)
	_, acked := feed.Acked()
	var streamed harness.Digest
	harness.Eventually(t, func() error {
		if streamed = spark.do("streamed").Digest; streamed.Rows < acked.Rows {
			return fmt.Errorf("Spark has streamed %d rows of %d", streamed.Rows, acked.Rows)
		}
		return nil
	})
	if streamed != acked {
		t.Errorf("Spark streamed %+v, want %+v", streamed, acked)
	}
	if got := strings.Join(spark.do("operations", "tables.orders").Operations, " "); got != "append replace" {
		t.Errorf("Spark sees snapshots of the kinds %q", got)
	}
	spark.expect(acked, "scan", "tables.orders")
	duck.expect(acked, "scan", "tables.orders")
}
