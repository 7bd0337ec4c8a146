package interop

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// Each engine keeps its session, and whatever it has cached, throughout.
func TestEnginesFollowATableThroughAnUpgradeABackfillAndDeleteRecords(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1, Release: "0abc5be", Grace: time.Minute})
	c.CreateTopic("orders", 1)
	var engines []*engine
	for _, name := range []string{"DuckDB", "PyIceberg", "Spark", "Polars", "ClickHouse"} {
		engines = append(engines, startEngine(t, c, name))
	}
	client, sent := c.Client(), 0
	send := func(n int) {
		var records []*kgo.Record
		for range n {
			records = append(records, &kgo.Record{Topic: "orders", Value: fmt.Appendf(nil, `{"order_id":%d,"place":{"city":"oslo"}}`, sent)})
			sent++
		}
		harness.Must(t, client.ProduceSync(t.Context(), records...).FirstErr())
	}
	tables := c.Tables()
	await := func(rows int, caughtUp bool) {
		harness.Eventually(t, func() error {
			table, err := tables.Load(t.Context(), "tables.orders")
			if err != nil {
				return err
			}
			pending, snapshot := table.Metadata.Properties.PendingRows, table.Metadata.Current()
			if snapshot == nil || snapshot.Summary.Rows != int64(rows) || caughtUp && (pending == nil || *pending > 0) {
				return fmt.Errorf("the table has %+v and %+v", snapshot, table.Metadata.Properties)
			}
			return nil
		})
	}
	// expect gives every engine SELECT *, and wants the columns' names and the sum of one of them.
	expect := func(table, summed string, columns []any, rows, sum int) {
		t.Helper()
		want := row{"columns": columns, "rows": float64(rows), "sum": float64(sum)}
		for _, e := range engines {
			if got := e.do("star", table, summed).Values[0]; !reflect.DeepEqual(got, want) {
				t.Errorf("%s finds in %s\n%v, want\n%v", e.name, table, got, want)
			}
		}
	}
	sum := func(first, end int) int { return (first + end - 1) * (end - first) / 2 }
	own := []any{"_kafka_partition", "_kafka_offset", "_kafka_timestamp", "_kafka_commit_time", "_kafka_key", "_kafka_headers", "_kafka_value", "_kafka_error"}
	shown := append(append([]any{"order_id", "place"}, own...), "_kafka_extra")

	send(100)
	await(100, false)
	expect("tables.orders", "order_id", append(own[:len(own):len(own)], "_kafka_shape", "_kafka_raw_timestamp"), 100, 0)

	// Files of both levels, side by side. The table cannot tell yet that it has no raw timestamps.
	c.Kill("compactor-0")
	c.Upgrade()
	send(100)
	incomplete := []any{"order_id_incomplete", "place_incomplete"} // the older rows lack them
	expect("live.orders", "order_id_incomplete", append(append(incomplete, own...), "_kafka_raw_timestamp", "_kafka_extra"), 200, sum(100, 200))
	for _, e := range engines[1:3] {
		if got := e.do("properties", "live.orders").Values[0]; got["tarn.backfill.pending-rows"] != "100" {
			t.Errorf("%s finds the properties %v", e.name, got)
		}
	}

	c.Restart("compactor-0")
	await(200, true)
	expect("tables.orders", "order_id", shown, 200, sum(0, 200))

	var offsets kadm.Offsets
	offsets.AddOffset("orders", 0, 150, -1)
	deleted, err := kadm.NewClient(client).DeleteRecords(t.Context(), offsets)
	harness.Must(t, err, deleted.Error())
	await(50, true)
	expect("tables.orders", "order_id", shown, 50, sum(150, 200))
	expect("live.orders", "order_id", shown, 50, sum(150, 200))
}
