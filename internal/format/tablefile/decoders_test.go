package tablefile

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
	pinned "github.com/tarnhq/tarn/test/golden"
)

func TestOnlyAnAbsentJSONMemberGetsAnAvroDefault(t *testing.T) {
	for _, c := range []struct{ present, declared, want string }{
		{`"USD"`, `["string","null"],"default":"EUR"`, "string: USD null EUR"},
		{`2.5`, `"int","default":7`, "double: 2.5 null 7"},
		{`true`, `"string","default":"no"`, "string: true null no"},
		{`[1.5]`, `{"type":"array","items":"int"},"default":[1,2]`, "list: 1.5 null 1,2"},
	} {
		newNamedTable(t).fold(`{"a":1,"v":`+c.present+`}`, `{"a":2,"v":null}`, `{"a":3}`).
			register(avroField("v", c.declared)).want("v", "unavailable").backfill().want("v", c.want).want("a", "double: 1 2 3")
	}

	item := avroRecord("Item", `{"name":"n","type":"double"},{"name":"at","type":{"type":"long","logicalType":"timestamp-millis"},"default":5}`)
	newNamedTable(t).fold(`{"items":[{"n":1},null,{"n":2}]}`, `{"items":[]}`).register(avroField("items", `{"type":"array","items":`+item+`}`)).
		backfill().fold(`{"items":[{"n":3,"at":9}]}`).want("items", "list: 1,5000,2,5000 null 3!")
}

func TestRowsOfAnotherFormatGetOnlyDeclaredDefaults(t *testing.T) {
	newNamedTable(t, protobufVersion("int32 a = 1;")).fold("\x01\x00\x08\x01").register(avroInts("a tip=7")...).backfill().want("tip", "int: 7")
	newNamedTable(t, avroInts("a")...).fold("\x01\x02").register(protobufVersion("int32 a = 1; int32 tip = 2;")).backfill().want("tip", "int: null")

	// A JSON Schema has no defaults, and is then the reader.
	newNamedTable(t).fold(`{"a":1}`).register(avroInts("tip=7")...).backfill().want("tip", "int: 7").
		register(jsonField("tip", `{"type":"integer"}`)).backfill().want("tip", "long: null")
}

func TestARenamedMemberOfARenamedStructReachesRowsOfJSON(t *testing.T) {
	place := avroRecord("Place", `{"name":"city","type":"string","aliases":["town"]},{"name":"floor","type":"int","default":4}`)
	newNamedTable(t).fold(`{"at":{"town":"Oslo"}}`, `{"at":null}`).register(avroField("place", place+`,"aliases":["at"]`)).
		backfill().want("place.city", "string: Oslo null").want("place.floor", "int: 4 null").want("at", "unavailable")
}

func TestAnEnumShowsTheSymbolsThatItsNewestReadersGet(t *testing.T) {
	const enum = `{"type":"enum","name":"S","symbols":[%s],"default":"OTHER"}`
	newNamedTable(t, avroField("s", fmt.Sprintf(enum, `"OTHER","NEW","LOST"`))).fold("\x01\x02", "\x01\x04").
		register(avroField("s", fmt.Sprintf(enum, `"NEW","OTHER"`))).want("s", "unavailable").fold("\x02\x00").backfill().want("s", "string: NEW OTHER NEW")

	const states = "enum S { NEW = 0; %s = 1; } repeated S s = 1;"
	newNamedTable(t, protobufVersion(fmt.Sprintf(states, "SETTLED"))).fold("\x01\x00\x08\x01\x08\x00").
		register(protobufVersion(fmt.Sprintf(states, "PAID"))).want("s", "unavailable").backfill().want("s", "list: PAID,NEW")
}

func TestAVersionThatChangesNothingForOldRowsMakesNoNameUnavailable(t *testing.T) {
	const state = `{"name":"s","type":{"type":"enum","name":"S","symbols":["A"%s]},"default":"A"}`
	x := newNamedTable(t, avroVersion(intPrice)).fold("\x01\x02").
		register(avroVersion(intPrice + `,{"name":"tip","type":"int","default":7},` + fmt.Sprintf(state, ""))).backfill()
	refilled := x.layout.Refilled()
	x.register(avroVersion(intPrice+`,{"name":"tip","type":"long","default":7},`+fmt.Sprintf(state, `,"B"`))).
		want("tip", "long: 7").want("s", "string: A")
	if x.layout.Refilled() != refilled {
		t.Errorf("all rows are to be read again: %+v", x.layout.Refills)
	}

	// Another default does change them.
	x.register(avroInts("price tip=8")...).want("tip", "unavailable").backfill().want("tip", "long: 8")
}

// The second edition bound both units to one column.
func TestAnUpgradeTakesTwoUnitsOfTimeApart(t *testing.T) {
	version := func(title string) shred.Schema {
		return jsonField("opens", `{"type":"integer"`+title+`}`)
	}
	x := newNamedTable(t, version(""), version(" ")).fold("\x01"+`{"opens":7}`, "\x02"+`{"opens":8000}`).want("opens", "long: 7 8000")
	x.layout.Edition = 2
	x.versions = []shred.Schema{version(`,"title":"io.debezium.time.Time"`), version(`,"title":"io.debezium.time.MicroTime"`)}
	x.register().backfill().want("opens", "unavailable").want("opens_long_2", "long: null 8000").want("opens_long", "long: 7 null")
}

func TestAStoredLayoutKeepsWhatItsDecodersDecided(t *testing.T) {
	const enum = `{"name":"s","type":{"type":"enum","name":"S","symbols":[%s],"default":"OTHER"}}`
	x := newNamedTable(t).fold(`{"fee":1.5,"qty":2.5}`, `{"fee":2.5}`).register(
		avroVersion(`{"name":"fee","type":"long"},`+fmt.Sprintf(enum, `"LOST","OTHER"`)),
		avroVersion(`{"name":"cost","type":"long","aliases":["fee"]},{"name":"qty","type":"int","default":7},`+fmt.Sprintf(enum, `"OTHER"`)),
	).unframed(shred.ValueSchema{ID: 1})
	stored := pinned.File(t, "decoders-v5.layout", must(json.Marshal(x.layout)))
	x.layout = Layout{}
	check(t, json.Unmarshal(stored, &x.layout))
	x.foldAsTheyAre("\x06\x00").backfill().want("fee", "unavailable").
		want("cost", "double: 1.5 2.5 3").want("qty", "double: 2.5 7 7").want("s", "string: null null OTHER")
}

func TestAJSONNameThatProtobufRenamesToAnotherOfItsMembersIsWithheld(t *testing.T) {
	newNamedTable(t).fold(`{"total":true}`, `{"stops":true}`).register(protobufVersion("bool total = 1;"), protobufVersion("bool stops = 1;")).
		backfill().want("total", "unavailable").want("stops", "unavailable")
}

func TestADefaultOfNullIsADefault(t *testing.T) {
	const nullable = `["null","int"],"default":null`
	newNamedTable(t, avroInts("a", "a tip=6")[0], avroInts("a tip=6")[0], avroField("tip", nullable)).fold("\x01\x02").want("tip", "int: null")
	newNamedTable(t, append(avroInts("fee", "cost<fee"), avroField("cost", nullable))...).fold("\x01\x02").want("cost", "int: null")
}

func TestANameIsOnTextOnlyIfItsNewestTypeIsText(t *testing.T) {
	newNamedTable(t, avroField("total", `"string"`)).fold("\x01\x029").register(avroField("total", `"int"`)).fold("\x02\xc8\x01").backfill().
		want("total", "unavailable").wantReason("total", "look for its values in total_string").want("total_string", "string: 9 100").
		register(avroVersion(`{"name":"total","type":"string"} `)).backfill().want("total", "string: 9 100")
	newNamedTable(t, jsonField("tags", `{"type":"string"}`), jsonField("tags", `{"items":{"type":"string"}}`)).want("tags", "unavailable")

	newNamedTable(t, avroField("id", `"string"`), avroField("id", `"long"`)).want("id", "unavailable")

	newNamedTable(t).fold(`{"tip":1}`).register(protobufVersion("uint64 tip = 1;")).backfill().want("tip", "unavailable")

	// Two types of event do not read each other.
	refund := shred.Schema{Text: avroRecord("Refund", `{"name":"total","type":"int"}`)}
	newNamedTable(t, avroField("total", `"string"`), refund).fold("\x01\x02a", "\x02\x02").want("total", "string: a 1")
}

func TestAnEmptyDefaultOfAListTakesNoNameFromItsMembers(t *testing.T) {
	items := `{"type":"array","items":` + avroRecord("Item", `{"name":"n","type":"long"}`) + `},"default":[]`
	newNamedTable(t).fold(`{"items":[{"n":1}]}`, `{"a":1}`).register(avroField("items", items)).backfill().want("items", "list: 1 null")
	x := newNamedTable(t).fold(`{"items":[{"n":1}]}`).register(avroField("items", items))
	if _, unavailable := x.layout.Shown(shred.Naming{}); len(unavailable) > 0 {
		t.Errorf("%+v are unavailable", unavailable)
	}
}

func TestAnIntegerThatAGuessedDoubleWouldRoundMovesItsNameToALong(t *testing.T) {
	const large = 1<<60 + 1
	for schema, value := range map[*shred.Schema]string{
		new(jsonField("n", `{"type":"integer"}`)): fmt.Sprintf(`{"n":%d}`, large),
		new(avroField("n", `"long"`)):             firstVersionsLong(large),
	} {
		x := newNamedTable(t).fold(`{"n":12}`).register(*schema).backfill().want("n", "double: 12").
			fold(value).backfill().want("n", fmt.Sprint("long: 12 ", float64(large)))
		newNamedTable(t).fold(`{"n":1.5}`).register(*schema).fold(value).backfill().want("n", "unavailable")
		if rows := readRows(t, x.files[1].data); rows[0].unfit {
			t.Errorf("got %+v", rows)
		}
	}
}

func TestAStoredLayoutStillWrapsAValueAndFillsItsZero(t *testing.T) {
	x := newNamedTable(t, avroField("n", `"int"`), avroField("n", `["string","int"]`), protobufVersion("optional int32 tip = 1;"), protobufVersion("int32 tip = 1;"))
	stored := pinned.File(t, "wraps-v5.layout", must(json.Marshal(x.layout)))
	x.layout = Layout{}
	check(t, json.Unmarshal(stored, &x.layout))
	x.fold("\x01\x12", "\x03\x00").want("n.int", "int: 9 null").want("tip", "int: null 0")
}

func TestAValueIsInItsBranchOnceItsFieldIsAUnion(t *testing.T) {
	place := avroRecord("Place", `{"name":"lat","type":"int"},{"name":"tags","type":{"type":"array","items":"int"}}`)
	grown := avroRecord("Place", `{"name":"north","type":"double","aliases":["lat"]},{"name":"floor","type":"int","default":4}`)
	list := func(of string) string { return `{"type":"array","items":` + of + `}` }
	for _, c := range []struct {
		first, second string
		older         []string
		want          map[string]string
	}{
		{`"int"`, `["string","int"]`, []string{"\x12"}, map[string]string{"n.int": "int: 9", "n.string": "string: null"}},
		{`["null","int"]`, `["null","string","long"]`, []string{"\x02\x12", "\x00"}, map[string]string{"n.long": "long: 9 null"}},
		{list(`"int"`), `["string",` + list(`"long"`) + `]`, []string{"\x04\x02\x04\x00", "\x00"}, map[string]string{"n.array": "list: 1,2 null"}},
		{list(`["null","int"]`), list(`["null","string","int"]`), []string{"\x04\x00\x02\x04\x00"}, map[string]string{"n": "list: 2"}},
		{`["null",` + place + `]`, `["null","string",` + place + `]`, []string{"\x02\x02\x02\x06\x00", "\x00"}, map[string]string{"n.Place": "struct: 1,3 null"}},
		{place, `["string",` + grown + `]`, []string{"\x02\x00"}, map[string]string{"n.Place.north": "double: 1", "n.Place.floor": "int: 4"}},
		{`"boolean"`, `["string","int"]`, []string{"\x01"}, map[string]string{"n": "unavailable"}},
	} {
		t.Run(c.second, func(t *testing.T) {
			x := newNamedTable(t, avroField("n", c.first))
			for _, value := range c.older {
				x.fold("\x01" + value)
			}
			x.register(avroField("n", c.second)).backfill()
			for name, want := range c.want {
				x.want(name, want)
			}
		})
	}
}

func TestAUnionThatLacksAFormerTypeSaysWhereItsValuesAre(t *testing.T) {
	newNamedTable(t, avroField("n", `"boolean"`), avroField("n", `["string","int"]`)).fold("\x01\x01").
		wantReason("n", "no branch for a type that it has had; look for its values in n_boolean, n_incomplete").want("n_boolean", "boolean: 1")
}

func TestAnAbsentProtobufFieldShowsItsReadersDefault(t *testing.T) {
	for kind, want := range map[string]string{"uint64": "decimal(20, 0): ", "int32": "int: 0 1", "S": "string: NEW PAID"} {
		version := func(label string) shred.Schema {
			return protobufVersion("enum S { NEW = 0; PAID = 1; } " + label + kind + " n = 1;")
		}
		x := newNamedTable(t, version("optional ")).fold("\x01\x00", "\x01\x00\x08\x01").register(version("")).want("n", "unavailable").backfill()
		if kind == "uint64" {
			want += string(make([]byte, 9)) + " " + string(make([]byte, 8)) + "\x01"
		}
		x.want("n", want)
	}

	// No cell tells whether the old default was sent.
	proto2 := func(n string) shred.Schema {
		return shred.Schema{Type: shred.Protobuf, Text: `syntax = "proto2"; message R { optional int32 n = 1 [default = ` + n + `]; }`}
	}
	newNamedTable(t, proto2("3"), proto2("5")).fold("\x01\x00").want("n", "unavailable")
	noDefault := shred.Schema{Type: shred.Protobuf, Text: `syntax = "proto2"; message R { optional int32 n = 1; }`}
	newNamedTable(t, proto2("3"), noDefault).fold("\x01\x00").want("n", "unavailable")
}

// No encoder writes the zero of a field without presence, so a reader that has presence finds nothing there.
func TestAnAbsentProtobufFieldIsNullOnceItsReaderHasPresence(t *testing.T) {
	const enum = "enum S { NEW = 0; PAID = 1; } "
	for _, c := range []struct{ first, second, present, want string }{
		{"int32 n = 1;", "optional int32 n = 1;", "\x08\x04", "int: null 4 null"},
		{"int32 n = 1;", "oneof one { int64 n = 1; }", "\x08\x04", "long: null 4 null"},
		{"uint64 n = 1;", "optional uint64 n = 1;", "\x08\x01", "decimal(20, 0): null " + string(make([]byte, 8)) + "\x01 null"},
		{"double n = 1;", "optional double n = 1;", "\x09" + fiveAndAHalf, "double: null 5.5 null"},
		{"bool n = 1;", "optional bool n = 1;", "\x08\x01", "boolean: null 1 null"},
		{"string n = 1;", "optional string n = 1;", "\x0a\x02\"\"", `string: null "" null`},
		{"bytes n = 1;", "optional bytes n = 1;", "\x0a\x01a", "binary: null a null"},
		{"int32 n = 1;", "optional string n = 1;", "\x08\x04", "string: null 4 null"},
		{"int32 m = 1;", "optional int32 n = 1;", "\x08\x04", "int: null 4 null"},
		{enum + "S n = 1;", enum + "optional S n = 1;", "\x08\x01", "string: null PAID null"},
		{enum + "S n = 1;", "enum S { NONE = 0; SOLD = 1; } optional S n = 1;", "\x08\x01", "string: null SOLD null"},
	} {
		t.Run(c.second, func(t *testing.T) {
			newNamedTable(t, protobufVersion(c.first)).fold("\x01\x00", "\x01\x00"+c.present).
				register(protobufVersion(c.second)).want("n", "unavailable").fold("\x02\x00").backfill().want("n", c.want)
		})
	}

	// A zero that was sent stays, and the others return when presence is dropped again.
	without, with := protobufVersion("int32 n = 1;"), protobufVersion("optional int32 n = 1;")
	newNamedTable(t, without, with).fold("\x01\x00", "\x02\x00", "\x02\x00\x08\x00").want("n", "int: null null 0").
		register(without).backfill().want("n", "int: 0 0 0")

	// A row has the field, though its own schema lacks it.
	newNamedTable(t, protobufVersion("int32 id = 2;")).fold("\x01\x00", "\x01\x00\x08\x04").
		register(without).backfill().want("n", "int: 0 4").register(with).backfill().want("n", "int: null 4").
		fold("\x01\x00\x08\x05").want("n", "int: null 4 5")
}

func TestAProtobufRowKeepsItsOwnNullOrZeroUnderAnotherFormat(t *testing.T) {
	without, with, avro := protobufVersion("int32 n = 1;"), protobufVersion("optional int32 n = 1;"), avroField("n", `"int","default":5`)
	newNamedTable(t, with, without).fold("\x01\x00").want("n", "int: 0").register(avro).backfill().want("n", "int: null")
	newNamedTable(t, without, with).fold("\x01\x00").want("n", "int: null").register(avro).backfill().want("n", "int: 0")
}

func TestBytesInARecordThatBecomesAStringAreBase64(t *testing.T) {
	newNamedTable(t, avroField("n", avroRecord("Blob", `{"name":"b","type":"bytes"}`))).fold("\x01\x04\xff\x00").
		register(avroField("n", `"string"`)).backfill().want("n", `string: {"b":"/wA="}`)
}

func TestBytesInAUnionThatBecomesAStringAreTheirText(t *testing.T) {
	newNamedTable(t, avroField("n", `["bytes","long"]`)).fold("\x01\x00\x04ab", "\x01\x02\x0e", "\x01\x00\x02\xff").
		register(avroField("n", `"string"`)).backfill().want("n", "string: ab 7 null!")
}

func TestADeclaredNumberIsNoTextThoughItsNameIsThatOfAnID(t *testing.T) {
	newNamedTable(t, protobufVersion("uint64 order_id = 1;")).fold("\x01\x00\x08\x09").
		register(avroField("order_id", `"float"`)).backfill().want("order_id", "unavailable").want("order_id_string", "string: 9")
	newNamedTable(t, jsonField("user_id", `{"type":"array","items":{"type":"number"}}`)).
		fold(`{"user_id":[9007199254740993,2.5]}`).backfill().want("user_id", "unavailable")
}

// A running streaming read goes by the column that had the name when it began.
func TestAColumnThatWasMadeForANameIsStillFilledOnceThatHasMovedOn(t *testing.T) {
	newNamedTable(t, avroField("n", `"float"`), avroField("n", `"long"`)).fold("\x02\x02").want("n", "double: 1").
		register(avroField("n", `"string"`)).fold("\x02\x04").backfill().want("n", "string: 1 2").want("n_double", "double: 1 2")
}

func TestANullStaysNullInARecordThatEntersAUnion(t *testing.T) {
	inner := `{"name":"place","type":["null",` + avroRecord("Inner", `{"name":"lat","type":"int"}`) + `],"default":null}`
	outer := avroRecord("Outer", inner+`,{"name":"n","type":"int"}`)
	x := newNamedTable(t, avroField("place", outer)).fold("\x01\x00\x02", "\x01\x02\x06\x04").
		register(avroField("place", `["null",`+outer+`,"string"]`)).backfill().want("place.Outer.place.lat", "int: null 3")
	x.want("place.Outer.n", "int: 1 2")

	// The list has a null, a record with a null in it, and a whole one.
	list := func(branches string) shred.Schema {
		return avroField("place", `{"type":"array","items":["null",`+branches+`]}`)
	}
	items := func(branch string) string {
		return "\x06" + "\x00" + branch + "\x00\x02" + branch + "\x02\x06\x04" + "\x00"
	}
	newNamedTable(t, list(outer)).fold("\x01" + items("\x02")).register(list(`"string",` + outer)).fold("\x02" + items("\x04")).
		backfill().wantFilesAlikeInLastBranch("place")
}

func TestARenamedJSONNumberMovesToALongToo(t *testing.T) {
	renamed := avroField("m", `"long","aliases":["n"]`)
	newNamedTable(t).fold(`{"n":12}`).register(renamed).backfill().want("m", "double: 12").
		fold(firstVersionsLong(1<<60+1)).backfill().want("m", fmt.Sprint("long: 12 ", float64(1<<60))).
		fold(`{"n":1.5}`).backfill().want("m", "unavailable")
}

// The long is older than the fractions, which were echoed into it without a word.
func TestANameReturnsToAnOlderLongOnlyIfNoRowHasAFraction(t *testing.T) {
	for _, name := range []string{"id", "n"} {
		integer, number := jsonField(name, `{"type":"integer"}`), jsonField(name, `{"type":"number"}`)
		event := func(value string) string { return `{"` + name + `":` + value + `}` }
		afterNumber := func(value string) *namedTable {
			x := newNamedTable(t, integer).fold("\x01" + event("1")).register(number).fold("\x02" + event(value)).backfill()
			return x.register(jsonField(name, `{"type":["integer","null"]}`)).fold("\x03" + event("9007199254740995"))
		}
		afterNumber("2.5").want(name, "unavailable").backfill().want(name, "unavailable")
		afterNumber("2").backfill().want(name, "long: 1 2 9.007199254740996e+15")
	}
}

func TestASymbolStaysInItsBranchThoughTheUnionNowHasAStringInstead(t *testing.T) {
	newNamedTable(t, avroField("n", `[{"type":"enum","name":"E","symbols":["A"]},"double"]`)).fold("\x01\x00\x00").
		register(avroField("n", `["long","string"]`)).fold("\x02\x02\x02b").backfill().
		want("n.E", "string: A null").want("n.string", "string: null b")
}

func TestAProtobufListThatBecomesOneStringIsNotShownAsJSON(t *testing.T) {
	newNamedTable(t, protobufVersion("repeated string a = 1;")).fold("\x01\x00\x0a\x01p\x0a\x01q").
		register(protobufVersion("string a = 1;")).fold("\x02\x00\x0a\x01x").
		backfill().want("a", "unavailable").want("a_list", "list: p,q null")
}
