package interop

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// A compacted file with rows of several hours is in a partition spec of its own.
func TestEnginesReadACompactedTable(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: 20 * time.Second, WrongClocks: true})
	setClocks := func(shift time.Duration) {
		for _, node := range c.Info().Nodes {
			c.SetClock(node.Name, shift)
		}
		c.Restart("broker-0", "compactor-0")
	}
	write := func(first, end int) {
		var records []*kgo.Record
		for key := first; key < end; key++ {
			records = append(records, &kgo.Record{Topic: "orders", Key: fmt.Append(nil, key), Value: fmt.Appendf(nil, "value %d", first)})
		}
		harness.Must(t, c.Client().ProduceSync(t.Context(), records...).FirstErr())
	}

	setClocks(-2 * time.Hour)
	c.CreateTopic("orders", 3, "cleanup.policy=compact", "max.compaction.lag.ms=1")
	write(0, 100)
	awaitSnapshot(t, c, "the old rows", func(s *iceberg.Snapshot) bool { return s.Summary.Rows == 100 })
	setClocks(0)
	write(60, 150)
	awaitSnapshot(t, c, "one compacted file", func(s *iceberg.Snapshot) bool { return s.Summary.Rows == 150 && s.Summary.AnyHour })
	altered, err := kadm.NewClient(c.Client()).AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Name: "cleanup.policy", Value: new("delete")}}, "orders")
	harness.Must(t, err)
	harness.Must(t, altered[0].Err)
	write(150, 170)
	awaitSnapshot(t, c, "a file of each spec", func(s *iceberg.Snapshot) bool { return s.Summary.Rows == 170 && s.Summary.Files > 1 })

	var replayed harness.Digest
	harness.Eventually(t, func() error {
		replayed = harness.Digest{}
		c.Stream("orders", replayed.Add)
		if replayed.Rows != 170 {
			return fmt.Errorf("a replay gives %d events", replayed.Rows)
		}
		return nil
	})
	for _, name := range []string{"DuckDB", "PyIceberg", "PyIcebergPlanned", "Polars", "ClickHouse", "Spark"} {
		e := startEngine(t, c, name)
		e.expect(replayed, "scan", "tables.orders")
		e.expect(replayed, "scan", "live.orders")
		if name != "DuckDB" && name != "Spark" {
			continue
		}
		recent := "_kafka_commit_time > '" + time.Now().Add(-time.Hour).UTC().Format(time.RFC3339) + "'"
		if rows := len(e.do("values", "tables.orders", "_kafka_offset", recent).Values); rows != 110 {
			t.Errorf("%s finds %d rows where %s, want 110", name, rows, recent)
		}
	}
}
