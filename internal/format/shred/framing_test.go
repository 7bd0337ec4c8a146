package shred_test

import (
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// unframedTable has some versions of a subject, the last of which is for the values without an id.
func unframedTable(t failer, old shred.Layout, versions ...shred.Schema) *table {
	old.Unframed = []shred.ValueSchema{{ID: versions[len(versions)-1].ID}}
	return evolvedTable(t, old, versions...)
}

func protobufFile(id int, messages string) shred.Schema {
	return shred.Schema{ID: id, Type: shred.Protobuf, Text: `syntax = "proto3";` + messages}
}

const (
	orderMessage = `message Order { string id = 1; int32 qty = 2; }`
	orderBytes   = "\x0a\x03abc\x10\x03"
	noMessage    = "the message index names no message that has columns"
	noID         = "the value does not begin with a schema id, and table.value.schema.id names no schema that reads it"
)

func TestAProtobufValueWithoutAnIndexIsItsFilesOnlyMessage(t *testing.T) {
	tb := evolvedTable(t, shred.Layout{Extra: true}, protobufFile(1, orderMessage))
	for _, e := range []example{
		{"no index", orderBytes, "typed", row{"id": "abc", "qty": int64(3)}},
		{"an index", "\x00" + orderBytes, "typed", row{"id": "abc", "qty": int64(3)}},
		{"all zeros", "", "typed", row{"id": "", "qty": int64(0)}},
		{"a field that could be an index", "\x10\x02\x10\x02\x10\x02\x10\x02\x10\x04", "raw", row{"qty": int64(4)}},
		{"another message's index", "\x02\x02" + orderBytes, noMessage, row{"id": nil}},
	} {
		e.value = string(frame(1)) + e.value
		e.run(t, tb)
	}

	either := evolvedTable(t, shred.Layout{Extra: true}, protobufFile(1, orderMessage+`message Refund { string reason = 1; }`))
	example{"one of two", string(frame(1)) + orderBytes, noMessage, row{"id": nil, "reason": nil}}.run(t, either)
}

func TestAValueWithoutAnIndexGivesAWaitingMessageItsColumns(t *testing.T) {
	file := protobufFile(1, `message Order { string id = 1; int32 qty = 2; repeated Item items = 3; } message Item { string sku = 1; }`)
	file.NoGuesses = true
	waiting, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{file})
	check(t, err)
	value := string(frame(1)) + orderBytes
	survey, tb := new(shred.Survey), evolvedTable(t, waiting)
	tb.shredder.Survey(survey)
	example{"at first", value, noMessage, nil}.run(t, tb)

	named, fits := evolve.Try(survey.Schemas()[0], file)
	if !fits || !survey.Schemas()[0].NamesNewMessage(waiting, file) {
		t.Fatalf("the value names no new message (fits: %t)", fits)
	}
	example{"then", value, "typed", row{"id": "abc", "sku": nil}}.run(t, evolvedTable(t, waiting, named))
}

func TestAValueWithoutASchemaIDFollowsOnlyTheSchemaThatIsNamedForIt(t *testing.T) {
	const fields = `{"type":"record","name":"R","fields":[{"name":"id","type":"long"},{"name":"city","type":"string"}`
	avro := unframedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Text: fields + `]}`}, shred.Schema{ID: 2, Text: fields + `,{"name":"tip","type":"int"}]}`})
	for _, e := range []example{
		{"the newest", "\x0e\x08Oslo\x04", "typed", row{"id": int64(7), "city": "Oslo", "tip": int64(2)}},
		{"an older one", "\x0e\x08Oslo", noID, row{"id": nil, "city": nil, "tip": nil}},
		{"like a frame", "\x00\x08Oslo\x04", "typed", row{"id": int64(0), "city": "Oslo"}},
		{"framed", string(frame(1)) + "\x0e\x08Oslo", "typed", row{"id": int64(7), "city": "Oslo"}},
		{"another id", string(frame(9)) + "\x0e\x08Oslo", "unknown schema id 9", row{"id": nil}},
		{"none of them", "\x0e\x08Oslo\x04\x04", noID, row{"id": nil, "city": nil}},
		{"half a frame", "\x00\x00", noID, row{"id": nil}},
		{"text", "hello", noID, row{"id": nil}},
	} {
		e.run(t, avro)
	}

	protobuf := unframedTable(t, shred.Layout{Extra: true}, protobufFile(1, orderMessage))
	for _, e := range []example{
		{"a message", orderBytes, "typed", row{"id": "abc", "qty": int64(3)}},
		{"with an unknown field", orderBytes + "\x18\x01", "typed", row{"id": "abc", extra: `{"3":[1]}`}},
		{"text", "hello", noID, row{"qty": nil}},
		{"no bytes", "", "typed", row{"qty": int64(0)}},
	} {
		e.run(t, protobuf)
	}

	bytes := unframedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Text: `"bytes"`})
	example{"any bytes", "hello", "typed", row{"value": "hello"}}.run(t, bytes)
	example{"behind a frame", string(frame(1)) + "hello", "typed", row{"value": "hello"}}.run(t, bytes)
}

func TestAValueWhoseNamedSchemaCannotBeUsedHasAnError(t *testing.T) {
	tb := evolvedTable(t, shred.Layout{Extra: true, Unframed: []shred.ValueSchema{{ID: 9}}})
	for value, want := range map[string]string{
		"\x0e\x08Oslo": "table.value.schema.id names schema 9, which is unknown or cannot be used",
		"\x00\x08Oslo": "table.value.schema.id names schema 9, which is unknown or cannot be used",
		`{"id":7}`:     "",
	} {
		if got, _ := tb.shred(t, []byte(value)); string(got.Unfit) != want {
			t.Errorf("%q has the error %q, want %q", value, got.Unfit, want)
		}
	}
}

func TestPlainJSONKeepsItsWayBesideValuesWithoutASchemaID(t *testing.T) {
	old, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{{ID: 1, Type: shred.JSON, Text: `{"properties":{"id":{"type":"string"}}}`}})
	check(t, err)
	tb := unframedTable(t, old, protobufFile(2, orderMessage))
	example{"JSON", `{"id":"a"}`, "typed", row{"id": "a", "qty": nil}}.run(t, tb)
	// This begins with a line feed and a brace.
	long := string(slices.Repeat([]byte{'x'}, '{'))
	example{"Protobuf", protobufMember(1, long), "typed", row{"id": long, "qty": int64(0)}}.run(t, tb)
}

func TestATombstoneDiffersFromAnEmptyObject(t *testing.T) {
	for name, tb := range map[string]*table{"with columns": inferredFrom(t, `{"id":1}`), "before any": evolvedTable(t, shred.Layout{Extra: true})} {
		if result, _ := tb.shred(t, nil); string(result.Unfit) != "the value is null" {
			t.Errorf("%s, a tombstone has the error %q", name, result.Unfit)
		}
		if result, _ := tb.shred(t, []byte("{}")); result.Unfit != nil {
			t.Errorf("%s, {} has the error %q", name, result.Unfit)
		}
	}
}

func TestAFramedValueAmongInferredRowsHasAnError(t *testing.T) {
	example{"with columns", string(frame(9, 2)), "unknown schema id 9", nil}.run(t, inferredFrom(t, `{"id":1}`))
	example{"in a binary topic", string(frame(9, 2)), "raw", nil}.run(t, evolvedTable(t, shred.Layout{Extra: true}))
}

// Any nine bytes whose first is below 128 are such a record.
var sensorReading = shred.Schema{ID: 1, Text: `{"type":"record","name":"R","fields":[{"name":"sensor","type":"int"},{"name":"level","type":"double"}]}`}

func TestAJSONObjectIsNotTakenForAvro(t *testing.T) {
	example{"JSON", `{"a":123}`, noID, row{"sensor": nil}}.run(t, unframedTable(t, shred.Layout{Extra: true}, sensorReading))
	example{"a brace", "{\x00\x00\x00\x00\x00\x00\x16\x40", "typed", row{"sensor": int64(-62), "level": 5.5}}.run(t, unframedTable(t, shred.Layout{Extra: true}, sensorReading))
	example{"bytes", `{"a":123}`, "typed", row{"value": `{"a":123}`}}.run(t, unframedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Text: `"bytes"`}))
}

func TestStrayBytesThatFitASchemaByAccidentHaveAnError(t *testing.T) {
	example{"two words", "test test", noID, row{"sensor": nil, "level": nil}}.run(t, evolvedTable(t, shred.Layout{Extra: true}, sensorReading))
}
