package shred_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// stored returns the layout that schemas give when each comes in a later fold than the last.
func stored(t failer, l shred.Layout, schemas ...shred.Schema) shred.Layout {
	t.Helper()
	for i := range schemas {
		next, err := evolve.Evolve(l, schemas[:i+1])
		check(t, err)
		text, err := json.Marshal(next)
		check(t, err)
		l = shred.Layout{}
		check(t, json.Unmarshal(text, &l))
	}
	return l
}

func TestAColumnKeepsItsMeaningAtEveryLevel(t *testing.T) {
	union := func(id int, namespaces ...string) shred.Schema {
		branches := []string{`"int"`}
		for _, namespace := range namespaces {
			branches = append(branches, fmt.Sprintf(`{"type":"record","name":"%s.Event","fields":[{"name":%[1]q,"type":"int"}]}`, namespace))
		}
		return record(id, `{"name":"u","type":[`+strings.Join(branches, ",")+`]}`)
	}
	opens := func(id int, kind, unit string) shred.Schema {
		return record(id, fmt.Sprintf(`{"name":"opens","type":["null",{"type":%q,"logicalType":%q}]}`, kind, unit))
	}
	const text, either = `"city":{"type":"string"}`, `"city":{"type":["string","integer"]}`
	for want, schemas := range map[string][]shred.Schema{
		"city string, city_json string":   {object(1, text), object(2, either), object(3, text), object(4, either)},
		"city string, city_string string": {object(1, either), object(2, text)},
		"a list<element string>, a_list list<element string>": {
			object(1, `"a":{"items":{"type":"string"}}`), object(2, `"a":{"items":{}}`)},
		"opens int, opens_long long": {opens(1, "int", "time-millis"), opens(2, "long", "time-micros"), opens(3, "int", "time-millis")},
		"opens long":                 {opens(1, "long", "none"), opens(2, "long", "time-micros")},
		"opens long, opens_long long": {
			opens(1, "int", "time-millis"), opens(2, "long", "none"), opens(3, "long", "time-micros")},
		"u struct<int int, Event struct<paid int>, Event_ struct<refunded int>, Event_struct struct<created int>>": {
			union(1, "paid", "refunded"), union(2, "created", "paid", "refunded"), union(3, "refunded", "created", "paid")},
		"u struct<int int, Event struct<paid int>, Event_struct struct<created int>>": {union(1, "paid"), union(2, "created", "paid")},
		"u struct<int int, Event struct<old int, moved int>>":                         {union(1, "old"), union(2, "moved")},
		"price long, price_double double, price_double_double double": {
			object(1, `"price":{"type":"integer"}`), object(2, `"price":{"type":"number"}`),
			object(3, `"price":{"type":"number"},"price_double":{"type":"number"}`)},
		"price long, price_double double, price_double_2 double": {
			object(1, `"price":{"type":"integer"},"price_double":{"type":"number"}`), object(2, `"price":{"type":"number"}`)},
	} {
		for _, empty := range []shred.Layout{{}, {Extra: true}} {
			together, err := evolve.Evolve(empty, schemas)
			check(t, err)
			for _, l := range []shred.Layout{together, stored(t, empty, schemas...)} {
				if got := describe(l.Typed); got != want {
					t.Errorf("got %s, want %s", got, want)
				}
			}
		}
	}
}

func TestAJSONMemberFillsEveryColumnThatItHasHad(t *testing.T) {
	tb := evolvedTable(t, shred.Layout{Extra: true},
		object(1, `"city":{"type":"string"},"price":{"type":"integer"},"tip":{"type":"integer"},"to":{"properties":{"zip":{"type":"integer"}}}`),
		object(2, `"city":{"type":["string","integer"]},"price":{"type":"number"},"to":{}`),
		object(3, `"city":{"type":["string","integer"]},"price":{"type":"boolean"},"to":{}`))
	for _, e := range []example{
		{"a string that may now be anything", `{"city":"Oslo"}`, "typed", row{"city": "Oslo", "city_json": `"Oslo"`, "_kafka_extra": nil}},
		{"and is", `{"city":7}`, "typed", row{"city": "7", "city_json": "7", "_kafka_extra": nil}},
		{"under the schema that it names", string(frame(2)) + `{"city":"Oslo","price":5}`, "typed", row{"city": "Oslo", "price": int64(5), "price_double": 5.0}},
		{"a fraction", string(frame(2)) + `{"price":5.5}`, "typed", row{"price": nil, "price_double": 5.5, "_kafka_extra": nil}},
		{"an earlier type", `{"price":5}`, "typed", row{"price": int64(5), "price_double": 5.0, "price_boolean": nil, "_kafka_extra": nil}},
		{"a type that it never had", `{"price":"a"}`, "typed", row{"price": nil, "_kafka_extra": `{"price":"a"}`}},
		{"a removed member", `{"tip":5}`, "typed", row{"tip": int64(5), "_kafka_extra": nil}},
		{"of another type", `{"tip":"a"}`, "tip: not a 64-bit integer", row{"tip": nil, "_kafka_extra": `{"tip":"a"}`}},
		{"an object", `{"to":{"zip":1,"x":2}}`, "typed", row{"to": row{"zip": int64(1)}, "to_json": `{"zip":1,"x":2}`, "_kafka_extra": nil}},
		{"a member twice", `{"city":"Oslo","city":7}`, "raw", row{"city": "7", "city_json": "7"}},
		{"cut short", `{"tip":5,"to":{"zip":1,`, shred.NotJSON, row{"tip": int64(5)}},
	} {
		e.run(t, tb)
	}
}

func TestPlainJSONKeepsItsColumnsWhenTheSchemaGainsOrLosesAllProperties(t *testing.T) {
	open, rides := shred.Schema{ID: 1, Type: shred.JSON, Text: `{}`}, object(2, `"tip":{"type":"integer"}`)
	for _, schemas := range [][]shred.Schema{{open, rides}, {rides, open}} {
		tb := evolvedTable(t, shred.Layout{Extra: true}, schemas...)
		example{"an object", `{"tip":5}`, "typed", row{"tip": int64(5), "value": `{"tip":5}`}}.run(t, tb)
		example{"a number", `5`, "typed", row{"tip": nil, "value": `5`}}.run(t, tb)
	}
}

func TestAMemberCalledValueIsNotTheWholeValue(t *testing.T) {
	open, reading := shred.Schema{ID: 1, Type: shred.JSON, Text: `{"type":"object"}`}, object(2, `"value":{"type":["boolean","number"]}`)
	const event = `{"value":5}`
	example{"later", event, "typed", row{"value": event, "value_json": "5"}}.run(t, evolvedTable(t, stored(t, shred.Layout{Extra: true}, open, reading)))
	example{"earlier", event, "typed", row{"value": "5", "value_json": event}}.run(t, evolvedTable(t, stored(t, shred.Layout{Extra: true}, reading, open)))

	open.ID, reading.ID = 3, 4
	l := stored(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Type: shred.JSON, Text: `{}`}, object(2, `"value":{}`), open, reading)
	if got := describe(l.Typed); got != "value string, value_json string" {
		t.Errorf("got %s", got)
	}
}

func TestAListMayBeTheWholeValueInOneVersionAndAMemberInAnother(t *testing.T) {
	list := func(kind string) string { return `{"items":{"properties":{"n":{"type":"` + kind + `"}}}}` }
	schemas := []shred.Schema{
		{ID: 1, Type: shred.JSON, Text: list("integer")}, object(2, `"value":`+list("number")), {ID: 3, Type: shred.JSON, Text: list("string")}, object(4, `"tip":{}`),
	}
	cells := row{"n": int64(5), "n_double": 5.0}
	want := row{"value": []any{cells}}
	for latest := 2; latest <= len(schemas); latest++ {
		if latest > 2 {
			cells["n_string"] = "5"
		}
		tb := evolvedTable(t, shred.Layout{Extra: true}, schemas[:latest]...)
		example{"whole", `[{"n":5}]`, "typed", want}.run(t, tb)
		example{"a member", `{"value":[{"n":5}]}`, "typed", want}.run(t, tb)
	}
}

func TestPlansForOldRowsDoNotGrowWithVersionsTimesColumns(t *testing.T) {
	const versions = 400
	for language, format := range map[shred.Type]string{
		shred.JSON:     `{"properties":{"a%[1]d":{},"b%[1]d":{}}}`,
		shred.Protobuf: `syntax = "proto3"; message M { int32 a%[1]d = %[1]d1; int32 b%[1]d = %[1]d2; }`,
	} {
		var schemas []shred.Schema
		for id := 1; id <= versions; id++ {
			schemas = append(schemas, shred.Schema{ID: id, Type: language, Text: fmt.Sprintf(format, id)})
		}
		l, err := evolve.Evolve(shred.Layout{Extra: true}, schemas)
		check(t, err)
		plans, fields := l.Widened().Plans, 0
		for _, p := range plans {
			fields += len(p.Root.Fields)
		}
		if newest := len(plans[versions-1].Root.Fields); fields > 60_000 || newest != 2*versions {
			t.Errorf("%s: the plans have %d fields, and the newest has %d", language, fields, newest)
		}
	}
}

func TestEchoesCountAgainstAValuesCost(t *testing.T) {
	var schemas []shred.Schema
	for depth := range 28 {
		for _, kind := range []string{"integer", "string", "boolean"} {
			nested := strings.Repeat(`{"items":`, depth) + `{"type":"` + kind + `"}` + strings.Repeat("}", depth)
			schemas = append(schemas, object(len(schemas)+1, `"a":`+nested))
		}
	}
	value := []byte(`{"a":"` + strings.Repeat("x", 4<<20) + `"}`)
	if result, _ := evolvedTable(t, shred.Layout{Extra: true}, schemas...).shred(t, value); !result.OverBound {
		t.Errorf("reading %d bytes %d times cost %d entries", len(value), len(schemas), result.Entries)
	}
}

func TestAtLevel1AMessageThatIsProducedKeepsItsColumns(t *testing.T) {
	const messages = `syntax = "proto3"; message Item { string id = 1; } message Order { int64 id = 1; repeated Item items = 2; }`
	tb := evolvedTable(t, stored(t, shred.Layout{},
		shred.Schema{ID: 1, Type: shred.Protobuf, Text: messages},
		shred.Schema{ID: 2, Type: shred.Protobuf, Text: messages + ` message Batch { repeated Order orders = 1; }`}))
	for id := 1; id <= 2; id++ {
		example{fmt.Sprint("version ", id), string(frame(id, 2, 2, 8, 7)), "typed", row{"id": int64(7)}}.run(t, tb)
	}
}

func TestAMapsEntryContestsNoName(t *testing.T) {
	l := stored(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Type: shred.Protobuf, Text: `syntax = "proto3"; message Reading { double value = 1; map<string, string> tags = 2; }`})
	if got := describe(l.Typed); got != "value double, tags map<key string, value string>" {
		t.Errorf("got %s", got)
	}
}

func TestARepeatedKeyOfAJSONSchemaCountsOnce(t *testing.T) {
	l := stored(t, shred.Layout{}, object(1, `"a":{"type":"string"},"b":{"type":"boolean"},"a":{"type":"integer"}`))
	if got := describe(l.Typed); got != "a long, b boolean" {
		t.Errorf("got %s", got)
	}
}

func TestBranchesOfRelatedTypesGiveOneOfThem(t *testing.T) {
	const numbers, times = `[{"type":"number"},{"type":"integer"}]`, `[{"type":"string"},{"type":"string","format":"date-time"}]`
	l := stored(t, shred.Layout{}, object(1, `"a":{"allOf":`+numbers+`},"b":{"anyOf":`+numbers+`},"c":{"allOf":`+times+`},"d":{"anyOf":`+times+`},
		"e":{"properties":{"n":{"type":"number"}},"oneOf":[{"properties":{"n":{"type":"integer"}}},{"required":["n"]}]}`))
	if got := describe(l.Typed); got != "a long, b double, c timestamptz, d string, e struct<n double>" {
		t.Errorf("got %s", got)
	}
}

func TestWhatAColumnRoundsOrLacksIsInExtra(t *testing.T) {
	const big = "9007199254740993"
	tb := evolvedTable(t, shred.Layout{Extra: true},
		object(1, `"was":{"type":"number"},"text":{"type":"number"}`),
		shred.Schema{ID: 2, Type: shred.JSON, Text: `{"properties":{"a":{"type":"number"},"was":{"type":"integer"},"text":{"type":"string"},
			"l":{"items":{"type":"number"}},"at":{"type":"string","format":"date-time"}},"if":{},"then":{"properties":{"b":{"type":"integer"}}}}`})
	for _, e := range []example{
		{"a number", `{"a":` + big + `,"l":[1,` + big + `,2]}`, "a: not a number that fits a double", row{"a": nil, "_kafka_extra": `{"a":` + big + `,"l":[null,` + big + `]}`}},
		{"one that it keeps", `{"a":9007199254740992}`, "typed", row{"a": float64(1 << 53), "_kafka_extra": nil}},
		{"an integer in a double", string(frame(2)) + `{"was":` + big + `}`, "was: not a number that fits a double", row{"was": nil, "_kafka_extra": `{"was":` + big + `}`}},
		{"plain JSON", `{"was":` + big + `}`, "was: not a number that fits a double", row{"was": nil, "_kafka_extra": `{"was":` + big + `}`}},
		{"an echo that would round", `{"text":` + big + `}`, "typed", row{"text": nil, "text_string": big}},
		{"under then", `{"b":1}`, "typed", row{"_kafka_extra": `{"b":1}`}},
		{"a time before the year 1", `{"at":"0001-01-01T00:00:00+01:00"}`, "at: out of range", row{"at": int64(-62135596800000000), "_kafka_extra": `{"at":"0001-01-01T00:00:00+01:00"}`}},
	} {
		e.run(t, tb)
	}
}

func TestAnAvroTimeThatEnginesCannotShowIsUnfit(t *testing.T) {
	for kind, c := range map[string]struct{ first, last int64 }{
		`"int","logicalType":"date"`:                    {-719162, 2932896},
		`"long","logicalType":"timestamp-millis"`:       {-62135596800000, 253402300799999},
		`"long","logicalType":"local-timestamp-micros"`: {-62135596800000000, 253402300799999999},
	} {
		tb := newTable(t, record(1, `{"name":"at","type":{"type":`+kind+`}}`))
		for n, kept := range map[int64]string{c.first: "typed", c.last: "typed", c.first - 1: "at: out of range", c.last + 1: "at: out of range", math.MinInt64 + 1: "at: out of range"} {
			example{fmt.Sprint(kind, " ", n), string(binary.AppendVarint(frame(1), n)), kept, nil}.run(t, tb)
		}
	}
}

func TestAnEarlierSchemaIsParsedAgainOnlyIfNeedBeAndIfItIsNotTooDear(t *testing.T) {
	millis := record(1, `{"name":"at","type":{"type":"int","logicalType":"time-millis"}}`)
	micros := record(2, `{"name":"at","type":{"type":"long","logicalType":"time-micros"}}`)
	old := stored(t, shred.Layout{}, millis)
	asked := 0
	millis.TooDear = func() bool { asked++; return true }

	_, err := evolve.Evolve(old, []shred.Schema{millis, record(2, `{"name":"at","type":"long"}`)})
	check(t, err)
	l, err := evolve.Evolve(old, []shred.Schema{millis, micros})
	check(t, err)
	if got := describe(l.Typed); asked != 1 || got != "at long" {
		t.Errorf("asked %d times, and got %s", asked, got)
	}
}

// FuzzEchoes checks, whatever the text, that each column gets one whole row and that a shape is exact.
func FuzzEchoes(f *testing.F) {
	for _, seed := range []string{
		`{"a":1,"l":[{"x":1,"y":"2"},{"x":2.5}]}`, `{"a":{"b":[1,2.5],"b":{}},"l":{"k":9007199254740993,"k":1}}`, `[1,"2020-01-01"]`, `{"l":[{"x":`,
	} {
		f.Add(uint8(0), []byte(seed))
	}
	schemas := []shred.Schema{
		object(1, `"a":{"type":"integer"},"l":{"items":{"properties":{"x":{"type":"integer"},"y":{"type":"string"}}}}`),
		object(2, `"a":{"properties":{"b":{"items":{"type":"integer"}}}},"l":{"items":{"properties":{"x":{"type":"number"},"y":{}}}}`),
		{ID: 3, Type: shred.JSON, Text: `{"items":{"type":"string","format":"date"}}`},
		object(4, `"a":{"properties":{"b":{"items":{"type":"number"}}}},"l":{"type":"object","additionalProperties":{"type":"number"}}`),
		{ID: 5, Type: shred.JSON, Text: `{}`},
		object(6, `"a":{},"value":{"type":"boolean"}`),
	}
	f.Fuzz(func(t *testing.T, latest uint8, value []byte) {
		last := schemas[int(latest)%len(schemas)]
		for _, empty := range []shred.Layout{{}, {Extra: true}} {
			tb := evolvedTable(t, empty, append(slices.Clone(schemas), last)...)
			tb.shred(t, value)
			tb.shred(t, frame(last.ID, value...))
		}
	})
}

// A repair derives a lost layout from table files, which have the columns and not the plans.
func TestFieldsFindTheirColumnsInALayoutWithoutPlans(t *testing.T) {
	schemas := []shred.Schema{
		object(1, `"city":{"type":"string"},"price":{"type":"integer"}`),
		object(2, `"city":{"type":["string","integer"]},"price":{"type":"number"}`),
	}
	lost := stored(t, shred.Layout{Extra: true}, schemas...)
	again, err := evolve.Evolve(shred.Layout{Version: lost.Version, Typed: lost.Typed, Extra: true}, schemas)
	check(t, err)
	if got, want := spell(again.Typed), spell(lost.Typed); got != want {
		t.Errorf("the columns are %s, and were %s", got, want)
	}
	for i, plan := range again.Plans {
		for j, field := range plan.Root.Fields {
			if was := lost.Plans[i].Root.Fields[j].Column; field.Column != was {
				t.Errorf("%s of schema %d fills column %d, and filled %d", field.Name, plan.SchemaID, field.Column, was)
			}
		}
	}
}

// The version that made the first column has been deleted, so nothing tells that it was a field's own.
func TestAFieldTakesNoColumnThatOnlyLooksMadeUpInALayoutWithoutPlans(t *testing.T) {
	deleted := object(1, `"route_string":{"type":"string"}`)
	for _, properties := range []string{`"route":{"type":"string"},"route_string":{"type":"string"}`, `"route":{"type":"string"}`} {
		kept := object(2, properties)
		lost := stored(t, shred.Layout{Extra: true}, deleted, kept)
		again, err := evolve.Evolve(shred.Layout{Version: lost.Version, Typed: lost.Typed, Extra: true}, []shred.Schema{kept})
		check(t, err)
		for i, field := range again.Plans[0].Root.Fields {
			if was := lost.Plans[1].Root.Fields[i].Column; field.Column != was {
				t.Errorf("of {%s}, %s fills column %d, and filled %d", properties, field.Name, field.Column, was)
			}
		}
	}
}

// cityAfterARepair reports if a version fills another column than it did before its table's plans were lost.
func cityAfterARepair(t *testing.T, made, known []shred.Schema, inFooter func(shred.Layout) map[int]bool) error {
	lost := stored(t, shred.Layout{Extra: true}, made...)
	again, err := evolve.Evolve(shred.Layout{Version: lost.Version, Typed: lost.Typed, Extra: true, IsJSON: inFooter(lost)}, known)
	check(t, err)
	for _, p := range again.Plans {
		was := lost.Plans[slices.IndexFunc(lost.Plans, func(old shred.Plan) bool { return old.SchemaID == p.SchemaID })]
		if got, want := p.Root.Fields[0].Column, was.Root.Fields[0].Column; got != want {
			return fmt.Errorf("version %d fills column %d, and filled %d", p.SchemaID, got, want)
		}
	}
	if again.PlainJSON != known[0].ID {
		t.Errorf("plain JSON follows schema %d", again.PlainJSON)
	}
	return nil
}

const cityAsText, cityAsJSON = `"city":{"type":"string"}`, `"city":{"type":["string","integer"]}`

func TestALayoutWithoutPlansTellsTextFromJSONText(t *testing.T) {
	for _, cities := range [][2]string{{cityAsText, cityAsJSON}, {cityAsJSON, cityAsText}} {
		deleted, kept := object(1, cities[0]), object(2, cities[1])
		deleted.NamedOnly = true
		// The deleted version came first, unless it was gone before the first fold.
		for _, made := range [][]shred.Schema{{deleted, kept}, {kept, deleted}} {
			if err := cityAfterARepair(t, made, []shred.Schema{kept, deleted}, func(shred.Layout) map[int]bool { return nil }); err != nil {
				t.Errorf("%s, then %s: %v", cities[0], cities[1], err)
			}
		}
	}
}

// A schema from outside the topic's subject is not known again until an event names it.
func TestALayoutWithoutPlansTellsTextFromJSONTextWithoutTheEarlierSchema(t *testing.T) {
	kept := object(2, cityAsJSON)
	check(t, cityAfterARepair(t, []shred.Schema{object(1, cityAsText), kept}, []shred.Schema{kept}, evolve.TextKinds))
}
