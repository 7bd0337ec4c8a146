package tablefile

import (
	"errors"
	"testing"

	"github.com/tarnhq/tarn/test/knownbug"
)

// namedColumn returns the id of the column that engines know by a name, or 0.
func (x *namedTable) namedColumn(name string) int {
	shown, _ := x.layout.Shown(x.layout.Naming(progressOf(x.layout, x.files, x.outgrown)))
	for _, c := range shown {
		if c.Name == name {
			return c.ID
		}
	}
	return 0
}

func TestAStrayIDIsNotNullInTheColumnOfItsName(t *testing.T) {
	newNamedTable(t).fold(`{"id":17}`).fold(`{"id":"A-18"}`).want("id", "unavailable").backfill().want("id", "string: 17 A-18")
	newNamedTable(t).fold(`{"order_id":17}`, `{"order_id":18}`, `{"order_id":"A"}`).want("order_id", "string: 17 18 A")
	newNamedTable(t).fold(`{"at":{"ids":[1]}}`).fold(`{"at":{"ids":[2,1.5]}}`).backfill().want("at.ids", "list: 1 2,1.5")

	// A type that a schema declares is no guess.
	newNamedTable(t).fold(`{"id":17}`).register(jsonField("id", `{"type":"integer"}`)).fold(`{"id":"A"}`).backfill().want("id", "long: 17 null!")
}

func TestAFieldsNameReturnsWhateverTypesItHasHad(t *testing.T) {
	for name, c := range map[string]struct{ first, older, second, newer string }{
		"bytes beside numbers": {`"int"`, "\x0e", `"bytes"`, "\x02\xff"},
		"two units":            {`{"type":"int","logicalType":"time-millis"}`, "\x0e", `{"type":"long","logicalType":"time-micros"}`, "\x0e"},
	} {
		t.Run(name, func(t *testing.T) {
			x := newNamedTable(t, avroField("n", c.first)).fold("\x01" + c.older).register(avroField("n", c.second)).fold("\x02" + c.newer)
			var verdict error
			if x.backfill().namedColumn("n") == 0 {
				verdict = errors.New("no column has the name after the backfill")
			}
			knownbug.Shows(t, verdict)
		})
	}
	t.Run("two records that swap names", func(t *testing.T) {
		const messages = "message A { int32 a = 1; } message B { int32 b = 1; }"
		x := newNamedTable(t, protobufVersion(messages+"A n = 1; B m = 2;"), protobufVersion(messages+"A m = 1; B n = 2;"))
		var verdict error
		if x.fold("\x01\x00").backfill().namedColumn("n") == 0 {
			verdict = errors.New("no column has the name after the backfill")
		}
		knownbug.Shows(t, verdict)
	})
}

func TestANameIsShownIfEveryRowHasAValueOfItsType(t *testing.T) {
	wantShown := func(t *testing.T, x *namedTable, name string) {
		var verdict error
		if x.backfill().namedColumn(name) == 0 {
			verdict = errors.New("no column has the name after the backfill")
		}
		knownbug.Shows(t, verdict)
	}
	t.Run("a Protobuf rename of a field that JSON had with another type", func(t *testing.T) {
		wantShown(t, newNamedTable(t).fold(`{"place":"Oslo","tip":1}`).
			register(protobufVersion("int32 tip = 2;"), protobufVersion("bytes place = 1;"), protobufVersion("bytes stops = 1;")).
			fold("\x02\x00\x0a\x01y"), "stops")
	})
	t.Run("a list that was always empty in JSON", func(t *testing.T) {
		item := avroRecord("Item", `{"name":"total","type":["null","string"]}`)
		wantShown(t, newNamedTable(t).fold(`{"qty":2,"items":[]}`).register(avroField("items", `{"type":"array","items":`+item+`}`)), "items")
	})
	t.Run("a JSON map with an integer that a double would round, and then an object", func(t *testing.T) {
		numbers := jsonField("n", `{"type":"object","additionalProperties":{"type":"number"}}`)
		object := jsonField("n", `{"type":"object","properties":{"a":{"type":"number"}}}`)
		wantShown(t, newNamedTable(t, numbers).fold("\x01"+`{"n":{"k":9007199254740993}}`).register(object).fold("\x02"+`{"n":{"a":2}}`), "n")
	})
}

func TestALargeIntegerKeepsItsValueWhenItsFieldBecomesANumber(t *testing.T) {
	x := newNamedTable(t, jsonField("id", `{"type":"integer"}`)).fold(`{"id":1152921504606846977}`, `{"id":1152921504606846978}`).
		register(jsonField("id", `{"type":"number"}`)).fold(`{"id":1.5}`).backfill()
	x.want("id", "string: 1152921504606846977 1152921504606846978 1.5")

	// Any other field is no text. A number that it cannot hold makes its name unavailable.
	const large = `{"n":1152921504606846977}`
	newNamedTable(t, jsonField("n", `{"type":"number"}`)).fold(`{"n":1.5}`).fold(large).backfill().
		want("n", "unavailable").wantReason("n", "look for its values in n_string").want("n_string", "string: 1.5 1152921504606846977")
	newNamedTable(t).fold(`{"n":1.5}`).fold(large).backfill().want("n", "unavailable")
	newNamedTable(t).fold(`{"n":1.5}`).register(avroField("n", `"long"`)).fold("\x01\x06", "\x01\x82\x80\x80\x80\x80\x80\x80\x80\x20").
		backfill().want("n", "unavailable").want("n_string", "string: 1.5 3 1152921504606846977")
}

func TestAJSONMemberThatOnlyAnotherFormatDeclaresIsNeverNullUnderItsName(t *testing.T) {
	tip := avroField("tip", `"long"`)
	for _, x := range []*namedTable{newNamedTable(t), newNamedTable(t, jsonField("qty", `{"type":"integer"}`))} {
		x.fold(`{"qty":2}`).register(tip).backfill().fold(`{"qty":3,"tip":null}`).want("tip", "long: null null").
			fold(`{"qty":3,"tip":4}`).want("tip", "unavailable").backfill().want("tip", "unavailable").wantReason("tip", "no JSON Schema").
			register(jsonField("tip", `{"type":"integer"}`)).want("tip", "unavailable").backfill().want("tip", "long: null null 4")
	}
	// The rows came before the schema.
	newNamedTable(t).fold(`{"qty":2,"tip":[]}`).register(avroField("tip", `{"type":"array","items":"long"}`)).
		want("tip", "unavailable").backfill().want("tip", "unavailable")
}
