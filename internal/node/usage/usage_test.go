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
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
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
	if len(purge.Schemas) > 0 {
		t.Error("the schema of an acknowledged event would be removed")
	}
}

func isRegistered(t *testing.T, w *tabletest.World, id schema.ID) bool {
	set, _ := registerKinds(t, w)
	return set.ByID(id) != nil
}

func TestASchemaThatIsFirstNamedAfterThePlanIsNotFreed(t *testing.T) {
	for name, send := range map[string]func(*tabletest.World, *topic.Topic){
		"unfolded":       func(w *tabletest.World, raw *topic.Topic) { w.Produce(raw) },
		"in a new topic": func(w *tabletest.World, _ *topic.Topic) { w.Produce(w.Create("new", 40)) },
		"folded and swept": func(w *tabletest.World, raw *topic.Topic) {
			object := w.Produce(raw)
			w.Propose(raw)
			w.Commit(raw)
			w.Must(w.Store.Delete(t.Context(), object))
		},
		"behind a backlog": func(w *tabletest.World, raw *topic.Topic) {
			value := w.Value
			w.Value = ""
			for range 2 * maxTailEntries {
				w.Produce(raw)
			}
			w.Value = value
			w.Produce(raw)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := tabletest.New(t, time.Minute)
			raw := w.Create("raw", 1)
			_, ids := registerKinds(t, w, "double", "int")
			w.Produce(raw)
			purger, plan, err := PlanSchemas(t.Context(), w.Cluster, w.Store, "", "orders-", func(int, int) {}, w.Logger)
			w.Must(err)

			w.Value = string(frame(ids[1]))
			send(w, raw)
			removed, err := purger.Purge(t.Context(), plan)
			w.Must(err)
			if !slices.Equal(removed.Schemas, ids[:1]) || isRegistered(t, w, ids[0]) || !isRegistered(t, w, ids[1]) {
				t.Errorf("schemas %v were removed, and only %d is unused", removed.Schemas, ids[0])
			}
		})
	}
}

func TestASegmentThatGoesIsPassedOverOnlyIfItWasFolded(t *testing.T) {
	for _, folded := range []bool{true, false} {
		w := tabletest.New(t, time.Minute)
		raw := w.Create("raw", 1)
		_, ids := registerKinds(t, w, "double")
		store := objstore.NewFaulty(w.Store, 1)
		purger, plan, err := PlanSchemas(t.Context(), w.Cluster, store, "", "orders-", func(int, int) {}, w.Logger)
		w.Must(err)

		w.Value = string(frame(ids[0]))
		object := w.Produce(raw)
		beforeFirstRead(store, object, func() {
			if folded {
				w.Propose(raw)
				w.Commit(raw)
			}
			w.Must(w.Store.Delete(t.Context(), object))
		})
		_, err = purger.Purge(t.Context(), plan)
		if kept := isRegistered(t, w, ids[0]); !kept || (err == nil) != folded {
			t.Errorf("folded: %v, kept: %v, error: %v", folded, kept, err)
		}
	}
}

func beforeFirstRead(store *objstore.Faulty, object string, act func()) {
	act = sync.OnceFunc(act)
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Name == object {
			act()
		}
		return do()
	})
}

// purgeBesideAProducer names a schema during a read of the newest events, which takes so long.
func purgeBesideAProducer(t *testing.T, read time.Duration) error {
	w := tabletest.New(t, time.Minute)
	raw := w.Create("raw", 1)
	_, ids := registerKinds(t, w, "double")
	store := objstore.NewFaulty(w.Store, 1)
	purger, plan, err := PlanSchemas(t.Context(), w.Cluster, store, "", "orders-", func(int, int) {}, w.Logger)
	w.Must(err)

	beforeFirstRead(store, w.Produce(raw), func() {
		if set, _ := registerKinds(t, w); len(set.Subjects()) > 0 {
			t.Error("a producer could still find the id under its subject")
		}
		w.Value = string(frame(ids[0]))
		w.Produce(raw)
		time.Sleep(read)
	})
	_, err = purger.Purge(t.Context(), plan)
	if err != nil || w.Value == "" {
		t.Fatalf("the lane was not read: %v", err)
	}
	if !isRegistered(t, w, ids[0]) {
		return errors.New("the schema of an acknowledged event was removed")
	}
	return nil
}

func TestALongLookAtTheNewestEventsIsFollowedByAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := purgeBesideAProducer(t, 2*briefRound); err != nil {
			t.Error(err)
		}
	})
}

func TestASchemaThatIsFirstNamedDuringTheLastLookIsNotFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { knownbug.Shows(t, purgeBesideAProducer(t, 0)) })
}

func TestNoSchemaIsFreedWhileATopicCannotBeRead(t *testing.T) {
	w := tabletest.New(t, time.Minute)
	_, ids := registerKinds(t, w, "double")
	w.Value = string(frame(ids[0]))
	w.Produce(w.Create("raw", 1))
	_, err := w.Catalog.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(topic.Key("raw").Start, []byte("damaged"))}})
	w.Must(err)
	if _, purge, err := PlanSchemas(t.Context(), w.Cluster, w.Store, "", "orders-", func(int, int) {}, w.Logger); err == nil {
		t.Errorf("schemas %v would be removed", purge.Schemas)
	}
}
