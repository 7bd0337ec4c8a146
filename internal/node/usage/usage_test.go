package usage

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestNoSchemaIsFreedThatATablesEventsName(t *testing.T) {
	w := tabletest.New(t, time.Minute)
	orders := w.Create("orders", 1)
	_, registry, _, err := open(t.Context(), w.Cluster, w.Logger)
	w.Must(err)
	register := func(subject, kind string) schema.ID {
		registered, err := registry.Register(t.Context(), subject, schema.Draft{Text: `"` + kind + `"`})
		w.Must(err)
		return registered.ID
	}
	byGUID, err := registry.Register(t.Context(), "orders-us-value", schema.Draft{Text: `"float"`})
	w.Must(err)
	unused := register("orders-old", "double")
	_, err = w.Catalog.Commit(t.Context(), w.Table(orders).SetLayout(shred.Layout{
		Version: 1,
		Keys:    []shred.KeySchema{{ID: int(register("orders-key", "string"))}},
		Foreign: []shred.SchemaName{{ID: int(register("orders-eu-value", "long"))}, {GUID: byGUID.GUID}},

		ForeignKeys: []shred.SchemaName{{ID: int(register("orders-eu-key", "int"))}},
	}))
	w.Must(err)

	_, purge, err := PlanSchemas(t.Context(), w.Cluster, "", "orders-", w.Logger)
	if err != nil || !slices.Equal(purge.Schemas, []schema.ID{unused}) {
		t.Errorf("schemas %v would be removed, and only %d is unused (%v)", purge.Schemas, unused, err)
	}
}

func TestNoSchemaIsFreedWhileATableMayNameMoreThanItLists(t *testing.T) {
	var full []shred.SchemaName
	for id := range 64 {
		full = append(full, shred.SchemaName{ID: 100 + id})
	}
	for _, layout := range []shred.Layout{{Version: 1, Foreign: full}, {Version: 1, ForeignKeys: full}} {
		w := tabletest.New(t, time.Minute)
		deadLetters := w.Create("dead-letters", 1)
		_, registry, _, err := open(t.Context(), w.Cluster, w.Logger)
		w.Must(err)
		_, err = registry.Register(t.Context(), "orders-old", schema.Draft{Text: `"double"`})
		w.Must(err)
		_, err = w.Catalog.Commit(t.Context(), w.Table(deadLetters).SetLayout(layout))
		w.Must(err)

		if _, purge, err := PlanSchemas(t.Context(), w.Cluster, "", "orders-", w.Logger); err == nil {
			t.Errorf("schemas %v would be removed", purge.Schemas)
		}
	}
}

func TestNoSchemaIsFreedWhileATableListsNone(t *testing.T) {
	w := tabletest.New(t, time.Minute)
	_, err := w.Topics.Create(t.Context(), topic.Spec{Name: "raw", Partitions: 1, Config: topic.Config{topic.TableColumns: topic.ColumnsNone}})
	w.Must(err)
	if _, _, err := PlanSchemas(t.Context(), w.Cluster, "", "orders-", w.Logger); err == nil || !strings.Contains(err.Error(), "topic raw") {
		t.Errorf("got %v", err)
	}
}
