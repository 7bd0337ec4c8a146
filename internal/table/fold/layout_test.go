package fold

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// oneField is a registry whose only schema has one field.
type oneField string

func (oneField) Sync(context.Context) error { return nil }

func (oneField) Has(shred.SchemaName) bool { return true }

func (f oneField) Evolve(_ string, l tablefile.Layout, _ []*shred.Sighted) (tablefile.Layout, error) {
	if !slices.ContainsFunc(l.Typed, func(c column.Column) bool { return c.Name == string(f) }) {
		l.Version, l.Typed = l.Version+1, append(slices.Clip(l.Typed), column.Column{ID: column.FirstTypedID + len(l.Typed), Name: string(f)})
	}
	return l, nil
}

func TestRivalsThatSeeOtherSchemasCannotGiveAFieldIDTwoMeanings(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cat := t.Context(), catalog.NewMemory()
	member, err := cluster.Join(ctx, cat, objstore.NewMemory())
	must(err)
	topics, err := topic.Open(ctx, cat, member, slog.Default())
	must(err)
	orders, err := topics.Create(ctx, topic.Spec{Name: "orders", Partitions: 1})
	must(err)
	seenByBoth, err := index.ReadTable(ctx, cat, orders.ID)
	must(err)

	for i, field := range []oneField{"city", "speed"} {
		grower, err := Layouts{Catalog: cat, Cluster: member, Topics: topics, Schemas: field}.Current(ctx, orders, seenByBoth)
		must(err)
		got := grower.Layout()
		stored, err := index.ReadTable(ctx, cat, orders.ID)
		must(err)
		if got.Version != i+1 || stored.Layout.Version != i+1 || got.Typed[0].Name != "city" || got.Typed[i].Name != string(field) {
			t.Errorf("%s got %+v, with %+v in the catalog", field, got, stored.Layout)
		}
	}
}
