package interop

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The files have "price" for the integers, and engines must go by field ids to find the fraction.
func TestEnginesFindAFieldsNameOnlyOnAColumnWithAllItsValues(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1, StoreProfile: "none"})
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	harness.Must(t, registry.SetCompatibility(t.Context(), sr.SetCompatibility{Level: sr.CompatNone})[0].Err)
	client := c.Client()
	send := func(topic string, schema sr.Schema, body string) {
		id, err := registry.RegisterSchema(t.Context(), topic+"-value", schema, -1, -1)
		harness.Must(t, err)
		value := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(id)), body...)
		harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: topic, Value: value}).FirstErr())
	}
	order := func(kind, more string) sr.Schema {
		return sr.Schema{Schema: `{"type":"record","name":"R","fields":[{"name":"price","type":"` + kind + `"},
			{"name":"place","type":{"type":"record","name":"P","fields":[{"name":"lat","type":"` + kind + `"}]}}` + more + `]}`}
	}
	note := func(more string) sr.Schema {
		return sr.Schema{Type: sr.TypeJSON, Schema: `{"properties":{"id":{"type":"integer"}` + more + `}}`}
	}
	awaitTable := func(topic string, rows int64) {
		harness.Eventually(t, func() error {
			table, err := c.Tables().Load(t.Context(), "tables."+topic)
			if err != nil {
				return err
			}
			_, pending := table.Metadata.Properties.Pending()
			if current := table.Metadata.Current(); current == nil || current.Summary.Rows < rows || pending > 0 {
				return fmt.Errorf("%s is at %+v, with %d rows to backfill", topic, current, pending)
			}
			return nil
		})
	}

	c.CreateTopic("orders", 1)
	c.CreateTopic("notes", 1)
	send("orders", order("int", ""), "\x0a\x0a")
	send("notes", note(""), `{"id":1,"other":true}`)
	awaitTable("orders", 1)
	awaitTable("notes", 1)
	engines := []*engine{startEngine(t, c, "DuckDB"), startEngine(t, c, "PyIceberg"), startEngine(t, c, "Spark")}

	c.Kill("compactor-0")
	const fiveAndAHalf = "\x00\x00\x00\x00\x00\x00\x16\x40"
	send("orders", order("double", `,{"name":"tip","type":"int","default":7}`), fiveAndAHalf+fiveAndAHalf+"\x10")
	// Its older file gains nothing, so its name returns without a file being replaced.
	send("notes", note(`,"tip":{"type":"integer"}`), `{"id":2,"tip":3}`)
	for _, e := range engines {
		for _, name := range []string{"price", "place.lat", "tip"} {
			if got, err := e.try("values", "live.orders", name, "_kafka_offset >= 0"); err == nil {
				t.Errorf("%s: before the backfill %s gives %v", e.name, name, got.Values)
			}
		}
	}
	live, err := c.Tables().Load(t.Context(), "live.orders")
	harness.Must(t, err)
	if why := live.Metadata.Properties.WithheldNames(); len(why) != 3 || !strings.Contains(why["place.lat"], "backfilled") {
		t.Errorf("the table says %v", why)
	}

	c.Restart("compactor-0")
	awaitTable("orders", 2)
	awaitTable("notes", 2)
	for _, e := range engines {
		for _, namespace := range []string{"tables.", "live."} {
			for _, q := range []struct{ table, columns, where, want string }{
				{"orders", "price,tip", "price < 5.2", "[map[price:5 tip:7]]"},
				{"orders", "price,tip", "price > 5.2", "[map[price:5.5 tip:8]]"},
				{"orders", "place", "place.lat > 5.2", "[map[place:map[lat:5.5]]]"},
				{"orders", "place", "place.lat < 5.2", "[map[place:map[lat:5 lat_int:5]]]"},
				{"notes", "tip", "id = 2", "[map[tip:3]]"},
			} {
				if got := fmt.Sprint(e.do("values", namespace+q.table, q.columns, q.where).Values); got != q.want {
					t.Errorf("%s: %s of %s%s where %s are %s, want %s", e.name, q.columns, namespace, q.table, q.where, got, q.want)
				}
			}
		}
	}

	// Like a streaming read, this takes the files that were appended, and not those that replaced them.
	spark := engines[2]
	got, err := spark.try("values", "tables.orders.changes", "price", "_kafka_offset = 0")
	cure := regexp.MustCompile(`stream-from-timestamp-to-(\d+)`).FindStringSubmatch(fmt.Sprint(err))
	if cure == nil {
		t.Fatalf("an incremental read of a file that lacks the column gives %v, %v", got.Values, err)
	}
	if got := fmt.Sprint(spark.do("stream_from", cure[1], "price,tip").Values); got != "[map[price:5.5 tip:8]]" {
		t.Errorf("a stream from the time that the error names gives %s", got)
	}
	if got, err := spark.try("stream_from", "1", "price,tip"); !strings.Contains(fmt.Sprint(err), cure[0]) {
		t.Errorf("a stream from before that time gives %v, %v", got.Values, err)
	}
}
