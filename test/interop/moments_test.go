package interop

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"regexp"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// price goes from int to double, both at the top and in a map of lists.
func TestEnginesGetNamesAndFilesOfOneMomentOrAnError(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1, StoreProfile: "none"})
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry), sr.HTTPClient(&http.Client{Timeout: harness.Timeout}))
	harness.Must(t, err)
	client, rows := c.Client(), int64(0)
	send := func(topic, fields, body string) {
		id, err := registry.RegisterSchema(t.Context(), topic+"-value", sr.Schema{Schema: `{"type":"record","name":"R","fields":[` + fields + `]}`}, -1, -1)
		harness.Must(t, err)
		value := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(id)), body...)
		harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: topic, Value: value}).FirstErr())
	}
	commit := func(kind, price string) (snapshot string) {
		field := `{"name":"price","type":"` + kind + `"}`
		send("orders", field+`,{"name":"items","type":{"type":"map","values":{"type":"array","items":
			{"type":"record","name":"I","fields":[`+field+`]}}}}`, price+"\x02\x02k\x02"+price+"\x00\x00")
		rows++
		harness.Eventually(t, func() error {
			table, err := c.Tables().Load(t.Context(), "tables.orders")
			if err != nil {
				return err
			}
			_, pending := table.Metadata.Properties.Pending()
			current := table.Metadata.Current()
			if current == nil || current.Summary.Rows < rows || pending > 0 {
				return fmt.Errorf("the table is at %+v, with %d rows to backfill", current, pending)
			}
			snapshot = fmt.Sprint(current.ID)
			return nil
		})
		return snapshot
	}
	right := func(e *engine, want, method string, args ...string) {
		t.Helper()
		if got := fmt.Sprint(e.do(method, args...).Values); got != want {
			t.Errorf("%s: %s %v gives %s, want %s", e.name, method, args, got, want)
		}
	}
	refused := func(e *engine, why, method string, args ...string) {
		t.Helper()
		if got, err := e.try(method, args...); err == nil || !regexp.MustCompile(why).MatchString(err.Error()) {
			t.Errorf("%s: %s %v gives %v, %v; want an error with %q", e.name, method, args, got.Values, err, why)
		}
	}

	c.CreateTopic("orders", 1)
	first := commit("int", "\x0a")
	duck, planned, spark := startEngine(t, c, "DuckDB"), startEngine(t, c, "PyIcebergPlanned"), startEngine(t, c, "Spark")
	awaitStream := func() {
		harness.Eventually(t, func() error {
			if got := spark.do("streamed").Rows; got != rows {
				return fmt.Errorf("the stream has given %d rows of %d", got, rows)
			}
			return nil
		})
	}
	duck.do("begin")
	planned.do("hold", "tables.orders")
	planned.do("hold", "live.orders")
	spark.do("follow")
	awaitStream()

	second := commit("double", "\x00\x00\x00\x00\x00\x00\x16\x40")
	awaitStream() // one that is running goes on
	const both, all = "[map[price:5] map[price:5.5]]", "true ORDER BY _kafka_offset"

	// Which error it is depends on how long ago the next snapshot came.
	refused(duck, "no-snapshot-is-that-old|changed since this transaction began", "values", "tables.orders", "price", all)
	duck.do("rollback")
	right(duck, both, "values", "tables.orders", "price", all)
	right(duck, "[map[price:5]]", "values", "tables.orders AT (VERSION => "+first+")", "price", all)

	refused(planned, "open the catalog anew", "held_values", "tables.orders", "price")
	refused(planned, "open the catalog anew", "held_values", "live.orders", "price")
	refused(planned, "before a backfill", "held_values", "tables.orders", "price", first)

	python := startEngine(t, c, "PyIceberg")
	python.do("hold", "tables.orders")
	refused(python, "Snapshot not found", "held_values", "tables.orders", "price", first)
	right(python, both, "held_values", "tables.orders", "price", second)
	for _, table := range []string{"tables.orders", "live.orders"} {
		right(python, "[map[items:map[k:[map[price_double:5]]]]]", "values", table, "items", "price < 5.2")
		right(python, "[map[items:map[k:[map[price_double:5.5]]]]]", "values", table, "items", "price > 5.2")
	}

	// No column has all of this field's values, so the files' name for the first would mislead.
	c.CreateTopic("shops", 1)
	for _, kind := range []string{`"int","logicalType":"time-millis"`, `"long","logicalType":"time-micros"`} {
		send("shops", `{"name":"slots","type":{"type":"array","items":{"type":"array","items":
			{"type":"record","name":"S","fields":[{"name":"opens","type":{"type":`+kind+`}}]}}}}`, "\x02\x02\x0a\x00\x00")
	}
	refused(python, "pyiceberg_cannot_read", "values", "live.shops", "slots", "true")

	flink := startEngine(t, c, "Flink")
	at := func(snapshot string) string {
		return "committed.orders /*+ OPTIONS('snapshot-id' = '" + snapshot + "') */"
	}
	refused(flink, "Cannot find schema", "values", at(first), "price", "true")
	right(flink, "[map[price:5]]", "values", at(second), "price", "_kafka_offset = 0")

	// Unless Flink has regard to case, it takes m.value.Value for m.value.
	c.CreateTopic("twins", 1)
	send("twins", `{"name":"n","type":"int"},
		{"name":"m","type":{"type":"map","values":{"type":"record","name":"A","fields":[{"name":"Value","type":"int"}]}}}`, "\x0a\x00")
	right(flink, "[map[n:5]]", "values", "live.twins", "n", "n > 1")

	// Java's library cannot read this filter as it has written it, so a plan must not repeat it.
	right(spark, both, "values", "live.orders", "price", "price < double('Infinity') ORDER BY _kafka_offset")
}
