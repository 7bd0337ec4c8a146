package compactor

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/live"
)

// A shop is one topic with its schemas, a compactor, and an engine that finds columns by their names.
type shop struct {
	*scene
	orders    *topic.Topic
	registry  *schema.Registry
	loader    *live.Loader
	compactor *node
	values    []string
}

func (s *scene) shop() *shop {
	x := &shop{scene: s, orders: s.create("orders", 1, nil)}
	x.registry = schema.New(schema.Config{Catalog: s.catalog, Cluster: s.member, Topics: s.topics, Logger: slog.Default()})
	_, err := x.registry.SetLevel(s.t.Context(), "orders-value", "NONE")
	s.must(err)
	var following sync.WaitGroup
	following.Go(func() { _ = s.member.Run(s.t.Context()) })
	s.t.Cleanup(following.Wait)
	x.loader = live.New(live.Config{
		Catalog: s.catalog, Store: s.store, Bucket: "tarn", Cluster: s.member, Topics: s.topics, Schemas: x.registry,
		MemoryBytes: 64 << 20, Logger: slog.Default(),
	})
	s.valueOf = func(_ *topic.Topic, _ int32, offset record.Offset) []byte { return []byte(x.values[offset]) }
	x.compactor = s.start("x")
	return x
}

func (x *shop) add(language shred.Type, text string) {
	x.t.Helper()
	_, err := x.registry.Register(x.t.Context(), "orders-value", schema.Draft{Type: language, Text: text})
	x.must(err)
}

func avroRecord(name string, fields ...string) string {
	return `{"type":"record","name":"` + name + `","fields":[` + strings.Join(fields, ",") + `]}`
}

func avroField(name, kind string) string { return `{"name":"` + name + `","type":` + kind + `}` }

// sendThrice has a value acknowledged three times.
func (x *shop) sendThrice(value string) {
	x.values = append(x.values, value, value, value)
	x.send(x.orders)
}

// settle waits until the table has every event, and no row is left to backfill. It calls each look meanwhile.
func (x *shop) settle(looks ...func()) {
	x.t.Helper()
	for deadline := time.Now().Add(30 * time.Minute); ; time.Sleep(time.Second) {
		x.load("live") // it gives the layout any new schema
		for _, look := range looks {
			look()
		}
		x.check()
		state := x.audit[x.orders.ID].root.Iceberg
		if x.lag(x.orders) == 0 && state.Backfill.Rows == 0 && state.LayoutVersion() == x.table(x.orders).Layout.Version {
			return
		}
		if time.Now().After(deadline) {
			x.t.Fatalf("the table has %+v to go", state.Backfill)
		}
	}
}

func (x *shop) asOfFirstEdition() { x.forgetLaterMembers(1) }

// forgetLaterMembers stores the layout without what a release of shred.Edition 1 did not know.
func (x *shop) forgetLaterMembers(edition int) {
	table := x.table(x.orders)
	text, err := json.Marshal(table.Layout)
	x.must(err)
	unknown := strings.NewReplacer(`"leftovers":`, `"-":`, `"allows":`, `"-":`)
	var layout tablefile.Layout
	x.must(json.Unmarshal([]byte(unknown.Replace(string(text))), &layout))
	layout.Edition = edition
	_, err = x.member.Commit(x.t.Context(), cluster.NoObjects, table.SetLayout(layout))
	x.must(err)
}

var namespaces = []string{"live", "tables"}

func (x *shop) load(namespace string) (iceberg.Metadata, []column.Column) {
	x.t.Helper()
	load := x.loader.Committed
	if namespace == "live" {
		load = x.loader.Union
	}
	table, err := load(x.t.Context(), x.orders.ID)
	x.must(err)
	metadata, err := iceberg.DecodeMetadata(table.Metadata)
	x.must(err)
	current, err := metadata.CurrentSchema()
	x.must(err)
	return metadata, current.Columns
}

// named returns the columns that have a full name.
func named(columns []column.Column, name string) (found []column.Column) {
	for _, c := range columns {
		if c.Name == name {
			found = append(found, c)
		} else if rest, within := strings.CutPrefix(name, c.Name+"."); within {
			found = append(found, named(c.Children, rest)...)
		}
	}
	return found
}

// A count is an engine's answer to count(*), count(name) and count(_kafka_error).
type count struct {
	kind                 column.Kind // empty if no column has the name
	rows, values, errors int64
}

func (x *shop) count(namespace, name string) (c count) {
	x.t.Helper()
	metadata, columns := x.load(namespace)
	found := named(columns, name)
	if len(found) > 1 {
		x.t.Fatalf("%s has %d columns that are named %s", namespace, len(found), name)
	}
	if len(found) == 0 || metadata.Current() == nil {
		return c
	}
	c.kind = found[0].Kind
	ctx, reader := x.t.Context(), snapshot.Reader{Store: x.store, Bucket: "tarn"}
	current := metadata.Current()
	manifests, err := reader.Manifests(ctx, snapshot.State{
		List: strings.TrimPrefix(current.ListURL, reader.Bucket.URL("")), SnapshotID: current.ID, Sequence: current.Sequence,
		Files: current.Summary.Files, Rows: current.Summary.Rows,
	})
	x.must(err)
	for _, m := range manifests {
		entries, err := reader.Entries(ctx, m)
		x.must(err)
		for _, e := range slices.DeleteFunc(entries, func(e iceberg.Entry) bool { return e.Status == iceberg.Deleted }) {
			data, err := x.store.Get(ctx, e.Object, objstore.Whole)
			x.must(err)
			info, err := tablefile.Survey(data)
			x.must(err)
			c.rows += info.Rows
			c.values += column.Filled(info.Stats, found[0].ID)
			c.errors += column.Filled(info.Stats, column.ErrorID)
		}
	}
	return c
}

// want fails if a query of all rows ever finds fewer values under a name than there are, with no error
// to show for it. In the end they must all be in a column of the given kind.
func (x *shop) want(name string, kind column.Kind, values int64) {
	x.t.Helper()
	right := count{kind: kind, rows: int64(len(x.values)), values: values}
	var short error
	x.settle(func() {
		for _, namespace := range namespaces {
			if c := x.count(namespace, name); c.rows == right.rows && c.values+c.errors < values {
				short = fmt.Errorf("%s.%s was short: %+v", namespace, name, c)
			}
		}
	})
	x.must(short)
	for _, namespace := range namespaces {
		if c := x.count(namespace, name); c != right {
			x.t.Fatalf("%s.%s ends as %+v; want %+v", namespace, name, c, right)
		}
	}
}
