package latest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/change"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// A keyMaker returns the keys of some schema, by a small number.
type keyMaker func(w *world) func(id int) string

func registered(language, text string, body func(id int) string) keyMaker {
	return func(w *world) func(int) string {
		must(w.schemas.SetLevel(w.t.Context(), "x-key", "NONE"))
		draft := schema.Draft{Type: shred.Type(language), Text: text}
		schemaID := must(w.schemas.Register(w.t.Context(), "x-key", draft)).ID
		w.growLayout()
		return func(id int) string { return string([]byte{0, 0, 0, 0, byte(schemaID)}) + body(id) }
	}
}

// avroKeys takes the record's names, its fields beside id, and their bytes.
func avroKeys(names, more, moreBytes string) keyMaker {
	text := `{"type":"record",` + names + `,"fields":[{"name":"id","type":"long"}` + more + `]}`
	return registered("AVRO", text, func(id int) string { return string([]byte{byte(2 * id)}) + moreBytes })
}

func jsonKeys(annotations string) keyMaker {
	text := `{"type":"object",` + annotations + `,"properties":{"id":{"type":"integer"}}}`
	return registered("JSON", text, func(id int) string { return fmt.Sprintf(`{"id":%d}`, id) })
}

// protobufKeys has the fields id and region, of which the second is filled with some bytes.
func protobufKeys(declarations, region, regionBytes string) keyMaker {
	text := `syntax = "proto3"; message Key { int32 id = 1; ` + region + ` region = 2; } ` + declarations
	return registered("PROTOBUF", text, func(id int) string { return string([]byte{0, 8, byte(id)}) + regionBytes })
}

func timeKeys(unit string) keyMaker {
	text := `{"type":"object","title":"t.Key","properties":{"id":{"type":"integer","title":"io.debezium.time.` + unit + `","connect.type":"int64"}}}`
	return registered("JSON", text, func(id int) string { return fmt.Sprintf(`{"id":%d}`, id) })
}

// keysOfOwnSubject are as RecordNameStrategy registers them.
func keysOfOwnSubject(name, idType string) keyMaker {
	return func(w *world) func(int) string {
		text := `{"type":"record","name":"` + name + `","fields":[{"name":"id","type":"` + idType + `"}]}`
		schemaID := must(w.schemas.Register(w.t.Context(), name, schema.Draft{Type: shred.Avro, Text: text})).ID
		return func(id int) string { return string([]byte{0, 0, 0, 0, byte(schemaID), byte(2 * id)}) }
	}
}

// carriedKeys takes the format of the payload.
func carriedKeys(name, field, payload string) keyMaker {
	return func(*world) func(int) string {
		return func(id int) string {
			return fmt.Sprintf(`{"schema":{"type":"struct","fields":[%s],"name":%q},"payload":`+payload+`}`, field, name, id)
		}
	}
}

func (w *world) expectDoubt(after string) {
	w.t.Helper()
	_, err := w.loader.Latest(w.t.Context(), w.x.ID)
	if !strings.Contains(fmt.Sprint(err), "cannot tell whether events with keys of") {
		w.t.Fatalf("after %s, the load says: %v", after, err)
	}
}

func TestTheKeysOfTwoSchemasAreTheSameOrApartOrElseLoadsFail(t *testing.T) {
	const same, apart, unknown = "same", "apart", "unknown"
	const decimal = `{"type":"bytes","name":"org.apache.kafka.connect.data.Decimal","parameters":{"scale":"%d"},"field":"id"}`
	inAvro, inJSON := avroKeys(`"name":"t.Key"`, "", ""), jsonKeys(`"title":"t.Key"`)
	inConnect := carriedKeys("t.Key", `{"type":"int32","field":"id"}`, `{"id":%d}`)
	const region = `,{"name":"region","type":["null","string"],"default":null}`
	for name, c := range map[string]struct {
		before, after keyMaker
		want          string
	}{
		"an alias":                 {inAvro, avroKeys(`"name":"t.Person","aliases":["Key"]`, "", ""), same},
		"a description":            {inJSON, jsonKeys(`"title":"t.Key","description":"A person"`), same},
		"Avro and JSON Schema":     {inAvro, inJSON, same},
		"Connect's JSON and Avro":  {inConnect, inAvro, same},
		"a member that stays null": {inAvro, avroKeys(`"name":"t.Key"`, region, "\x00"), same},

		"a further symbol": {protobufKeys("enum E { Z = 0; EU = 1; }", "E", "\x10\x01"), protobufKeys("enum E { Z = 0; EU = 1; US = 2; }", "E", "\x10\x01"), same},

		"another subject": {keysOfOwnSubject("t.Key", "int"), keysOfOwnSubject("u.Key", "int"), apart},
		"another record":  {inAvro, avroKeys(`"name":"t.Driver"`, "", ""), apart},
		"another table":   {inConnect, carriedKeys("u.Key", `{"type":"int32","field":"id"}`, `{"id":%d}`), apart},
		"another table in Avro": {
			avroKeys(`"name":"t.Key","connect.name":"t.Key"`, "", ""), avroKeys(`"name":"u.Key","connect.name":"u.Key"`, "", ""), apart,
		},

		"another title":                {inJSON, jsonKeys(`"title":"A person's key"`), unknown},
		"another namespace":            {inAvro, avroKeys(`"name":"u.Key"`, "", ""), unknown},
		"a member that is filled":      {inAvro, avroKeys(`"name":"t.Key"`, region, "\x02\x04eu"), unknown},
		"another column":               {inConnect, carriedKeys("t.Key", `{"type":"int32","field":"no"}`, `{"no":%d}`), unknown},
		"text":                         {inConnect, carriedKeys("t.Key", `{"type":"string","field":"id"}`, `{"id":"%d"}`), unknown},
		"another symbol":               {protobufKeys("enum E { Z = 0; EU = 1; }", "E", "\x10\x01"), protobufKeys("enum E { Z = 0; EUROPE = 1; }", "E", "\x10\x01"), unknown},
		"an optional field":            {protobufKeys("", "int32", ""), protobufKeys("", "optional int32", ""), unknown},
		"another unit":                 {timeKeys("Timestamp"), timeKeys("MicroTimestamp"), unknown},
		"a version in its own subject": {keysOfOwnSubject("t.Key", "int"), keysOfOwnSubject("t.Key", "long"), unknown},
		"bytes": {
			registered("AVRO", `"string"`, func(id int) string { return fmt.Sprint("\x02", id) }), registered("AVRO", `"bytes"`, func(id int) string { return fmt.Sprint(id) }), unknown,
		},
		"bytes with their length": {
			registered("AVRO", `"string"`, func(id int) string { return fmt.Sprint("\x02", id) }), registered("AVRO", `"bytes"`, func(id int) string { return fmt.Sprint("\x02", id) }), unknown,
		},
		"another language, name and type": {inAvro, carriedKeys("u.Key", fmt.Sprintf(decimal, 0), `{"id":"AAA%d"}`), unknown},
		"a decimal as a number": {
			carriedKeys("t.Key", fmt.Sprintf(decimal, 0), `{"id":"AAA%d"}`), carriedKeys("t.Key", fmt.Sprintf(decimal, 0), `{"id":%d}`), unknown,
		},
		"another scale": {
			carriedKeys("t.Key", fmt.Sprintf(decimal, 0), `{"id":"AAA%d"}`), carriedKeys("t.Key", fmt.Sprintf(decimal, 2), `{"id":"AAA%d"}`), unknown,
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, 1, func(w *world) {
				stop := w.start(w.Catalog, w.Store, 1<<20)
				before := c.before(w)
				w.put(0, before(1), 1)
				w.put(0, before(2), 2)
				w.produce(0)
				w.expectValues("the start", "1", "2")
				after := c.after(w)
				w.put(0, after(1), 11)
				w.writeTo(0, after(2), nil)
				w.produce(0)

				for _, then := range []func(){func() {}, w.loseKey} {
					switch c.want {
					case same:
						w.expectValues("the change", "11")
					case apart:
						w.expectValues("the change", "1", "11", "2")
					default:
						w.expectDoubt("the change")
					}
					stop()
					then()
					stop = w.start(w.Catalog, w.Store, 1<<20)
					time.Sleep(time.Minute)
				}

				// This is the way out that the error gives.
				w.writeTo(0, before(1), nil)
				w.writeTo(0, before(2), nil)
				w.put(0, after(1), 12)
				w.produce(0)
				w.expectValues("the deletion of the old rows", "12")
			})
		})
	}
}

func TestARowStaysInDoubtOnceTheTombstoneThatMayHaveDeletedItHasLeft(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.set(topic.CleanupPolicy, topic.PolicyCompact)
		w.start(w.Catalog, w.Store, 1<<20)
		w.put(0, carriedKeys("t.Key", `{"type":"int32","field":"id"}`, `{"id":%d}`)(w)(1), 1)
		w.writeTo(0, carriedKeys("t.Key", `{"type":"int32","field":"no"}`, `{"no":%d}`)(w)(1), nil)
		w.produce(0)
		w.expectDoubt("the tombstone")
		w.removeTombstones()
		if w.hasTombstone() {
			w.t.Fatal("the tombstone stays")
		}
		w.loseKey()
		w.expectDoubt("the rebuild")
	})
}

func TestLoadsFailIfTheKeysOfACapturedTableChangeWithoutASchema(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		w.capture(0, `{"id":1}`, "c", "a", 1)
		w.capture(0, `{"order":1}`, "c", "b", 2)
		w.produce(0)
		w.expectKeys("the start", `{"id":1}`, `{"order":1}`)
		w.capture(0, `{"no":1}`, "d", "a", 3)
		w.produce(0)
		w.expectDoubt("the delete")
	})
}

func TestAChangeThatIsCommittedAfterItsSuccessorInAnotherPartitionDoesNotCount(t *testing.T) {
	for name, between := range map[string]func(*world){
		"in one commit": func(*world) {},
		"in a later one": func(w *world) {
			w.produce(0)
			time.Sleep(2 * time.Minute)
			w.capture(0, "padding", "d", "a", 9)
			w.produce(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, 2, func(w *world) {
				w.start(w.Catalog, w.Store, 1<<20)
				w.capture(0, "deleted", "d", "a", 4)
				w.writeTo(0, "deleted", nil)
				w.capture(0, "made again", "c", "a", 5)
				w.capture(0, "in order", "d", "a", 1)
				between(w)
				w.capture(1, "deleted", "c", "a", 2)
				w.capture(1, "made again", "d", "a", 3)
				w.produce(0)
				w.writeTo(1, "made again", nil)
				w.capture(1, "in order", "c", "a", 6)
				w.produce(0)
				w.expectKeys("the late changes", "in order", "made again")

				w.compactDeletes()
				w.loseKey()
				w.expectKeys("a rebuild without the deletes", "in order", "made again")
			})
		})
	}
}

func TestAnOvertakenChangeCountsAgainOnceItsSuccessorIsErased(t *testing.T) {
	play(t, 1, 2, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		w.capture(0, "deleted", "c", "a", 1)
		w.capture(1, "deleted", "c", "a", 5)
		w.capture(1, "made", "d", "a", 6)
		w.capture(0, "deleted", "d", "a", 3)
		w.capture(0, "made", "c", "a", 4)
		w.produce(0)
		w.expectKeys("the start", "deleted")
		w.erase(false, func(e *tablefile.Event) bool { return e.Partition == 1 && e.Key != nil })
		w.expectKeys("the erasure", "made")
	})
}

func TestATombstoneWithoutItsDeleteGoesByTheTimeAtWhichItWasSent(t *testing.T) {
	at := func(partition int32, commitMs, sentMs int64, origin change.Origin) contender {
		e := &tablefile.Event{Partition: partition, CommitMillis: commitMs}
		e.Timestamp = sentMs
		isNull := origin == change.Origin{}
		return contender{spot: spotOf(e), place: placeOf(e, origin), deletes: isNull, isNull: isNull}
	}
	row := at(1, 2000, 1900, change.Origin{Table: "a", LSN: 6})
	for sentMs, want := range map[int64]int{1800: 1, 2900: 0} {
		if got := overtakenAmong([]contender{row, at(0, 3000, sentMs, change.Origin{})}); len(got) != want {
			t.Errorf("sent at %d, these are overtaken: %v", sentMs, got)
		}
	}
}

func TestAChangeThatIsCommittedLongAfterItsSuccessorDoesNotCount(t *testing.T) {
	tier.Slow(t)
	play(t, 1, 2, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		w.capture(0, "deleted", "d", "a", 2)
		w.produce(0)
		time.Sleep(maxReordering)
		w.capture(1, "deleted", "c", "a", 1)
		w.produce(0)
		var err error
		if rows := w.shown(); len(rows) > 0 {
			err = fmt.Errorf("latest has %q", rows)
		}
		knownbug.Shows(w.t, err)
	})
}

func TestAnOvertakenRowThatAnEarlierEditionKeptLeaves(t *testing.T) {
	play(t, 1, 2, func(w *world) {
		stop := w.start(w.Catalog, w.Store, 1<<20)
		w.capture(0, "deleted", "d", "a", 2)
		w.capture(1, "deleted", "c", "a", 1)
		w.produce(0)
		w.expectKeys("the start")
		time.Sleep(time.Minute)
		stop()
		f := must((&view{Keeper: w.keeper.Load(), topic: w.x.ID}).readFloor(w.t.Context(), w.stored().Floor))
		f.Overtakings = nil
		w.Must(w.Store.Put(w.t.Context(), index.FloorFolder(w.x.ID)+f.name, floorFormat.Marshal(f)))
		w.asOfFirstEdition(func(e *tablefile.Event) bool { return e.Key != nil && e.Partition == 1 })
		w.start(w.Catalog, w.Store, 1<<20)
		w.expectKeys("the upgrade")
	})
}

func TestKindsThatWereNotedUnderAnEarlierReleasesLayoutLearnThatTheyAreOfTables(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		stop := w.start(w.Catalog, w.Store, 1<<20)
		w.put(0, avroKeys(`"name":"t.Key","connect.name":"t.Key"`, "", "")(w)(1), 1)
		w.put(0, avroKeys(`"name":"u.Key","connect.name":"u.Key"`, "", "")(w)(1), 2)
		w.writeTo(0, avroKeys(`"name":"v.Key","connect.name":"v.Key"`, "", "")(w)(1), nil)
		w.produce(0)
		w.expectValues("the start", "1", "2")
		stop()
		stored := w.stored()
		for i := range stored.Kinds {
			stored.Kinds[i].OfTable = false
		}
		must(w.Catalog.Commit(w.t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(index.LatestKey(w.x.ID), stored.Encode())}}))
		w.start(w.Catalog, w.Store, 1<<20)
		time.Sleep(time.Minute)
		w.expectValues("the new layout", "1", "2")
	})
}

// compactDeletes takes the tombstones, and the deletes before them.
func (w *world) compactDeletes() {
	w.drop(hole.Compacted, func(e *tablefile.Event) bool {
		return isTombstone(*e) || string(e.Key) != "in order" && strings.Contains(string(e.Value), `"d"`)
	})
	if w.hasTombstone() {
		w.t.Fatal("a tombstone stays")
	}
}

func TestANullMemberOfAPlainKeyIsAValueAndNoChangeOfItsTable(t *testing.T) {
	const null, filled = `{"id":1,"region":null}`, `{"id":2,"region":"eu"}`
	for name, c := range map[string]struct {
		keys      []string
		isInDoubt bool
	}{
		"null first":            {keys: []string{null, filled}},
		"null last":             {keys: []string{filled, null}},
		"two that may be null":  {keys: []string{null, `{"id":null,"region":"eu"}`}},
		"an object":             {keys: []string{null, `{"id":2,"region":{"srid":1}}`}},
		"a further member":      {keys: []string{`{"id":2}`, null, filled}, isInDoubt: true},
		"a further null member": {keys: []string{`{"id":1}`, null}, isInDoubt: true},
		"a renamed member":      {keys: []string{null, `{"id":1,"zone":"eu"}`}, isInDoubt: true},
		"another class":         {keys: []string{null, `{"id":"1","region":"eu"}`}, isInDoubt: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, 1, func(w *world) {
				w.start(w.Catalog, w.Store, 1<<20)
				for i, key := range c.keys {
					w.capture(0, key, "c", "a", i+1)
					w.produce(0)
				}
				if c.isInDoubt {
					w.expectDoubt("the change")
				} else {
					w.expectKeys("the events", slices.Sorted(slices.Values(c.keys))...)
				}
			})
		})
	}
}

// putKeysThatFit produces two binary keys that happen to be keys of two versions of a subject.
func (w *world) putKeysThatFit(subject string) {
	for i, doc := range []string{"a", "b"} {
		text := `{"type":"record","name":"Click","doc":"` + doc + `","fields":[{"name":"id","type":"long"}]}`
		schemaID := must(w.schemas.Register(w.t.Context(), subject, schema.Draft{Type: shred.Avro, Text: text})).ID
		w.put(0, string([]byte{0, 0, 0, 0, byte(schemaID), byte(2 * i)}), i+1)
	}
	w.produce(0)
}

func TestBinaryKeysAreNotTakenForTheValuesOfAnotherTopic(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.start(w.Catalog, w.Store, 1<<20)
		w.putKeysThatFit("other-value")
		w.expectValues("the events", "1", "2")
	})
}

func TestKeysThatMayBeOfTwoVersionsInASubjectThatIsNotTheirsFailLoads(t *testing.T) {
	for _, subject := range []string{"other-key", "x-value"} {
		t.Run(subject, func(t *testing.T) {
			play(t, 1, 1, func(w *world) {
				w.start(w.Catalog, w.Store, 1<<20)
				must(w.schemas.SetLevel(w.t.Context(), subject, "NONE"))
				keys := make([]string, 2)
				for i, idType := range []string{"int", "long"} {
					text := `{"type":"record","name":"Key","fields":[{"name":"id","type":"` + idType + `"}]}`
					for _, name := range []string{"other-value", subject} {
						schemaID := must(w.schemas.Register(w.t.Context(), name, schema.Draft{Type: shred.Avro, Text: text})).ID
						keys[i] = string([]byte{0, 0, 0, 0, byte(schemaID), 2})
					}
				}
				w.put(0, keys[0], 1)
				w.writeTo(0, keys[1], nil)
				w.produce(0)
				w.expectDoubt("the tombstone")
			})
		})
	}
}
