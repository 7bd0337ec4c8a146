package usage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestNoSchemaIsFreedThatATablesLayoutLists(t *testing.T) {
	w := tabletest.New(t, time.Minute)
	orders := w.Create("orders", 1)
	_, registry, _, err := open(t.Context(), w.Cluster, w.Store, w.Logger)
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

	_, purge, err := PlanSchemas(t.Context(), w.Cluster, w.Store, "", "orders-", w.Logger)
	if err != nil || !slices.Equal(purge.Schemas, []schema.ID{unused}) {
		t.Errorf("schemas %v would be removed, and only %d is unused (%v)", purge.Schemas, unused, err)
	}
}

func TestNoSchemaIsFreedThatATopicsSettingsName(t *testing.T) {
	w := tabletest.New(t, time.Minute)
	topics, registry, _, err := open(t.Context(), w.Cluster, w.Store, w.Logger)
	w.Must(err)
	named, err := registry.Register(t.Context(), "shared-order", schema.Draft{Text: `"float"`})
	w.Must(err)
	_, err = topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1, Config: topic.Config{topic.TableValueSchemaID: fmt.Sprint(named.ID)}})
	w.Must(err)

	_, purge, err := PlanSchemas(t.Context(), w.Cluster, w.Store, "", "shared-", w.Logger)
	if err != nil || len(purge.Subjects)+len(purge.Schemas) > 0 {
		t.Errorf("subjects %v and schemas %v would be removed (%v)", purge.Subjects, purge.Schemas, err)
	}
}
