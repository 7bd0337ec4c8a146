package interop

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const (
	tripsPerVersion = 1500
	// Spark reads in vectors only when no nested column is selected.
	flatColumns   = "_kafka_offset,seq,city,paid,speed,seen,note,tip"
	nestedColumns = "_kafka_offset,stops,tags"
)

// trips is one format's topic, and all that was sent to it.
type trips struct {
	format
	rows   []row
	values [][]byte
}

// send registers a version and produces trips in it.
func (ts *trips) send(t *testing.T, c *harness.Cluster, version int) {
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	schema, err := registry.CreateSchema(t.Context(), ts.topic+"-value", sr.Schema{Type: ts.typ, Schema: ts.versions[version]})
	harness.Must(t, err)
	encode := ts.encoder(t, ts.versions[version])
	var records []*kgo.Record
	for range tripsPerVersion {
		i := len(ts.rows)
		r := trip(i, version)
		value := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(schema.ID)), encode(i, r)...)
		r["_kafka_offset"] = i
		ts.rows, ts.values, records = append(ts.rows, r), append(ts.values, value), append(records, &kgo.Record{Topic: ts.topic, Value: value})
	}
	harness.Must(t, c.Client().ProduceSync(t.Context(), records...).FirstErr())
}

func (ts *trips) awaitCommit(t *testing.T, c *harness.Cluster) {
	harness.Eventually(t, func() error {
		table, err := c.Tables().Read(t.Context(), "tables."+ts.topic)
		if err == nil && int(table.Rows) < len(ts.rows) {
			return fmt.Errorf("%s has %d rows of %d", ts.topic, table.Rows, len(ts.rows))
		}
		return err
	})
}

// expect checks that a query finds just the trips from first up to end.
func (ts *trips) expect(e *engine, columns, where string, first, end int) {
	e.t.Helper()
	got := e.do("values", "tables."+ts.topic, columns, where).Values
	if len(got) != end-first {
		e.t.Fatalf("%s: %s has %d rows where %s, want %d", e.name, ts.topic, len(got), where, end-first)
	}
	slices.SortFunc(got, func(a, b row) int { return int(a["_kafka_offset"].(float64) - b["_kafka_offset"].(float64)) })
	for i, r := range ts.rows[first:end] {
		want := maps.Clone(r)
		maps.DeleteFunc(want, func(name string, _ any) bool { return !slices.Contains(strings.Split(columns, ","), name) })
		if got, want := marshal(e.t, got[i]), marshal(e.t, want); !bytes.Equal(got, want) {
			e.t.Fatalf("%s: %s has\n%s, want\n%s", e.name, ts.topic, got, want)
		}
	}
}

func TestEnginesReadTypedValuesAcrossASchemaChangeAndAMerge(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1, Grace: time.Minute})
	c.CreateTopic("orders", 1)
	var engines []*engine
	for _, name := range []string{"DuckDB", "PyIceberg", "Spark"} {
		engines = append(engines, startEngine(t, c, name))
	}
	var topics []*trips
	for _, f := range formats {
		c.CreateTopic(f.topic, 1)
		topics = append(topics, &trips{format: f})
	}
	harness.StayInOneHour()
	for version := range 2 {
		for _, ts := range topics {
			ts.send(t, c, version)
		}
		for _, ts := range topics {
			ts.awaitCommit(t, c)
		}
	}
	compare := func() {
		for _, ts := range topics {
			for _, e := range engines {
				ts.expect(e, flatColumns+ts.extra, "_kafka_value IS NULL", 0, len(ts.rows))
				ts.expect(e, nestedColumns, "_kafka_error IS NULL", 0, len(ts.rows))
				// Engines trust the statistics, so wrong ones would lose these rows.
				ts.expect(e, flatColumns, "seq <= 0", 0, 1)
				ts.expect(e, flatColumns, "speed >= 89940", len(ts.rows)-1, len(ts.rows))
				ts.expect(e, flatColumns, "tip IS NULL", 0, tripsPerVersion)
				ts.expect(e, flatColumns, fmt.Sprintf("note = '%s'", ts.rows[77]["note"]), 77, 78)
			}
		}
	}

	c.Kill("compactor-0") // so that each version still has its own files
	compare()
	c.Restart("compactor-0")
	for _, ts := range topics {
		harness.Eventually(t, func() error {
			table, err := c.Tables().Read(t.Context(), "tables."+ts.topic)
			if err == nil && len(table.Files) > 1 {
				return fmt.Errorf("%s still has %d files", ts.topic, len(table.Files))
			}
			return err
		})
		var consumed [][]byte
		c.Stream(ts.topic, func(r *kgo.Record) { consumed = append(consumed, r.Value) })
		if !slices.EqualFunc(consumed, ts.values, bytes.Equal) {
			t.Errorf("%s: the stream differs from what was produced", ts.topic)
		}
	}
	compare()
}
