package tablefile

import (
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestARetypedBranchOfAUnionHasAllItsValuesUnderItsName(t *testing.T) {
	for _, c := range []struct{ branch, first, older, second, newer, want string }{
		{"array", `{"type":"array","items":"int"}`, "\x02\x02\x00", `{"type":"array","items":"double"}`, "\x02" + fiveAndAHalf + "\x00", "list: 1 null 5.5"},
		{"array", `{"type":"array","items":"int"}`, "\x02\x02\x00", `{"type":"array","items":"string"}`, "\x02\x02a\x00", "list: 1 null a"},
		{"map", `{"type":"map","values":"int"}`, "\x02\x02k\x02\x00", `{"type":"map","values":"string"}`, "\x02\x02k\x02a\x00", "map: 1 null a"},
		{"long", `"long"`, "\x0e", `{"type":"long","logicalType":"timestamp-millis"}`, "\x10", "timestamptz: 7000 null 8000"},
	} {
		t.Run(c.second, func(t *testing.T) {
			newNamedTable(t, avroField("x", `["string",`+c.first+`]`)).fold("\x01\x02"+c.older, "\x01\x00\x02s").
				register(avroField("x", `["string",`+c.second+`]`)).fold("\x02\x02"+c.newer).want("x."+c.branch, "unavailable").
				backfill().want("x."+c.branch, c.want).want("x.string", "string: null s null")
		})
	}
}

func TestANumberThatBecomesAnEnumGetsItsSymbol(t *testing.T) {
	number := protobufVersion("int32 status = 1;")
	enum := func(symbols string) shred.Schema {
		return protobufVersion("enum S { NEW = 0; " + symbols + " } S status = 1;")
	}
	newNamedTable(t, number).fold("\x01\x00\x08\x01", "\x01\x00\x08\x02", "\x01\x00").
		register(enum("PAID = 1;")).fold("\x02\x00\x08\x01").backfill().want("status", "string: PAID 2 NEW PAID").
		register(enum("PAID = 1; SENT = 2;")).backfill().want("status", "string: PAID SENT NEW PAID")
	newNamedTable(t, enum("PAID = 1;")).fold("\x01\x00\x08\x01").
		register(number).fold("\x02\x00\x08\x01").backfill().want("status", "int: 1 1")
	newNamedTable(t, protobufVersion("bool status = 1;"), number).fold("\x01\x00\x08\x01", "\x02\x00\x08\x02").want("status", "int: 1 2")
}

func TestAnAvroAliasReachesRowsOfPlainJSON(t *testing.T) {
	newNamedTable(t).fold(`{"price":10.5}`).
		register(avroVersion(`{"name":"amount","type":"double","aliases":["price"]}`)).fold("\x01"+fiveAndAHalf).want("amount", "unavailable").
		backfill().fold(`{"price":1.5}`).want("amount", "double: 10.5 5.5 1.5")
}

func TestTheJSONNameOfAnAliasIsWithheld(t *testing.T) {
	x := newNamedTable(t).fold(`{"price":10.5}`).
		register(avroVersion(`{"name":"amount","type":"double","aliases":["price"]}`)).fold("\x01" + fiveAndAHalf).backfill()
	x.want("price", "unavailable").wantReason("price", "renamed amount").want("amount", "double: 10.5 5.5")
}

func TestAnAvroAliasOfJSONThatHadBothNamesIsWithheld(t *testing.T) {
	x := newNamedTable(t).fold(`{"price":10.5}`, `{"amount":3.5}`).
		register(avroVersion(`{"name":"amount","type":"double","aliases":["price"]}`)).backfill()
	x.want("amount", "unavailable").wantReason("amount", "look for its values in price_double, amount_double").
		want("price_double", "double: 10.5 null").want("amount_double", "double: null 3.5")
}

// wantReason checks what a query is told of a name that is unavailable.
func (x *namedTable) wantReason(name, want string) *namedTable {
	x.t.Helper()
	_, unavailable := x.layout.Shown(x.layout.Naming(progressOf(x.layout, x.files, x.outgrown)))
	if !slices.ContainsFunc(unavailable, func(a shred.UnavailableName) bool { return a.Name == name && strings.Contains(a.Reason, want) }) {
		x.t.Errorf("nothing says %q of %s: %+v", want, name, unavailable)
	}
	return x
}

func TestAnAvroDefaultReachesRowsOfPlainJSON(t *testing.T) {
	x := newNamedTable(t).fold(`{"price":10.5}`).
		register(avroVersion(`{"name":"price","type":"double"},{"name":"currency","type":"string","default":"EUR"}`)).backfill()
	x.want("currency", "string: EUR")
}

func TestAProtobufRenameReachesRowsOfAvro(t *testing.T) {
	x := newNamedTable(t, avroField("fee", `"int"`)).fold("\x01\x02").
		register(protobufVersion("int32 fee = 1;")).register(protobufVersion("int32 cost = 1;")).backfill()
	x.want("cost", "int: 1").want("fee", "unavailable")
}

func TestJSONThatUsesTheNewNameOfARenamedFieldMakesThatUnavailable(t *testing.T) {
	newNamedTable(t).fold(`{"price":10.5}`).register(avroVersion(`{"name":"amount","type":"double","aliases":["price"]}`)).
		fold(`{"amount":3.5}`, `{"price":1.5,"amount":9.5}`).backfill().want("amount", "unavailable")
}

func TestAJSONNameThatAnAliasGaveUpCanPassToAnotherField(t *testing.T) {
	newNamedTable(t).fold(`{"price":10.5}`).
		register(avroVersion(`{"name":"amount","type":"double","aliases":["price"]}`)).fold("\x01"+fiveAndAHalf).backfill().
		register(avroVersion(`{"name":"amount","type":"double"},{"name":"price","type":"double","default":0}`)).
		backfill().want("price", "double: 10.5 0")
}

func TestARetypedBranchFollowsTheRenameOfItsUnion(t *testing.T) {
	const texts = `["string",{"type":"array","items":"string"}]`
	newNamedTable(t, avroField("v", `["string",{"type":"array","items":"int"}]`)).fold("\x01\x02\x02\x02\x00").
		register(avroField("v", texts)).fold("\x02\x02\x02\x02x\x00").
		register(avroField("w", texts+`,"aliases":["v"]`)).fold("\x03\x02\x02\x02y\x00").
		backfill().want("v", "unavailable").want("w.array", "list: 1 x y")
}

func TestAProtobufValueWithoutAnIndexIsNotReadAsAnotherMessage(t *testing.T) {
	file := func(messages string) shred.Schema {
		return shred.Schema{Type: shred.Protobuf, Text: `syntax = "proto3"; ` + messages}
	}
	const order, refund = "message Order { int32 fee = 1; }", "message Refund { int32 cents = 1; }"
	x := newNamedTable(t, file(order), file(refund+order))
	const aRefund = "\x08\x07"
	x.foldAsTheyAre(aRefund).want("fee", "int: null!").unframed(shred.ValueSchema{ID: 2}).backfill().want("fee", "int: null!")
}
