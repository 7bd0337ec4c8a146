package latest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/change"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/fold"
)

// capture gives a partition one of Debezium's events.
func (w *world) capture(partition int32, key, op, table string, lsn int) {
	after := `{"id":1}`
	if op == "d" || op == "t" {
		after = "null"
	}
	value := fmt.Appendf(nil, `{"after": %s, "source": {"table": %q, "lsn": %d}, "op": %q}`, after, table, lsn, op)
	var keyBytes []byte
	if op != "t" {
		keyBytes = []byte(key)
	}
	next := int32(0)
	w.Record = func() (_, _ []byte) {
		if next++; next-1 == partition {
			return keyBytes, value
		}
		return nil, nil
	}
	w.Produce(w.x)
	time.Sleep(time.Second)
}

func (w *world) expectKeys(after string, want ...string) {
	w.t.Helper()
	var got []string
	for _, file := range w.files() {
		w.survey(file.Object, func(e *tablefile.Event) { got = append(got, string(e.Key)) })
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		w.t.Fatalf("after %s, latest has %q, want %q", after, got, want)
	}
}

func (w *world) growLayout() {
	layouts := fold.Layouts{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Schemas: w.schemas, Logger: w.Logger}
	w.Must(layouts.Sync(w.t.Context()))
	must(layouts.Current(w.t.Context(), w.x, w.Table(w.x)))
}

const avroEnvelope = `{"type":"record","name":"E","fields":[{"name":"after","type":["null",{"type":"record","name":"V","fields":[{"name":"id","type":"int"}]}]},
		{"name":"source","type":{"type":"record","name":"S","fields":[{"name":"table","type":"string"}]}},{"name":"op","type":"string"}]}`

func TestADeleteInAvroDeletesWithOrWithoutColumns(t *testing.T) {
	for _, columns := range []string{"auto", "none"} {
		t.Run(columns, func(t *testing.T) {
			play(t, 1, 2, func(w *world) {
				w.set(topic.TableColumns, columns)
				must(w.schemas.SetLevel(w.t.Context(), "x-value", "NONE"))
				id := must(w.schemas.Register(w.t.Context(), "x-value", schema.Draft{Type: "AVRO", Text: avroEnvelope})).ID
				w.growLayout()
				w.start(w.Catalog, w.Store, 1<<20)
				frame := string([]byte{0, 0, 0, 0, byte(id)})
				w.writeTo(0, "deleted", []byte(frame+"\x02\x02\x02t\x02c"))
				w.writeTo(1, "stays", []byte(frame+"\x02\x02\x02t\x02c"))
				w.produce(0)
				w.writeTo(0, "deleted", []byte(frame+"\x00\x02t\x02d"))
				w.produce(0)
				w.expectKeys("the delete", "stays")
			})
		})
	}
}

func TestEventsAreJudgedAgainOnceTheirSchemaIsKnown(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		const created = "\x02\x02\x02t\x02c"
		w.writeTo(0, "truncated", []byte(created))
		w.Record = func() (_, _ []byte) { return nil, []byte("\x00\x02t\x02t") }
		w.Produce(w.x)
		w.writeTo(0, "deleted", []byte(created))
		w.writeTo(0, "stays", []byte(created))
		w.writeTo(0, "deleted", []byte("\x00\x02t\x02d"))
		w.produce(0)
		w.expectKeys("the start", "deleted", "stays", "truncated")

		must(w.schemas.SetLevel(w.t.Context(), "x-value", "NONE"))
		id := must(w.schemas.Register(w.t.Context(), "x-value", schema.Draft{Type: "AVRO", Text: avroEnvelope})).ID
		w.set("table.value.schema.id", fmt.Sprint(id))
		w.growLayout()
		time.Sleep(time.Minute)
		w.expectKeys("the schema", "stays")
	})
}

func TestATruncationEndsItsTablesEarlierRowsInAllPartitionsForGood(t *testing.T) {
	play(t, 1, far+1, func(w *world) {
		stop := w.start(w.Catalog, w.Store, 1<<20)
		w.capture(0, "old", "c", "a", 1)
		w.capture(far, "old beside it", "c", "a", 2)
		w.capture(0, "of another table", "c", "b", 3)
		w.capture(1, "new, and early", "c", "a", 6)
		w.produce(0)
		w.expectKeys("the start", "new, and early", "of another table", "old", "old beside it")

		w.capture(far, "", "t", "a", 5)
		w.produce(0)
		w.expectKeys("the truncation", "new, and early", "of another table")

		stop()
		w.start(w.Catalog, w.Store, 1<<20)
		w.capture(0, "old, and late", "c", "a", 4)
		w.capture(0, "new", "c", "a", 7)
		w.produce(0)
		want := []string{"new", "new, and early", "of another table"}
		w.expectKeys("a restart", want...)

		w.deleteFarRecords(7)
		time.Sleep(time.Minute)
		if slices.ContainsFunc(w.events(), func(e tablefile.Event) bool { return e.Partition == far }) {
			w.t.Fatal("the truncation has not left the table")
		}
		w.loseKey()
		w.expectKeys("a rebuild without it", want...)
	})
}

func TestBetweenPartitionsEventsGoByTheirDatabaseThenTheirSendingThenTheirCommit(t *testing.T) {
	const hour = 3_600_000
	truncation := index.Truncation{Origin: change.Origin{LSN: 5, Nanos: 5}, Partition: 1, Offset: 5, CommitMs: hour, Timestamp: hour}
	for name, c := range map[string]struct {
		row     index.Truncation
		isEnded bool
	}{
		"an earlier offset":     {index.Truncation{Origin: change.Origin{LSN: 9}, Partition: 1, Offset: 4, CommitMs: hour, Timestamp: hour + 1}, true},
		"a later LSN":           {index.Truncation{Origin: change.Origin{LSN: 6, Nanos: 4}, CommitMs: hour - 1, Timestamp: hour - 1}, false},
		"made earlier":          {index.Truncation{Origin: change.Origin{Nanos: 4}, CommitMs: hour + 1, Timestamp: hour + 1}, true},
		"sent earlier":          {index.Truncation{CommitMs: 2 * hour, Timestamp: hour - 1}, true},
		"only committed later":  {index.Truncation{CommitMs: hour + 1, Timestamp: record.NoTimestamp}, false},
		"in a log that is anew": {index.Truncation{Origin: change.Origin{LSN: 1}, CommitMs: 2 * hour, Timestamp: 2 * hour}, false},
	} {
		if comesBefore(c.row, truncation) != c.isEnded || comesBefore(truncation, c.row) == c.isEnded {
			t.Errorf("%s: want %v", name, c.isEnded)
		}
	}
}

// asOfFirstEdition stores the table's own files as the extracts, as if no event in them had been known to remove a row.
func (w *world) asOfFirstEdition(keeps func(*tablefile.Event) bool) {
	stored := *w.stored()
	stored.Edition, stored.Truncations, stored.Extracts, stored.DeletedMs = 0, nil, nil, 0
	for _, file := range must(w.keeper.Load().filesOf(w.t.Context(), w.Table(w.x).Root)) {
		var whole piece
		w.Must(whole.open(must(w.Store.Get(w.t.Context(), file.Object, objstore.Whole))))
		rewriter := must(tablefile.NewRewriter(w.Table(w.x).Layout, tablefile.RewriteOptions{Drop: func(e *tablefile.Event) hole.Cause {
			if keeps(e) {
				return hole.None
			}
			return hole.Compacted
		}}))
		w.Must(rewriter.Add(whole.footer, 0, whole.data[0]))
		data, info, err := rewriter.Finish()
		w.Must(err)
		extract := index.Extract{Name: w.Cluster.NewName(), Size: info.Size, Rows: info.Rows}
		w.Must(w.Store.Put(w.t.Context(), index.ExtractObject(w.x.ID, extract.Name), data))
		stored.Extracts = append(stored.Extracts, extract)
	}
	must(w.Catalog.Commit(w.t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(index.LatestKey(w.x.ID), stored.Encode())}}))
}

func TestTheRowsThatAnEarlierEditionKeptWronglyAreNotShownAndLeave(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.set(topic.TableColumns, "none")
		w.growLayout()
		stop := w.start(w.Catalog, w.Store, 1<<20)
		w.capture(0, "truncated", "c", "a", 1)
		w.capture(0, "", "t", "a", 2)
		w.capture(0, "deleted", "d", "a", 3)
		w.capture(0, "stays", "c", "a", 4)
		w.produce(0)
		stop()
		w.asOfFirstEdition(func(e *tablefile.Event) bool { return e.Key != nil })
		if _, err := w.loader.Latest(w.t.Context(), w.x.ID); err == nil {
			w.t.Error("it is loaded as it is")
		}
		w.start(w.Catalog, w.Store, 1<<20)
		w.expectKeys("the upgrade", "stays")
	})
}

func TestLoadsFailForAsLongAsARowHasDebeziumsPlaceholder(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		w.writeTo(0, "long", []byte(`{"after":{"body":"`+change.Placeholder+`"},"source":{},"op":"u"}`))
		for range 2 { // the second has the extract joined with another
			w.put(0, "other", 1)
			w.produce(0)
			if _, err := w.loader.Latest(w.t.Context(), w.x.ID); !strings.Contains(fmt.Sprint(err), "1 row has") || !strings.Contains(err.Error(), "REPLICA IDENTITY FULL") {
				w.t.Fatalf("the load says: %v", err)
			}
		}
		w.put(0, "long", 2)
		w.produce(0)
		w.expect("an update with the value", "long=2", "other=1")
	})
}

func TestLatestCountsItsRowsWithErrors(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		for _, key := range []string{"a", "b", "mended"} {
			w.writeTo(0, key, []byte(`{"f0":"12,50"}`))
		}
		w.produce(0)
		w.put(0, "mended", 1)
		w.produce(0)
		table := must(w.loader.Latest(w.t.Context(), w.x.ID))
		if got := must(iceberg.DecodeMetadata(table.Metadata)).Properties.ErrorRows; got != 2 {
			w.t.Errorf("it counts %d", got)
		}
	})
}

func TestNoLoadHasRowsThatHaveLeftTheTable(t *testing.T) {
	for name, remove := range map[string]func(*world){
		"DeleteRecords": func(w *world) {
			deleter := expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Index: w.pages}
			must(deleter.DeleteRecords(w.t.Context(), w.x.ID, map[int32]record.Offset{0: 1}))
			for w.Table(w.x).Root.Iceberg.Rows > 0 {
				time.Sleep(time.Second)
			}
		},
		"a loss": func(w *world) { w.drop(hole.LostObject, func(*tablefile.Event) bool { return true }) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, 1, func(w *world) {
				stop := w.start(w.Catalog, w.Store, 1<<20)
				w.put(0, "a", 1)
				w.produce(0)
				w.expect("the start", "a=1")
				stop()
				remove(w)
				if _, err := w.loader.Latest(w.t.Context(), w.x.ID); err == nil {
					w.t.Error("it is loaded with the row")
				}
				w.start(w.Catalog, w.Store, 1<<20)
				w.expect(name)
			})
		})
	}
}

// A forgetfulCatalog keeps a revision for ten seconds after it was last the newest to be read.
type forgetfulCatalog struct {
	catalog.Reader
	readAt *time.Time
}

func (c forgetfulCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	if at == catalog.Latest {
		*c.readAt = time.Now()
	} else if time.Since(*c.readAt) > 10*time.Second {
		return catalog.View{}, catalog.ErrCompacted
	}
	return c.Reader.Read(ctx, at, ranges...)
}

func TestAnErasureIsFollowedThoughReadingTheExtractsOutlastsTheCatalogsHistory(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		stop := w.start(w.Catalog, w.Store, 1<<20)
		w.put(0, "erased", 1)
		w.put(0, "stays", 1)
		w.produce(0)
		stop()
		w.erase(true, func(e *tablefile.Event) bool { return string(e.Key) == "erased" })
		w.start(forgetfulCatalog{w.Catalog, new(time.Time)}, slowStore{w.Store}, 1<<20)
		w.expect("the erasure", "stays=1")
	})
}

func (w *world) expectValues(after string, want ...string) {
	w.t.Helper()
	var got []string
	for _, row := range w.shown() {
		got = append(got, row[strings.LastIndexByte(row, '=')+1:])
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		w.t.Fatalf("after %s, latest has %q, want %q", after, got, want)
	}
}

func TestAKeyStaysTheSameWhenItsSchemaChanges(t *testing.T) {
	inConnect := func(_ *world, kind string) func(int) string {
		return func(id int) string {
			return fmt.Sprintf(`{"schema":{"type":"struct","fields":[{"type":%q,"field":"id"}],"name":"t.Key"},"payload":{"id":%d}}`, kind, id)
		}
	}
	inAvro := func(w *world, kind string) func(int) string {
		text := `{"type":"record","name":"Key","fields":[{"name":"id","type":"` + kind + `"}]}`
		schemaID := must(w.schemas.Register(w.t.Context(), "x-key", schema.Draft{Type: "AVRO", Text: text})).ID
		w.growLayout()
		return func(id int) string { return string([]byte{0, 0, 0, 0, byte(schemaID), byte(2 * id)}) }
	}
	for name, keysOf := range map[string]func(*world, string) func(int) string{"Connect": inConnect, "Avro": inAvro} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, map[string]int32{"Connect": 2, "Avro": 1}[name], func(w *world) {
				w.set(topic.CleanupPolicy, topic.PolicyCompact)
				w.start(w.Catalog, w.Store, 1<<20)
				before := keysOf(w, "int")
				for id := range 3 {
					w.put(0, before(id), id)
				}
				w.produce(0)
				after := keysOf(w, "long")
				w.put(0, after(1), 11)
				w.writeTo(0, after(2), nil)
				w.produce(0)
				w.expectValues("the change", "0", "11")

				// Compaction takes the tombstone, and not the row, whose key has other bytes.
				w.removeTombstones()
				if w.hasTombstone() {
					w.t.Fatal("the tombstone stays")
				}
				w.loseKey()
				w.expectValues("a rebuild", "0", "11")
			})
		})
	}
}

func TestKeysWithoutASchemaOrOfAnotherTableStayApart(t *testing.T) {
	of := func(table string) string {
		return `{"schema":{"type":"struct","name":"` + table + `.Key"},"payload":{"id":1}}`
	}
	reader, seen := newKeyReader(tablefile.Layout{}), map[keyHash]string{}
	for _, key := range []string{
		of("a"), of("b"), `{"payload":{"id":1},"schema":{"type":"struct","name":"c"}}`, `{"payload":{"id":1},"schema":{"type":"struct","name":"d"}}`,
		`{"id":1}`, `{"id": 1}`, "\x00" + `{"id":1}`, `{"schema":null,"payload":{"id":1}}`, "\x00\x00\x00\x00\x01a", "\x00\x00\x00\x00\x02a",
	} {
		hash, _, _ := reader.identify(&tablefile.Event{Record: record.Record{Key: []byte(key)}})
		if other, isTaken := seen[hash]; isTaken {
			t.Errorf("%q is taken for %q", key, other)
		}
		seen[hash] = key
	}
}

func TestRegisteredKeysOfOtherTypesOrOtherTextsStayApart(t *testing.T) {
	record := func(name string) string {
		return `{"type":"record","name":"Key","namespace":"` + name + `","fields":[{"name":"id","type":"int"}]}`
	}
	layout := tablefile.Layout{Extra: true}
	for i, s := range []shred.Schema{
		{Type: shred.Avro, Text: record("customers")}, {Type: shred.Avro, Text: record("orders")}, {Type: shred.Avro, Text: `"string"`},
		{Type: shred.Protobuf, Text: `syntax = "proto3"; message A { int32 id = 1; } message B { int32 id = 1; }`},
		{Type: shred.JSON, Text: `{"title":"a"}`}, {Type: shred.JSON, Text: `{"title":"b"}`},
	} {
		s.ID = i + 1
		layout = must(evolve.WithKey(layout, s, 1))
	}
	reader, seen := newKeyReader(layout), map[keyHash]string{}
	for _, key := range []string{
		"\x01\x02", "\x02\x02", "\x03\x0e" + `{"a":1}`, "\x03\x10" + `{"a": 1}`, "\x04\x00\x08\x01", "\x04\x02\x02\x08\x01", "\x05" + `{"id":1}`, "\x06" + `{"id":1}`,
	} {
		e := new(tablefile.Event)
		e.Key = []byte("\x00\x00\x00\x00" + key)
		hash, decoded, _ := reader.identify(e)
		if other, isTaken := seen[hash]; isTaken || decoded == 0 {
			t.Errorf("%q is not decoded, or is taken for %q", key, other)
		}
		seen[hash] = key
	}
}

func TestARebuildRevivesNoKeyOfOnePartitionThatAloneCarriesItsSchema(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		key := func(kind string) string {
			return `{"schema":{"type":"struct","fields":[{"type":"` + kind + `","field":"id"}],"name":"t.Key"},"payload":{"id":1}}`
		}
		w.set(topic.CleanupPolicy, topic.PolicyCompact)
		w.start(w.Catalog, w.Store, 1<<20)
		w.put(0, key("int32"), 1)
		w.writeTo(0, key("int64"), nil)
		w.produce(0)
		w.expect("the tombstone")
		w.removeTombstones()
		if w.hasTombstone() {
			w.t.Fatal("the tombstone stays")
		}
		w.loseKey()
		w.expect("the rebuild")
	})
}

func BenchmarkIdentifyAKeyOfConnect(b *testing.B) {
	reader := newKeyReader(tablefile.Layout{})
	e := &tablefile.Event{Record: record.Record{
		Key: []byte(`{"schema":{"type":"struct","fields":[{"type":"int32","optional":false,"field":"id"}],"optional":false,"name":"shop.public.t.Key"},"payload":{"id":17}}`),
	}}
	for b.Loop() {
		reader.identify(e)
	}
}
