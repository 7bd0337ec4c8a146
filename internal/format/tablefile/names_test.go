package tablefile

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/infer"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	pinned "github.com/tarnhq/tarn/test/golden"
)

// A namedTable is folded and backfilled as a compactor would, and read by the names that engines see.
type namedTable struct {
	t        *testing.T
	layout   Layout
	versions []shred.Schema
	files    []typedFile
	events   []Event
	outgrown int
	nowMs    int64
}

func newNamedTable(t *testing.T, versions ...shred.Schema) *namedTable {
	x := &namedTable{t: t, layout: Layout{Version: 1, Extra: true}, nowMs: 1.8e12}
	return x.register(versions...)
}

func (x *namedTable) register(versions ...shred.Schema) *namedTable {
	x.versions = append(x.versions, versions...)
	x.layout = related(x.layout, x.versions...)
	return x
}

// fold makes one file. A value that begins with a small number is framed with that id.
func (x *namedTable) fold(values ...string) *namedTable {
	values = slices.Clone(values)
	for i, value := range values {
		if value[0] < ' ' {
			values[i] = "\x00\x00\x00\x00" + value
		}
	}
	return x.foldAsTheyAre(values...)
}

func (x *namedTable) foldAsTheyAre(values ...string) *namedTable {
	first := len(x.events)
	for _, value := range values {
		x.events = append(x.events, Event{Offset: record.Offset(len(x.events)), CommitMillis: x.nowMs, Record: record.Record{Value: []byte(value)}})
	}
	x.grow(x.events[first:])
	data, _ := write(x.t, x.layout, x.events[first:], len(values))
	wantEvents(x.t, data, nil, x.events[first:])
	x.files = append(x.files, typedFile{data, x.layout.Version, x.layout.Refilled()})
	x.outgrown = progressOf(x.layout, x.files, x.outgrown, data).Outgrown
	return x
}

// grow gives the layout what some events need, as a fold or a backfill does.
func (x *namedTable) grow(events []Event) {
	for again := true; again; {
		survey, version := x.survey(events), x.layout.Version
		if survey.HasOutgrown() {
			x.layout = related(x.layout.Outgrow(survey), x.versions...)
		}
		x.layout = withCarried(x.layout, survey)
		x.layout = infer.Infer(x.layout, survey)
		again = x.layout.Version != version
	}
}

// unframed names the schemas of the values without an id.
func (x *namedTable) unframed(schemas ...shred.ValueSchema) *namedTable {
	x.layout = x.layout.WithUnframed(schemas, x.layout.Version+1)
	x.layout.Version++
	return x
}

func (x *namedTable) survey(events []Event) *shred.Survey {
	survey, w := new(shred.Survey), must(NewWriter(x.layout))
	w.Survey(survey)
	for _, e := range events {
		check(x.t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
	}
	return survey
}

func (x *namedTable) backfill() *namedTable {
	var all []Event
	if !x.layout.Whole {
		x.grow(x.events)
	}
	for i, f := range x.files {
		data, info, _ := rewrite(x.t, x.layout, f.data, RewriteOptions{Refill: f.refilled < x.layout.Refilled()})
		x.files[i] = typedFile{data, info.Layout, info.Refilled}
		all = append(all, must(read(data, nil))...)
	}
	if !slices.EqualFunc(all, x.events, func(a, b Event) bool { return string(a.Value) == string(b.Value) }) {
		x.t.Fatalf("consumers get %v", all)
	}
	return x
}

// want compares a column's type and its cells in each row. A row with an error has a "!". A name that no column has gives "unavailable".
func (x *namedTable) want(name, want string) *namedTable {
	x.t.Helper()
	shown, unavailable := x.layout.Shown(x.layout.Naming(progressOf(x.layout, x.files, x.outgrown)))
	got := "missing"
	if slices.ContainsFunc(unavailable, func(a shred.UnavailableName) bool { return a.Name == name }) {
		got = "unavailable"
	}
	var c *column.Column
	for step := range strings.SplitSeq(name, ".") {
		c = nil
		if i := slices.IndexFunc(shown, func(c column.Column) bool { return c.Name == step }); i >= 0 {
			c, shown = &shown[i], shown[i].Children
		}
	}
	if c != nil {
		got = c.Type() + ":"
		for _, f := range x.files {
			for _, row := range readRows(x.t, f.data) {
				got += " " + spellColumn(row, c.ID)
			}
		}
	}
	if got != want {
		x.t.Errorf("%s is %s; want %s", name, got, want)
	}
	return x
}

func spellColumn(row shownRow, id int) string {
	var values []string
	for _, c := range row.cells {
		if slices.ContainsFunc(c.steps, func(s step) bool { return s.column.ID == id }) {
			values = append(values, fmt.Sprint(c.value))
		}
	}
	text := strings.Join(values, ",")
	if values == nil {
		text = "null"
	}
	if row.unfit {
		text += "!"
	}
	return text
}

const fiveAndAHalf = "\x00\x00\x00\x00\x00\x00\x16\x40"

func avroField(name, kind string) shred.Schema {
	return avroVersion(`{"name":"` + name + `","type":` + kind + `}`)
}

func jsonField(name, kind string) shred.Schema {
	return shred.Schema{Type: shred.JSON, Text: `{"properties":{"` + name + `":` + kind + `}}`}
}

func TestTheColumnOfAFieldsNameHasAFractionThoughItWasAnInteger(t *testing.T) {
	newNamedTable(t, avroField("price", `"int"`)).fold("\x01\x0a").
		register(avroField("price", `"double"`)).want("price", "int: 5").
		fold("\x01\x0c").want("price", "int: 5 6").
		fold("\x02"+fiveAndAHalf).want("price", "unavailable").want("price_incomplete", "double: null 6 5.5").
		backfill().want("price", "double: 5 6 5.5").want("price_int", "int: 5 6 null")

	newNamedTable(t, jsonField("price", `{"type":"integer"}`)).fold(`{"price":5}`).
		register(jsonField("price", `{"type":"number"}`)).want("price", "long: 5").
		fold(`{"price":5.5}`).want("price", "unavailable").
		backfill().want("price", "double: 5 5.5")
}

func TestANameDoesNotGoBackWhenALateFileUnsettlesTheTable(t *testing.T) {
	x := newNamedTable(t, avroField("price", `"int"`))
	late := newNamedTable(t, x.versions...).fold("\x01\x0a")
	x.register(avroField("price", `"double"`)).fold("\x02"+fiveAndAHalf).want("price", "double: 5.5")
	x.files = append(x.files, late.files...)
	x.want("price", "unavailable")
}

func TestAVersionThatANewTableNeverMeetsTakesNoColumn(t *testing.T) {
	newNamedTable(t, avroField("id", `"int"`), avroField("id", `"string"`)).fold("\x02\x02a").want("id", "string: a").
		fold("\x01\x22").want("id", "string: a 17")
}

func TestAFieldsNameEndsOnAColumnThatHasTheValuesOfAllItsTypes(t *testing.T) {
	decimal := func(precision, scale int) string {
		return fmt.Sprintf(`{"type":"bytes","logicalType":"decimal","precision":%d,"scale":%d}`, precision, scale)
	}
	list := func(of string) string { return `{"type":"array","items":` + of + `}` }
	const place = `{"type":"record","name":"P","fields":[{"name":"lat","type":"int"},{"name":"tags","type":{"type":"map","values":["null","string"]}}]}`
	for _, c := range []struct{ first, older, second, newer, want string }{
		{`"int"`, "\x22", `["int","string"]`, "\x02\x08A-18", "struct: 17 A-18"},
		{`["int","string"]`, "\x00\x22", `"string"`, "\x08A-18", "string: 17 A-18"},
		{`"long"`, "\x0e", `{"type":"long","logicalType":"timestamp-millis"}`, "\x10", "timestamptz: 7000 8000"},
		{`"long"`, "\xfe\xff\xff\xff\xff\xff\xff\xff\x7f", `{"type":"long","logicalType":"timestamp-millis"}`, "\x10", "timestamptz: null! 8000"},
		{`"int"`, "\x0e", `{"type":"int","logicalType":"date"}`, "\x10", "date: 7 8"},
		{`{"type":"int","logicalType":"date"}`, "\x0e", `"string"`, "\x02a", "string: 1970-01-08 a"},
		{`"double"`, fiveAndAHalf, `"int"`, "\x0e", "double: 5.5 7"},
		{`"float"`, "\x00\x00\xb0\x40", `"long"`, "\x0e", "double: 5.5 7"},
		{`"boolean"`, "\x01", `"int"`, "\x0e", "unavailable"},
		{`"null"`, "", `["null","int"]`, "\x02\x0e", "int: null 7"},
		{`"string"`, "\x02a", `"bytes"`, "\x02\xff", "binary: a \xff"},
		{`"int"`, "\x0e", `"bytes"`, "\x02\xff", "unavailable"},
		{`{"type":"int","logicalType":"time-millis"}`, "\x0e", `{"type":"long","logicalType":"time-micros"}`, "\x0e", "unavailable"},
		{decimal(10, 2), "\x02\x7d", decimal(12, 2), "\x02\x7e", "decimal(12, 2): 125 126"},
		{decimal(4, 2), "\x02\x7d", decimal(12, 2), "\x02\x7e", "decimal(12, 2): 125 126"},
		{decimal(10, 2), "\x02\x7d", decimal(10, 4), "\x02\x7e", "decimal(12, 4): 12500 126"},
		{decimal(64, 2), "\x02\x7d", decimal(64, 4), "\x02\x7d", "unavailable"},
		{list(`"int"`), "\x04\x02\x04\x00", list(`"double"`), "\x02" + fiveAndAHalf + "\x00", "list: 1,2 5.5"},
		{list(`"int"`), "\x04\x02\x04\x00", list(`"boolean"`), "\x02\x01\x00", "unavailable"},
		{list(`"int"`), "\x04\x02\x04\x00", list(`"string"`), "\x02\x02a\x00", "list: 1,2 a"},
		{list(place), "\x04\x02\x04\x02a\x00\x02b\x02\x02c\x00\x04\x00\x00", `"string"`, "\x027", `string: [{"lat":1,"tags":{"a":null,"b":"c"}},{"lat":2,"tags":{}}] 7`},
		{place, "\x02\x00", `["null",` + place + `,"int"]`, "\x04\x0e", "struct: 1,1 7"},
	} {
		t.Run(c.first+" to "+c.second, func(t *testing.T) {
			x := newNamedTable(t, avroField("n", c.first)).fold("\x01" + c.older).register(avroField("n", c.second)).fold("\x02" + c.newer)
			x.backfill().want("n", c.want)
			newNamedTable(t, x.versions...).fold("\x01"+c.older, "\x02"+c.newer).want("n", c.want)
		})
	}
}

func TestADecimalThatGainsDigitsKeepsItsColumn(t *testing.T) {
	const decimal = `{"type":"bytes","logicalType":"decimal","precision":%d,"scale":2}`
	x := newNamedTable(t, avroField("n", fmt.Sprintf(decimal, 10))).fold("\x01\x02\x7d").
		register(avroField("n", fmt.Sprintf(decimal, 12))).fold("\x02\x0a\x1c\xbe\x99\x1a\x14").
		want("n", "decimal(12, 2): 125 1.23456789012e+11")
	merged, _, err := merge(t, x.layout, [][]byte{x.files[0].data, x.files[1].data}, maxWindowMemory)
	check(t, err)
	wantEvents(t, merged, nil, x.events)
}

func TestAMemberOfAStructMovesLikeAnyField(t *testing.T) {
	within := func(kind string) shred.Schema { return avroField("at", avroField("lat", kind).Text) }
	inner := func(s shred.Schema) shred.Schema {
		s.Text = strings.Replace(s.Text, `"R"`, `"Outer"`, 1)
		return s
	}
	newNamedTable(t, inner(within(`"int"`))).fold("\x01\x0a").register(inner(within(`"double"`))).fold("\x02"+fiveAndAHalf).
		want("at.lat", "unavailable").backfill().want("at.lat", "double: 5 5.5")
}

func TestATopicThatMovesFromJSONToASchemaKeepsOneColumn(t *testing.T) {
	newNamedTable(t).fold(`{"qty":2}`).register(avroField("qty", `"int"`)).fold("\x01\x06").want("qty", "double: 2 3")
	newNamedTable(t).fold(`{"qty":2}`).register(protobufVersion("int64 qty = 1;")).fold("\x01\x00\x08\x03").want("qty", "double: 2 3")
	newNamedTable(t).fold(`{"qty":2.5}`).register(avroField("qty", `{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}`)).
		fold("\x01\x02\x7d").want("qty", "double: 2.5 1.25")
	newNamedTable(t).fold(`{"id":17}`).register(avroField("id", `"string"`)).fold("\x01\x08A-18", `{"id":19}`).want("id", "unavailable").
		backfill().want("id", "string: 17 A-18 19")
}

func TestAPlainMemberThatOnlyASchemaOfAnotherLanguageHasMakesItsNameUnavailable(t *testing.T) {
	newNamedTable(t).fold(`{"qty":2}`).register(avroField("tip", `"int"`)).fold("\x01\x06", `{"qty":3,"tip":4}`).want("tip", "unavailable").want("tip_int", "int: null 3 null!")
}

func TestAnAvroDefaultHasItsNameOnlyOnceOlderRowsHaveIt(t *testing.T) {
	versions := avroInts("a", "a tip=7")
	newNamedTable(t, versions[0]).fold("\x01\x02").register(versions[1]).fold("\x02\x02\x10").
		want("a", "int: 1 1").want("tip", "unavailable").backfill().want("tip", "int: 7 8")
}

func TestAFieldThatIsNullInOlderRowsHasItsNameAtOnce(t *testing.T) {
	newNamedTable(t, avroVersion(intPrice)).fold("\x01\x02", "\x01").
		register(avroVersion(intPrice+`,{"name":"tip","type":["null","int"],"default":null}`)).fold("\x02\x02\x02\x10").want("tip", "int: null null! 8")
	newNamedTable(t).fold(`{"a":1,"":2}`).fold(`{"tip":8}`).want("tip", "double: null 8")
}

func TestAFieldThatOlderRowsHaveAmongTheirLeftoversWaitsForThem(t *testing.T) {
	newNamedTable(t, jsonVersion("")).fold(`{"id":1,"tip":2}`).register(jsonVersion(`,"tip":{"type":"integer"}`)).
		want("tip", "unavailable").backfill().want("tip", "long: 2")
}

func TestAColumnWhoseNameHasPassedToAnotherFieldHasOnlyThatField(t *testing.T) {
	newNamedTable(t, protobufVersion("int32 a = 1; int32 b = 2;")).fold("\x01\x00\x08\x01\x10\x07").
		register(protobufVersion("int32 a = 2;")).fold("\x02\x00\x10\x08").want("a", "unavailable").
		backfill().want("a", "int: 7 8").want("b", "unavailable").want("b_int", "int: 7 8")
}

func TestADefaultThatCannotBeFilledInLeavesItsNameOnNoColumn(t *testing.T) {
	large := avroVersion(intPrice + fmt.Sprintf(`,{"name":"terms","type":"string","default":%q}`, strings.Repeat("x", 40_000)))
	newNamedTable(t, avroVersion(intPrice)).fold("\x01\x0e").register(large).backfill().want("terms", "unavailable").
		register(large).backfill().want("terms", "unavailable").want("price", "int: 7")

	// The library cannot write such a field down by itself, which is how a default is encoded.
	const a = `{"name":"a","type":{"type":"record","name":"error","fields":[{"name":"x","type":"int"}]}}`
	newNamedTable(t, avroVersion(a), avroVersion(a+`,{"name":"b","type":"error","default":{"x":2}}`)).fold("\x01\x02").want("b", "unavailable")
}

// The table meets all these versions at once, and each has a default that the first one needs.
func TestEachDefaultOfAVastHistoryIsInTheOldestRowsOrHasNoName(t *testing.T) {
	fields := "a"
	versions := avroInts(fields)
	for i := range 16 {
		fields += fmt.Sprintf(" d%d=%[1]d", i)
		versions = append(versions, lengthened(avroInts(fields)[0]))
	}
	x := newNamedTable(t, versions...).fold("\x01\x02")
	_, unavailable := x.layout.Shown(shred.Naming{})
	if len(unavailable) > 8 {
		t.Errorf("most names are unavailable: %v", unavailable)
	}
	for i := range 16 {
		if name := fmt.Sprint("d", i); !slices.ContainsFunc(unavailable, func(a shred.UnavailableName) bool { return a.Name == name }) {
			x.want(name, fmt.Sprint("int: ", i))
		}
	}
}

func TestAProtobufRowShowsWhatTheLatestVersionsReadersGet(t *testing.T) {
	const id = "int32 id = 1;"
	newNamedTable(t, protobufVersion(id)).fold("\x01\x00\x08\x01", "\x01\x00\x10\x01").
		register(protobufVersion(id+"bool gift = 2; optional int32 tip = 3; enum S { NEW = 0; } S state = 4;")).want("gift", "unavailable").
		fold("\x02\x00", "\x01\x00\x10\x01\x18\x02", "\x01\x00\x18\x02").backfill().
		want("gift", "boolean: 0 1 0 1 0").want("tip", "int: null null null 2 2").want("state", "string: NEW NEW NEW NEW NEW")

	const state = "enum S { NEW = 0; %s } S state = 1;"
	newNamedTable(t, protobufVersion(fmt.Sprintf(state, "")), protobufVersion(fmt.Sprintf(state, "PAID = 1;"))).
		fold("\x02\x00\x08\x01", "\x01\x00\x08\x01", "\x01\x00\x08\x02").want("state", "string: PAID PAID 2")

	proto2 := shred.Schema{Type: shred.Protobuf, Text: `syntax = "proto2"; message R { optional sint32 tries = 1 [default = -3]; optional string note = 2 [default = "a"];
		optional double rate = 3 [default = 1.5]; enum S { A = 1; B = 2; } optional S state = 4 [default = B]; optional int32 tip = 5; }`}
	newNamedTable(t, proto2).fold("\x01\x00", "\x01\x00\x08\x00\x12\x00").
		want("tries", "int: -3 0").want("note", "string: a ").want("rate", "double: 1.5 1.5").want("state", "string: B B").want("tip", "int: null null")
}

func TestJSONOfAnotherTypeIsReadAsItsColumnsIfItCanBe(t *testing.T) {
	newNamedTable(t).fold(`{"id":17,"total":10,"city":"Oslo","paid":true}`).
		fold(`{"id":"17","total":"10.00","city":7.50,"paid":"false"}`, `{"id": "-1.0", "total": "1e1", "city": {"a": [1]}}`).
		want("id", "long: 17 17 -1").want("total", "double: 10 10 10").want("city", `string: Oslo 7.50 {"a": [1]}`).want("paid", "boolean: 1 0 null")
	newNamedTable(t).fold(`{"at":1700000000000}`).fold(`{"at":"A-18"}`, `{"at":"007"}`, `{"at":""}`, `{"at":"1 "}`, `{"at":true}`).
		want("at", "long: 1.7e+12 null! null! null! null! null!")
}

func TestStrayValuesRetypeNothingButAnID(t *testing.T) {
	newNamedTable(t).fold(`{"total":9}`, `{"total":100}`).fold(slices.Repeat([]string{`{"total":"n/a"}`}, 20)...).backfill().
		want("total", "double: 9 100"+strings.Repeat(" null!", 20))
}

func TestAnIDThatIsNoNumberMovesItsNameToText(t *testing.T) {
	const first, drifted = `{"id":17,"at":{"ids":[2]},"tip":1}`, `{"id":"A","at":{"ids":[1,"b"]},"tip":1}`
	newNamedTable(t).fold(first).fold(drifted).want("id", "unavailable").
		backfill().want("id", "string: 17 A").want("at.ids", "list: 2 1,b").want("tip", "double: 1 1").
		fold(`{"at":{"ids":3}}`).want("at.ids", "list: 2 1,b null!")

	// A field that is named like the column which was made for the text is another.
	newNamedTable(t).fold(first).fold(drifted).fold(`{"id":"A","id_string":"B"}`).backfill().
		want("id", "string: 17 A A").want("id_string", "string: null null B")
}

func TestAFieldWhoseFirstValuesAreMixedIsText(t *testing.T) {
	mixed := slices.Concat(slices.Repeat([]string{`{"zip":17}`}, 11), slices.Repeat([]string{`{"zip":"A"}`}, 10))
	newNamedTable(t).fold(mixed...).want("zip", "string:"+strings.Repeat(" 17", 11)+strings.Repeat(" A", 10))
}

// The release before Editions had a column of bare numbers for such a time, and moved no name.
func TestATableOfAnEarlierEditionCatchesUp(t *testing.T) {
	const fields = `{"name":"seen","type":%s},{"name":"price","type":%s}`
	versions := func(seen string) []shred.Schema {
		return []shred.Schema{avroVersion(fmt.Sprintf(fields, seen, `"int"`)), avroVersion(fmt.Sprintf(fields, seen, `"double"`))}
	}
	x := newNamedTable(t, versions(`"long"`)...).fold("\x01\x0e\x0a", "\x02\x10"+fiveAndAHalf)
	x.layout.Edition, x.layout.NameBindings, x.layout.Gains = 0, nil, nil
	x.want("price", "int: 5 null")

	x.versions = versions(`{"type":"long","connect.name":"io.debezium.time.Timestamp"}`)
	x.register().want("price", "double: 5 5.5").want("seen", "unavailable")
	x.backfill().want("seen", "timestamp: 7000 8000").want("seen_long", "missing").want("price", "double: 5 5.5")
	if x.layout.Unrelated() {
		t.Error("the layout is to be planned yet again")
	}
}

// That release also left a value of another type in _kafka_extra, with no error.
func TestInferredNamesOfAnEarlierEditionWaitOnlyForRowsWithLeftovers(t *testing.T) {
	upgraded := func(second string) *namedTable {
		x := newNamedTable(t).fold(`{"id":17,"at":{"qty":1}}`).fold(second)
		x.layout.Edition, x.layout.NameBindings, x.layout.Gains = 0, nil, nil
		return x.register()
	}
	upgraded(`{"id":18}`).want("id", "long: 17 18").want("at.qty", "double: 1 null")
	upgraded(`{"at":{"qty":"A"}}`).want("id", "unavailable").want("at", "unavailable").
		backfill().want("id", "long: 17 null!").want("at.qty", "double: 1 null!")
}

func TestARetypedBranchOfAnEarlierEditionGetsTheNameThatANewTableHas(t *testing.T) {
	version := func(branch string) []shred.Schema {
		return []shred.Schema{avroVersion(`{"name":"u","type":[` + branch + `,"string"]}`)}
	}
	const date = `{"type":"int","connect.name":"io.debezium.time.Date"}`
	newNamedTable(t, version(date)...).fold("\x01\x00\x0e").want("u.int", "date: 7")

	x := newNamedTable(t, version(`"int"`)...).fold("\x01\x00\x0e")
	x.layout.Edition, x.layout.NameBindings, x.layout.Gains = 0, nil, nil
	x.versions = version(date)
	x.register().want("u.int", "unavailable")
	x.backfill().fold("\x01\x00\x10").want("u.int", "date: 7 8")
}

func TestAStoredLayoutKeepsItsNames(t *testing.T) {
	x := newNamedTable(t).fold(`{"id":17,"qty":1}`).fold(slices.Repeat([]string{`{"id":"A"}`}, 10)...).fold(`{"qty":[]}`).
		register(avroVersion(`{"name":"id","type":"int"}`)).fold("\x01\x0e")
	made := must(json.Marshal(x.layout))
	x.layout = Layout{}
	check(t, json.Unmarshal(pinned.File(t, "names-v4.layout", made), &x.layout))
	x.want("id", "unavailable").backfill().want("id", "string: 17"+strings.Repeat(" A", 10)+" null! 7")
}

func TestAnEnumsNumberGetsTheSymbolThatALaterVersionGivesIt(t *testing.T) {
	const state = "enum S { NEW = 0; %s } S state = 1;"
	x := newNamedTable(t, protobufVersion(fmt.Sprintf(state, ""))).fold("\x01\x00\x08\x01").
		register(protobufVersion(fmt.Sprintf(state, "PAID = 1;"))).backfill()
	if got := spellColumn(readRows(t, x.files[0].data)[0], column.FirstTypedID); got != "PAID" {
		t.Errorf("the row has %s", got)
	}
}

func TestANewFieldThatTakesAnothersNameHasItsDefaultInOlderRows(t *testing.T) {
	versions := avroInts("a", "b<a", "b a=9")
	newNamedTable(t, versions[0]).fold("\x01\x02").register(versions[1]).fold("\x02\x04").backfill().
		register(versions[2]).fold("\x03\x06\x08").want("a", "unavailable").
		backfill().want("a", "int: 9 9 4").want("b", "int: 1 2 3")

	for _, c := range []struct{ kind, older, newer, want string }{
		{"string", "\x12\x01a", "\x22\x01b", "string:  b"},
		{"S", "\x10\x01", "\x20\x01", "string: NEW PAID"},
		{"optional int32", "\x10\x01", "\x20\x02", "int: null 2"},
		{"repeated int32", "\x10\x01", "\x20\x02", "list: null 2"},
	} {
		const enum = "enum S { NEW = 0; PAID = 1; }"
		newNamedTable(t, protobufVersion(enum+c.kind+" name = 2;")).fold("\x01\x00"+c.older).
			register(protobufVersion(enum+c.kind+" title = 2;"+c.kind+" name = 4;")).fold("\x02\x00"+c.newer).
			backfill().want("name", c.want)
	}
}

func TestAKeyGetsItsTextWhenItsVersionIsRegisteredLate(t *testing.T) {
	withKey := func(l Layout, id int, kind string) Layout {
		l = must(evolve.WithKey(l, shred.Schema{ID: id, Type: shred.Avro, Text: kind}, l.Version+1))
		l.Version++
		return l
	}
	layout := withKey(related(Layout{Extra: true}, avroVersion(intPrice)), 2, `"int"`)
	events := eventsOf("\x00\x00\x00\x00\x01\x0e")
	events[0].Key = []byte("\x00\x00\x00\x00\x03\x22")
	data, info := write(t, layout, events, 1)

	layout = withKey(layout, 3, `"long"`)
	data, _, _ = rewrite(t, layout, data, RewriteOptions{Refill: info.Refilled < layout.Refilled()})
	if !strings.Contains(cellsOf(t, data, string(events[0].Value)), shred.KeyColumn+"=17") {
		t.Error("the key's text stays null")
	}
}
