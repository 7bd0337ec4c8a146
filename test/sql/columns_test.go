package sql

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/table/query"
	"github.com/tarnhq/tarn/test/harness"
)

const visitSchema = `{"type": "object", "properties": {"filename": {"type": "string"}, "total": {"type": "integer"}}}`

func TestSelectStarAndOriginalValues(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1, StoreProfile: "none"})
	c.CreateTopic("visits", 1)
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	_, err = registry.RegisterSchema(t.Context(), "visits-value", sr.Schema{Schema: visitSchema, Type: sr.TypeJSON}, -1, -1)
	harness.Must(t, err)

	values := [][]byte{
		[]byte(`{"filename":"a","total":10}`),
		[]byte(`{ "total": 20, "tip": 5.50, "filename": "\u00e9" }`),
		[]byte("not JSON \xff"),
		{},
		nil,
	}
	client := c.Client()
	var want []string
	for _, value := range values {
		harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "visits", Value: value}).FirstErr())
		want = append(want, fmt.Sprintf("%X", value))
	}
	want[len(want)-1] = "NULL"
	s := open(t, c, query.Config{Sandbox: true}) // as the console's SQL is
	s.await("visits", len(values))

	const own = "_kafka_partition,_kafka_offset,_kafka_timestamp,_kafka_commit_time,_kafka_key,_kafka_headers,_kafka_value,_kafka_error"
	columns := func(table string) string {
		return "SELECT string_agg(column_name) FROM (DESCRIBE SELECT * FROM " + table + ")"
	}
	for _, table := range []string{"live.visits", "tables.visits"} {
		s.want(columns(table), "filename,total,"+own+",_kafka_extra")
		s.want("SELECT hex(_kafka_original) FROM "+table+" ORDER BY _kafka_offset", strings.Join(want, "\n"))
		s.want("SELECT decode(v._KAFKA_ORIGINAL) FROM "+table+" v WHERE total = 20", string(values[1]))
	}
	s.want("SELECT total FROM visits WHERE contains(hex(_kafka_original), hex('5.50'))", "20")
	s.want("SELECT count(*) FROM visits a JOIN tables.visits b ON a._kafka_original = b._kafka_original", "4")
	s.want("SELECT count(_kafka_original) FROM visits WHERE _kafka_offset > 100", "0")
	if _, _, err := s.try("SELECT _kafka_render('/etc/passwd', 0, 0)"); err == nil {
		t.Error("a row was rendered from a file that is no table's")
	}

	// Microseconds in place of milliseconds are a common mistake.
	const micros = 1_800_000_000_000_000
	late := &kgo.Record{Topic: "visits", Value: values[0], Timestamp: time.UnixMilli(micros)}
	harness.Must(t, client.ProduceSync(t.Context(), late).FirstErr())
	s.want("SELECT count(_kafka_raw_timestamp) FROM visits", "1")
	s.await("visits", len(values)+1)
	s.want(columns("tables.visits"), "filename,total,"+own+",_kafka_raw_timestamp,_kafka_extra")
	s.want("SELECT count(*) FROM tables.visits WHERE _kafka_raw_timestamp IS NULL", fmt.Sprint(len(values)))
}
