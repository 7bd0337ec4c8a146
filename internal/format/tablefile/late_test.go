package tablefile

import (
	"encoding/json"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
	pinned "github.com/tarnhq/tarn/test/golden"
)

func TestRowsOfASchemaWithoutPropertiesGainThoseOfALaterVersion(t *testing.T) {
	for _, open := range []string{`{"type":"object"}`, `{"type":"object","additionalProperties":{"type":"integer"}}`} {
		newNamedTable(t, shred.Schema{Type: shred.JSON, Text: open}).fold("\x01"+`{"amount":7}`, `{"amount":6}`).
			register(jsonField("amount", `{"type":"integer"}`)).fold("\x02"+`{"amount":5}`).
			want("amount", "unavailable").backfill().want("amount", "long: 7 6 5")
	}
}

func TestAnAliasThatComesAVersionLateTakesThePlaceOfTheDefault(t *testing.T) {
	const cost = `{"name":"cost","type":"int","default":0`
	newNamedTable(t, avroField("other", `"int"`), avroField("fee", `"int"`)).fold("\x01\x12", "\x02\x02").
		register(avroVersion(cost+`}`)).fold("\x03\x04").backfill().want("cost", "int: 0 0 2").
		register(avroVersion(cost+`,"aliases":["fee"]}`)).fold("\x04\x06").want("cost", "unavailable").
		backfill().fold("\x02\x08").want("cost", "int: 0 1 2 3 4")
}

var changedZeros = [][2]string{
	{"int32 tip = 2;", "optional int32 tip = 2;"},
	{"int32 tip = 2;", "oneof extra { int32 tip = 2; }"},
	{"enum E { UNKNOWN = 0; } E tip = 2;", "enum E { E_UNSPECIFIED = 0; } E tip = 2;"},
	{"enum E { UNKNOWN = 0; } E tip = 2;", "int32 tip = 2;"},
	{"string tip = 2;", "repeated string tip = 2;"},
}

func TestARowStillGainsOnceTheZeroThatItWasGivenHasChanged(t *testing.T) {
	for _, c := range changedZeros {
		t.Run(c[1], func(t *testing.T) {
			x := newNamedTable(t)
			for i, fields := range []string{"int32 fee = 1;", "int32 fee = 1;" + c[0], "int32 fee = 1;" + c[1], "int32 cost = 1;" + c[1]} {
				x.register(protobufVersion(fields)).fold(string([]byte{byte(1 + i), 0, 8, byte(1 + i)})).backfill()
			}
			x.want("cost", "int: 1 2 3 4")
		})
	}
}

var (
	orderRecord = avroRecord("Order", `{"name":"amount","type":"long"},{"name":"items","type":{"type":"array","items":`+
		avroRecord("Item", `{"name":"n","type":["null","int"]}`)+`}}`)
	orderOrRefund = shred.Schema{Text: "[" + orderRecord + "," + avroRecord("Refund", `{"name":"why","type":"string"}`) + "]"}
)

func TestARecordKeepsItsColumnsWhenItBecomesABranchOfAUnion(t *testing.T) {
	const five, seven, eight = "\x0a\x02\x02\x02\x00", "\x0e\x06\x02\x04\x00\x02\x06\x00", "\x10\x00"
	order := shred.Schema{Text: orderRecord}
	newNamedTable(t, order).fold("\x01"+five).register(orderOrRefund).fold("\x02\x00"+seven, "\x02\x02\x02x", "\x02\x00"+eight).
		want("amount", "long: 5 7 null 8").want("items", "list: 1 2,3 null null")
	newNamedTable(t, order).fold("\x01"+five).register(shred.Schema{Text: `["null",` + orderRecord + `]`}).fold("\x02\x02"+seven, "\x02\x00").
		want("amount", "long: 5 7 null")
	newNamedTable(t).fold(`{"amount":5.5}`).register(orderOrRefund).fold("\x01\x00"+seven).backfill().want("amount", "double: 5.5 7")
	newNamedTable(t, orderOrRefund).fold("\x01\x00"+seven).register(order).fold("\x02"+five).
		want("amount", "unavailable").backfill().want("amount", "long: 7 5")

	// The first column cannot hold that version's values.
	fractions := shred.Schema{Text: `["null",` + avroRecord("Order", `{"name":"amount","type":"double"}`) + `]`}
	newNamedTable(t, order).fold("\x01"+five).register(fractions).fold("\x02\x02"+fiveAndAHalf).backfill().want("amount", "double: 5 5.5")
}

func TestTheBranchOfAUnionHasTheRowsFromWhenItWasTheWholeValue(t *testing.T) {
	const five, seven = "\x0a\x06\x02\x04\x00\x02\x06\x00", "\x0e\x00"
	order := shred.Schema{Text: orderRecord}
	newNamedTable(t, order).fold("\x01\x0a\x00").register(orderOrRefund).backfill().want("value", "struct: 5")
	newNamedTable(t, order).fold("\x01"+five).register(orderOrRefund).want("value.Order", "unavailable").
		fold("\x02\x00"+seven, "\x02\x02\x02x", "\x01"+seven).backfill().want("amount", "long: 5 7 null 7").
		want("value.Order.amount", "long: 5 7 null 7").want("value.Order.items", "list: 2,3 null null null").
		want("value.Refund.why", "string: null null x null")
	newNamedTable(t, order).fold("\x01"+five).register(shred.Schema{Text: `["null",` + orderRecord + `]`}).fold("\x02\x02"+seven, "\x02\x00").
		backfill().want("value.amount", "long: 5 7 null")
	newNamedTable(t, orderOrRefund).fold("\x01\x00"+seven).register(order).fold("\x02"+five).want("value.Order.amount", "long: 7 5")
}

func TestTheBranchOfAUnionReadsABareRecordAsItsReadersDo(t *testing.T) {
	bare := shred.Schema{Text: avroRecord("Order", `{"name":"fee","type":"int"}`)}
	union := func(fields string) shred.Schema {
		return shred.Schema{Text: "[" + avroRecord("Refund", `{"name":"fee","type":"int"}`) + "," + avroRecord("Order", fields) + "]"}
	}
	const cost = `{"name":"cost","type":"double","aliases":["fee"]}`
	newNamedTable(t, bare).fold("\x01\x0a").register(union(cost)).backfill().want("value.Order.cost", "double: 5").
		register(union(cost+`,{"name":"tip","type":"int","default":3}`)).want("value.Order.tip", "unavailable").backfill().
		want("value.Order.tip", "int: 3").want("value.Order.cost", "double: 5").want("value.Refund.fee", "int: null")
	newNamedTable(t, bare).fold("\x01\x0a").register(union(`{"name":"fee","type":"boolean"}`)).backfill().want("value.Order.fee", "unavailable")

	later := shred.Schema{Text: avroRecord("Order", cost+`,{"name":"tip","type":"int","default":3}`)}
	newNamedTable(t, union(`{"name":"fee","type":"int"}`)).fold("\x01\x02\x0a", "\x01\x00\x0c").register(later).want("tip", "unavailable").
		backfill().want("cost", "double: 5 null").want("tip", "int: 3 null")
}

func TestARowWithAnUnknownFieldStillGainsOnceItsZeroHasChanged(t *testing.T) {
	for _, c := range changedZeros {
		t.Run(c[1], func(t *testing.T) {
			// No version has field 9. The second row also has one that a later version describes.
			x := newNamedTable(t, protobufVersion("int32 fee = 1;")).fold("\x01\x00\x08\x01\x48\x01", "\x01\x00\x08\x02\x18\x07\x48\x01")
			for _, fields := range []string{"int32 fee = 1; int32 tax = 3;" + c[0], "int32 cost = 1; optional int32 tax = 3;" + c[1]} {
				x.register(protobufVersion(fields)).backfill()
			}
			x.want("cost", "int: 1 2").want("tax", "int: null 7")
		})
	}
}

func TestAnEnumsNameWaitsForTheRowsThatHaveDigitsForANewSymbol(t *testing.T) {
	version := func(more string) shred.Schema {
		return protobufVersion("enum E { NEW = 0; " + more + " } E state = 1;")
	}
	newNamedTable(t, version("")).fold("\x01\x00\x08\x01").want("state", "string: 1").
		register(version("PAID = 1;")).want("state", "unavailable").backfill().want("state", "string: PAID")
	newNamedTable(t, version("PAID = 1;")).fold("\x01\x00\x08\x01").register(version("PAID = 1; LOST = 2;")).want("state", "string: PAID")
}

func TestAnAlternativeThatTakesAnythingLeavesNoValidValueNull(t *testing.T) {
	for schema, want := range map[string]string{
		`{"anyOf":[{"type":"integer"},{}]}`:                                    "string: 5 a",
		`{"anyOf":[true,{"type":"integer"}]}`:                                  "string: 5 a",
		`{"anyOf":[{"type":"null"},{"description":"any"},{"type":"integer"}]}`: "string: 5 a",
		`{"anyOf":[{"not":{}},{"type":"integer"}]}`:                            "long: 5 null!",
		`{"anyOf":[{"type":"integer"},false]}`:                                 "long: 5 null!",
		`{"allOf":[{"type":"integer"},{}]}`:                                    "long: 5 null!",
		`{"type":"integer","anyOf":[{"type":"integer"},{}]}`:                   "long: 5 null!",
	} {
		t.Run(schema, func(t *testing.T) {
			x := newNamedTable(t, jsonField("n", schema)).fold("\x01"+`{"n":5}`).want("n", "long: 5")
			x.layout = x.layout.Outgrow(x.survey(eventsOf("\x00\x00\x00\x00\x01" + `{"n":"a"}`)))
			x.register().fold("\x01"+`{"n":"a"}`).backfill().want("n", want)
		})
	}
}

func TestAnAvroFieldWhoseNameChangesOnlyInCaseNeedsNoAlias(t *testing.T) {
	const optional = `["null","int"],"default":null`
	newNamedTable(t, avroField("userid", optional)).fold("\x01\x02\x0e").
		register(avroField("userId", optional)).fold("\x02\x02\x10").backfill().want("userid", "int: 7 8")
}

func TestTwoUnitsOfATimeOfDayInJSONShareNoColumn(t *testing.T) {
	version := func(title string) shred.Schema {
		return jsonField("opens", `{"oneOf":[{"type":"null"},{"type":"integer","title":"io.debezium.time.`+title+`"}]}`)
	}
	newNamedTable(t, version("Time"), version("Time")).fold("\x01"+`{"opens":7}`).want("opens", "long: 7").
		register(version("MicroTime")).fold("\x03"+`{"opens":8000}`, "\x02"+`{"opens":9}`).backfill().
		want("opens", "unavailable").want("opens_long_2", "long: 7 null 9").want("opens_long", "long: null 8000 null")
}

func TestAStoredLayoutStillFillsTheBranchOfAUnion(t *testing.T) {
	x := newNamedTable(t, shred.Schema{Text: orderRecord}, orderOrRefund)
	stored := pinned.File(t, "lowers-v4.layout", must(json.Marshal(x.layout)))
	x.layout = Layout{}
	check(t, json.Unmarshal(stored, &x.layout))
	x.fold("\x01\x0a\x00").want("value.Order.amount", "long: 5")
}

func TestABranchTakesARenamedRecordFromTheColumnThatHasAllItsMembers(t *testing.T) {
	order := func(name, aliases, more string) string {
		return avroRecord("Order", `{"name":"`+name+`","aliases":[`+aliases+`],"type":`+avroRecord("Place", `{"name":"lat","type":"int"}`+more)+`}`)
	}
	const floor = `,{"name":"floor","type":"int","default":0}`
	newNamedTable(t, shred.Schema{Text: order("at", "", "")}, shred.Schema{Text: order("place", `"at"`, floor)}).fold("\x02\x02\x06").
		register(shred.Schema{Text: `["string",` + order("site", `"at","place"`, floor) + `]`}).backfill().want("value.Order.site.floor", "int: 3")
}

func TestABareRecordTakesTheBranchOfItsFullName(t *testing.T) {
	sale, purchase := avroRecord("sales.Order", `{"name":"sold","type":"int"}`), avroRecord("purchases.Order", `{"name":"bought","type":"int","default":9}`)
	newNamedTable(t, shred.Schema{Text: sale}).fold("\x01\x02").
		register(shred.Schema{Text: "[" + purchase + "," + sale + "]"}).backfill().want("value", "struct: 1")
}

func TestANameThatHasPassedOnMeansTheLatestFieldInABranchToo(t *testing.T) {
	const renamed = `{"name":"c","type":"int","aliases":["a"]}`
	latest := avroRecord("Order", `{"name":"c","type":"int"},{"name":"a","type":"int","default":0}`)
	newNamedTable(t, shred.Schema{Text: avroRecord("Order", `{"name":"a","type":"int"}`)}).fold("\x01\x02").
		register(shred.Schema{Text: avroRecord("Order", renamed)}).register(shred.Schema{Text: latest}).
		register(shred.Schema{Text: `["string",` + latest + `]`}).backfill().
		want("a", "int: 0").want("value.Order.a", "int: 0").want("value.Order.c", "int: 1")
}

func TestAUnionHasTheRecordsThatWereBareOrOptional(t *testing.T) {
	order, refund := avroRecord("Order", `{"name":"amount","type":"int"}`), avroRecord("Refund", `{"name":"why","type":"int"}`)
	optional, union := shred.Schema{Text: `["null",` + order + `]`}, shred.Schema{Text: `["null",` + order + "," + refund + `]`}
	newNamedTable(t, shred.Schema{Text: order}).fold("\x01\x02").register(optional).backfill().want("value.amount", "int: 1").
		register(union).fold("\x03\x02\x06", "\x03\x04\x08").backfill().
		want("value.Order.amount", "int: 1 3 null").want("amount", "int: 1 3 null").want("value.Refund.why", "int: null null 4").
		register(shred.Schema{Text: `"string"`}).backfill().want("value", "unavailable") // its text would lack the bare record

	newNamedTable(t, optional).fold("\x01\x02\x02").register(union).fold("\x02\x04\x08").backfill().
		want("value.Order.amount", "int: 1 null").want("value.Refund.why", "int: null 4")
}

func TestABranchLosesTheRowsThatReadersNowTakeForAnother(t *testing.T) {
	const amount = `{"name":"amount","type":"int"}`
	sale, purchase := avroRecord("sales.Order", amount), avroRecord("purchases.Order", amount)
	one, both := shred.Schema{Text: `["string",` + purchase + "]"}, shred.Schema{Text: `["string",` + purchase + "," + sale + "]"}
	newNamedTable(t, shred.Schema{Text: sale}).fold("\x01\x02").register(one).backfill().want("value.Order.amount", "int: 1").
		register(both).fold("\x03\x02\x04", "\x03\x04\x06").backfill().
		want("value.Order.amount", "int: null 2 null").want("value.Order_.amount", "int: 1 null 3").want("amount", "int: 1 2 3")

	newNamedTable(t, shred.Schema{Text: sale}).fold("\x01\x02").register(both).fold("\x02\x02\x04").backfill().
		want("value.Order.amount", "int: null 2").want("value.Order_.amount", "int: 1 null")
}
