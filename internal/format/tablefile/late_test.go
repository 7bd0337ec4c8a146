package tablefile

import (
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestRowsOfASchemaWithoutPropertiesGainThoseOfALaterVersion(t *testing.T) {
	for _, open := range []string{`{"type":"object"}`, `{"type":"object","additionalProperties":{"type":"integer"}}`} {
		newNamedTable(t, shred.Schema{Type: shred.JSON, Text: open}).fold("\x01"+`{"amount":7}`, `{"amount":6}`).
			register(jsonField("amount", `{"type":"integer"}`)).fold("\x02"+`{"amount":5}`).
			want("amount", "away").backfill().want("amount", "long: 7 6 5")
	}
}

func TestAnAliasThatComesAVersionLateTakesThePlaceOfTheDefault(t *testing.T) {
	const cost = `{"name":"cost","type":"int","default":0`
	newNamedTable(t, avroField("other", `"int"`), avroField("fee", `"int"`)).fold("\x01\x12", "\x02\x02").
		register(avroVersion(cost+`}`)).fold("\x03\x04").backfill().want("cost", "int: 0 0 2").
		register(avroVersion(cost+`,"aliases":["fee"]}`)).fold("\x04\x06").want("cost", "away").
		backfill().fold("\x02\x08").want("cost", "int: 0 1 2 3 4")
}

func TestARowStillGainsOnceTheZeroThatItWasGivenHasChanged(t *testing.T) {
	for _, c := range [][2]string{
		{"int32 tip = 2;", "optional int32 tip = 2;"},
		{"int32 tip = 2;", "oneof extra { int32 tip = 2; }"},
		{"enum E { UNKNOWN = 0; } E tip = 2;", "enum E { E_UNSPECIFIED = 0; } E tip = 2;"},
		{"enum E { UNKNOWN = 0; } E tip = 2;", "int32 tip = 2;"},
		{"string tip = 2;", "repeated string tip = 2;"},
	} {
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
		want("amount", "away").backfill().want("amount", "long: 7 5")

	// The column cannot hold that version's values.
	fractions := shred.Schema{Text: `["null",` + avroRecord("Order", `{"name":"amount","type":"double"}`) + `]`}
	newNamedTable(t, order).fold("\x01"+five).register(fractions).fold("\x02\x02"+fiveAndAHalf).backfill().want("amount", "away")
}

func TestTheBranchOfAUnionHasTheRowsFromWhenItWasTheWholeValue(t *testing.T) {
	x := newNamedTable(t, shred.Schema{Text: orderRecord}).fold("\x01\x0a\x00").register(orderOrRefund).backfill()
	var verdict error
	if got := spellColumn(readRows(t, x.files[0].data)[0], x.namedColumn("value")); got != "5" {
		verdict = fmt.Errorf("value.Order.amount is %s in the older row", got)
	}
	knownbug.Shows(t, verdict)
}

func TestARowWithAnUnknownFieldStillGainsOnceItsZeroHasChanged(t *testing.T) {
	x := newNamedTable(t, protobufVersion("int32 fee = 1;")).fold("\x01\x00\x08\x01\x48\x01")
	for _, fields := range []string{"int32 fee = 1; int32 tip = 2;", "int32 cost = 1; optional int32 tip = 2;"} {
		x.register(protobufVersion(fields)).backfill()
	}
	var verdict error
	if got := spellColumn(readRows(t, x.files[0].data)[0], x.namedColumn("cost")); got != "1" {
		verdict = fmt.Errorf("cost is %s", got)
	}
	knownbug.Shows(t, verdict)
}

func TestAnAvroFieldWhoseNameChangesOnlyInCaseNeedsNoAlias(t *testing.T) {
	const optional = `["null","int"],"default":null`
	newNamedTable(t, avroField("userid", optional)).fold("\x01\x02\x0e").
		register(avroField("userId", optional)).fold("\x02\x02\x10").backfill().want("userid", "int: 7 8")
}
