package usage

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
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

	_, purge, err := PlanSchemas(t.Context(), w.Cluster, w.Store, "", "orders-", func(int, int) {}, w.Logger)
	if err != nil || !slices.Equal(purge.Schemas, []schema.ID{unused}) {
		t.Errorf("schemas %v would be removed, and only %d is unused (%v)", purge.Schemas, unused, err)
	}
}

func frame(id schema.ID) []byte { return binary.BigEndian.AppendUint32([]byte{0}, uint32(id)) }

func registerKinds(t *testing.T, w *tabletest.World, kinds ...string) (_ *schema.Set, ids []schema.ID) {
	_, registry, _, err := open(t.Context(), w.Cluster, w.Logger)
	w.Must(err)
	for _, kind := range kinds {
		registered, err := registry.Register(t.Context(), "orders-"+kind, schema.Draft{Text: `"` + kind + `"`})
		w.Must(err)
		ids = append(ids, registered.ID)
	}
	set, err := registry.Latest(t.Context())
	w.Must(err)
	return set, ids
}

func TestOnlySchemasThatNoEventNamesAreFreedWhateverTheLayoutLists(t *testing.T) {
	var full []shred.SchemaName
	for id := range 64 {
		full = append(full, shred.SchemaName{ID: 100 + id})
	}
	for name, c := range map[string]struct {
		config       topic.Config
		values, keys []shred.SchemaName
	}{
		"full list of values":        {values: full},
		"full list of keys":          {keys: full},
		"no columns":                 {config: topic.Config{topic.TableColumns: topic.ColumnsNone}},
		"a layout that shows no gap": {},
	} {
		t.Run(name, func(t *testing.T) {
			w := tabletest.New(t, time.Minute)
			raw, err := w.Topics.Create(t.Context(), topic.Spec{Name: "raw", Partitions: 1, Config: c.config})
			w.Must(err)
			w.Create("empty", 1)
			set, ids := registerKinds(t, w, "double", "int", "long", "float")
			guid := set.ByID(ids[3]).GUID
			w.Value = string(frame(ids[1]))
			for key, header := range map[string][]byte{shred.SchemaHeader: frame(ids[2]), shred.KeySchemaHeader: append([]byte{1}, guid[:]...), "other": frame(ids[0])} {
				w.Headers = record.Headers{}
				w.Headers.Add([]byte(key), header)
				w.Produce(raw)
				w.Propose(raw)
				w.Commit(raw)
			}
			layout := w.Table(raw).Layout
			layout.Version++
			layout.Foreign, layout.ForeignKeys = c.values, c.keys
			_, err = w.Catalog.Commit(t.Context(), w.Table(raw).SetLayout(layout))
			w.Must(err)

			_, purge, err := PlanSchemas(t.Context(), w.Cluster, w.Store, "", "orders-", func(int, int) {}, w.Logger)
			if err != nil || !slices.Equal(purge.Schemas, ids[:1]) {
				t.Errorf("schemas %v would be removed, and only %d is unused (%v)", purge.Schemas, ids[0], err)
			}
		})
	}
}

func TestAKeyKeepsTheSchemaThatItNames(t *testing.T) {
	w := tabletest.New(t, time.Minute)
	set, ids := registerKinds(t, w, "double", "int")
	s := newSearch(w.Catalog, w.Store, set, ids)
	w.Must(s.visit(&tablefile.Event{Record: record.Record{Key: frame(ids[1])}}))
	if !s.isUnused(ids[0]) || s.isUnused(ids[1]) {
		t.Errorf("only schema %d is unused", ids[0])
	}
}

func TestNoSchemaIsFreedWhileATableFileIsMissing(t *testing.T) {
	w := tabletest.New(t, time.Minute)
	raw := w.Create("raw", 1)
	registerKinds(t, w, "double")
	w.Produce(raw)
	files := w.Propose(raw)
	w.Commit(raw)
	w.Must(w.Store.Delete(t.Context(), files...))
	_, _, err := PlanSchemas(t.Context(), w.Cluster, w.Store, "", "orders-", func(int, int) {}, w.Logger)
	if err == nil || !strings.Contains(err.Error(), "topic raw") {
		t.Errorf("got %v", err)
	}
}

func TestASchemaThatIsFirstNamedWhileTheTablesAreReadIsNotFreed(t *testing.T) {
	w := tabletest.New(t, time.Minute)
	raw, err := w.Topics.Create(t.Context(), topic.Spec{Name: "raw", Partitions: 1, Config: topic.Config{topic.TableColumns: topic.ColumnsNone}})
	w.Must(err)
	_, ids := registerKinds(t, w, "double")
	w.Produce(raw)
	files := w.Propose(raw)
	w.Commit(raw)

	w.Value = string(frame(ids[0]))
	produce := sync.OnceValue(func() string { return w.Produce(raw) })
	var produced atomic.Bool
	store := objstore.NewFaulty(w.Store, 1)
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Name == files[0] {
			produced.Store(produce() != "")
		}
		return do()
	})
	_, purge, err := PlanSchemas(t.Context(), w.Cluster, store, "", "orders-", func(int, int) {}, w.Logger)
	if err != nil || !produced.Load() {
		t.Fatalf("the table was not read: %v", err)
	}
	var verdict error
	if len(purge.Schemas) > 0 {
		verdict = errors.New("the schema of an acknowledged event would be removed")
	}
	knownbug.Shows(t, verdict)
}
