package live_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// withSchemas gives b a Loader that grows layouts. It returns that one's way to the catalog, and how to give the topic x a schema.
func (b *broker) withSchemas() (_ *catalog.Faulty, register func(fields ...string)) {
	faulty := catalog.NewFaulty(b.Catalog, 1, catalog.Faults{})
	member, err := cluster.Join(b.t.Context(), faulty, b.Store)
	b.Must(err)
	schemas := schema.New(schema.Config{Catalog: b.Catalog, Cluster: b.Cluster, Topics: b.Topics, Logger: b.Logger})
	b.Loader = live.New(live.Config{
		Catalog: faulty, Store: b.Store, Bucket: tabletest.Bucket, Cluster: member, Topics: b.Topics,
		Schemas: schemas, MemoryBytes: 64 << 20, Logger: b.Logger,
	})
	return faulty, func(fields ...string) {
		for i, name := range fields {
			fields[i] = `{"name":"` + name + `","type":"long","default":1}`
		}
		text := `{"type":"record","name":"R","fields":[` + strings.Join(fields, ",") + `]}`
		_, err := schemas.Register(b.t.Context(), "x-value", schema.Draft{Type: shred.Avro, Text: text})
		b.Must(err)
	}
}

// expectValues compares an answer's typed columns, and how many values each has.
func (b *broker) expectValues(table live.Table, want string) {
	b.t.Helper()
	metadata, err := iceberg.DecodeMetadata(table.Metadata)
	b.Must(err)
	shown, err := metadata.CurrentSchema()
	b.Must(err)
	reader := snapshot.Reader{Store: b.Store, Bucket: tabletest.Bucket}
	list, err := reader.Bucket.Object(metadata.Current().ListURL)
	b.Must(err)
	manifests, err := reader.List(b.t.Context(), list)
	b.Must(err)
	var files []iceberg.Entry
	for _, m := range manifests {
		entries, err := reader.Entries(b.t.Context(), m)
		b.Must(err)
		files = append(files, entries...)
	}

	var counts []string
	for _, c := range shown.Columns {
		var values int64
		for _, f := range files {
			values += column.Filled(f.Stats, c.ID)
		}
		if c.ID >= column.FirstTypedID {
			counts = append(counts, fmt.Sprint(c.Name, "=", values))
		}
	}
	if got := strings.Join(counts, " "); got != want {
		b.t.Errorf("the columns and their counts of values are %s, want %s", got, want)
	}
}

func TestLiveHasNewColumnsThoughTheCatalogTakesNoWrites(t *testing.T) {
	for name, refusal := range map[string]error{"full": catalog.ErrUnknown, "restored": cluster.ErrReadOnly} {
		t.Run(name, func(t *testing.T) {
			b := newBroker(t)
			faulty, register := b.withSchemas()
			x, plain := b.Create("x", 1), b.Create("plain", 1)
			register("fare")
			b.Value = "\x00\x00\x00\x00\x01\x0a"
			b.Produce(x)
			b.expectValues(b.expect(x, 1), "fare=1")

			faulty.SetHook(func(context.Context, catalog.Txn, func() (catalog.Result, error)) (catalog.Result, error) {
				return catalog.Result{}, refusal
			})
			register("fare", "tip")
			b.Value = "\x00\x00\x00\x00\x02\x0a\x0a"
			b.Produce(x)
			b.expectValues(b.expect(x, 2), "fare=2 tip=2")
			_, err := b.Committed(t.Context(), x.ID)
			b.Must(err)
			b.Value = `{"a":1}`
			b.Produce(plain)
			b.expectValues(b.expect(plain, 1), "a=1")

			// A layout that another node stores takes the place of the private one.
			other := *b
			other.withSchemas()
			b.Value = `{"b":1}`
			b.Produce(plain)
			b.Produce(plain)
			stored, err := iceberg.DecodeMetadata(other.expect(plain, 3).Metadata)
			b.Must(err)
			got, err := iceberg.DecodeMetadata(b.expect(plain, 3).Metadata)
			if err != nil || got.SchemaID != stored.SchemaID {
				t.Errorf("once schema %d is stored, live has %d, %v", stored.SchemaID, got.SchemaID, err)
			}
		})
	}
}

func TestADerivedLayoutGivesNoNameToAColumnWhoseBackfillWasUnderWay(t *testing.T) {
	b := newBroker(t)
	_, register := b.withSchemas()
	x := b.Create("x", 1)
	for i, fields := range [][]string{{"fare"}, {"fare", "tip"}} {
		register(fields...)
		b.Value = "\x00\x00\x00\x00" + string(rune(1+i)) + strings.Repeat("\x0a", len(fields))
		b.Produce(x)
		b.expect(x, 1+i)
		b.Propose(x)
		b.Commit(x)
	}

	lost := b.Table(x)
	files := shred.Layout{Version: lost.Layout.Version, Typed: lost.Layout.Typed, Extra: true}
	_, err := b.Catalog.Commit(t.Context(), lost.SetLayout(evolve.Derived(shred.Layout{}, files, files.Version+100)))
	b.Must(err)
	b.Commit(x)

	table, err := b.Committed(t.Context(), x.ID)
	b.Must(err)
	b.expectValues(table, "fare=2 tip_incomplete=1")
}
