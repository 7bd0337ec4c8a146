package tablefile

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
	pinned "github.com/tarnhq/tarn/test/golden"
)

// These are the causes that the random histories of test/interop have found, each at its smallest.

func TestAnAvroAliasComesBeforeAnotherFieldsName(t *testing.T) {
	const oneAndTwo, threeAndFour = "\x02\x04", "\x06\x08"
	table := func(versions ...string) *namedTable {
		return newNamedTable(t, avroInts(versions...)...).fold("\x01"+oneAndTwo, "\x02"+threeAndFour).backfill()
	}
	table("price total", "net<price price<total").want("net", "int: 1 3").want("price", "int: 2 4").want("total", "unavailable")
	table("price total", "net<price=9 price<total=9").want("net", "int: 1 3").want("price", "int: 2 4").want("total", "unavailable")
	table("price total", "net<price=8 price=9").want("net", "int: 1 3").want("price", "int: 9 4").want("total", "int: 2 null")
	table("a b", "b<a a<b").want("a", "int: 2 4").want("b", "int: 1 3")

	// A version that has the aliases itself came after the rename.
	table("a b", "b<a a<b", "b<a a<b c=0").want("a", "int: 2 4").want("b", "int: 1 3")
	table("price total", "net<price price<total", "net<price price<total c=0").want("net", "int: 1 3").want("price", "int: 2 4")
	table("price total", "net<price price=0", "net<price").want("net", "int: 1 3")
	// Only a decoder that goes by names reads these.
	table("a b", "a<b b").want("a", "int: 1 3").want("b", "int: 2 4")

	newNamedTable(t, avroInts("price total")...).fold("\x01"+oneAndTwo).
		register(avroInts("net<price price<total")...).want("price", "unavailable").want("net", "unavailable").
		fold("\x02"+threeAndFour).backfill().want("price", "int: 2 4")
}

func TestAnAvroFieldThatMatchesTwoOfAWritersGetsNoName(t *testing.T) {
	newNamedTable(t, avroInts("price total", "total<price")...).fold("\x01\x02\x04", "\x02\x06").backfill().
		want("price", "unavailable").want("total", "unavailable").wantReason("total", "price_int, total_int").
		register(avroInts("total")...).backfill().want("total", "int: 2 3")

	both := avroVersion(`{"name":"c","type":"int","aliases":["a","b"]}`)
	newNamedTable(t, avroInts("a b")...).register(both).fold("\x01\x02\x04", "\x02\x06").backfill().want("c", "unavailable")
	// Here b has been a, so the a beside it is a newer field. No decoder knows that.
	newNamedTable(t, avroInts("a", "a=0 b<a")...).register(both).fold("\x01\x02", "\x02\x04\x06", "\x03\x08").backfill().
		want("c", "unavailable").wantReason("c", "b_int")
	// Nor does it help that the reader has that newer field too. Dropping its alias does.
	const newer = `{"name":"a","type":"int"},`
	newNamedTable(t, avroInts("a", "a=0 b<a")...).register(avroVersion(newer+`{"name":"c","type":"int","aliases":["a","b"]}`)).
		fold("\x02\x04\x06", "\x03\x08\x0a").backfill().want("c", "unavailable").want("a", "int: 2 4").
		register(avroInts("a c<b")...).backfill().want("c", "int: 3 5")
}

func TestACopyIsMadeAgainOnceItsColumnIsWidened(t *testing.T) {
	const large = 1 << 40
	newNamedTable(t, protobufVersion("int32 a = 1;"), protobufVersion("int64 b = 1;")).
		fold(string(binary.AppendUvarint([]byte("\x02\x00\x08"), large))).backfill().
		register(protobufVersion("int64 a = 1;")).want("a", "unavailable").backfill().want("a", "long: 1.099511627776e+12")

	newNamedTable(t, avroField("n", `"int"`), avroField("n", `"float"`)).fold(firstVersionsLong(1<<24+1)).backfill().want("n", "float: 1.6777216e+07").
		register(avroField("n", `"double"`)).backfill().want("n", "double: 1.6777217e+07")
}

func TestARowOfAFormerFormatIsNotConvertedByThatFormatsDecoder(t *testing.T) {
	newNamedTable(t, protobufVersion("bool n = 1;"), protobufVersion("int32 n = 1;")).fold("\x01\x00\x08\x01").backfill().want("n", "int: 1").
		register(avroField("n", `"int"`)).backfill().want("n", "unavailable").want("n_string", "string: true")

	newNamedTable(t, protobufVersion("string a = 1;"), protobufVersion("int32 n = 1;")).fold("\x01\x00\x0a\x01x").backfill().want("n", "int: 0").
		register(avroField("n", `"int"`)).backfill().want("n", "int: null")
}

func TestJSONShowsInTheBranchOfItsTypeOnceItsFieldIsAUnion(t *testing.T) {
	union := avroField("n", `["null","long","string"]`)
	newNamedTable(t).fold(`{"n":7}`, `{"n":8}`, `{"n":"x"}`, `{"n":null}`, `{"n":true}`).register(union).fold("\x01\x02\x12").want("n", "unavailable").
		backfill().want("n.long", "double: 7 8 null null null! 9").want("n.string", "string: null null x null null! null")
	newNamedTable(t, jsonField("n", `{"type":"integer"}`)).fold(`{"n":7}`).register(union).fold("\x02\x04\x02a").
		backfill().want("n.long", "long: 7 null").want("n.string", "string: null a")
	newNamedTable(t).fold(`{"n":[7,8]}`).register(avroField("n", `{"type":"array","items":["int","string"]}`)).
		backfill().want("n", "list: 7,8")

	// Nothing tells which of two branches a number is, and there is none for a boolean.
	newNamedTable(t).fold(`{"n":7}`).register(avroField("n", `["long","double"]`)).backfill().want("n", "unavailable")
	newNamedTable(t).fold(`{"n":true}`).register(union).backfill().want("n", "unavailable")
}

func TestAJSONMapAndAnObjectShowEachOthersMembers(t *testing.T) {
	numbers := jsonField("n", `{"type":"object","additionalProperties":{"type":"integer"}}`)
	object := func(kind string) shred.Schema {
		return jsonField("n", `{"type":"object","properties":{"a":{"type":"`+kind+`"}}}`)
	}
	newNamedTable(t, numbers).fold("\x01"+`{"n":{"a":1,"b":5}}`).register(object("integer")).fold("\x02"+`{"n":{"a":2}}`).
		want("n", "unavailable").backfill().want("n.a", "long: 1 2")
	newNamedTable(t, object("integer")).fold("\x01"+`{"n":{"a":1}}`).register(numbers).fold("\x02"+`{"n":{"b":2}}`).
		backfill().want("n", "map: 1 2")

	// A value that its own schema allows is never left out under a name.
	newNamedTable(t, numbers).fold("\x01"+`{"n":{"a":1}}`).register(object("boolean")).backfill().want("n.a", "unavailable").want("n.a_string", "string: 1")
	newNamedTable(t, object("boolean")).fold("\x01"+`{"n":{"a":true}}`).register(numbers).backfill().want("n", "unavailable")
}

func TestAnIDThatIsDeclaredAnIntegerIsNeverText(t *testing.T) {
	const large = `{"id":1152921504606846977}`
	number, integer := jsonField("id", `{"type":"number"}`), jsonField("id", `{"type":"integer"}`)
	newNamedTable(t, number).fold("\x01"+`{"id":1.5}`).register(integer).fold("\x02"+large).backfill().want("id", "unavailable")
	newNamedTable(t, number).fold("\x01"+`{"id":2}`).register(integer).fold("\x02"+large).backfill().want("id", "long: 2 1.152921504606847e+18")
}

func TestAnIntegerBeyondALongIsAStrayThoughItsColumnWasADouble(t *testing.T) {
	newNamedTable(t).fold(`{"n":7}`).register(jsonField("n", `{"type":"integer"}`)).fold("\x01"+`{"n":1180591620717411303425}`).
		backfill().want("n", "double: 7 null!")
}

func TestAMemberOfARecordThatEntersAUnionHasItsNameOnlyInTheBranch(t *testing.T) {
	const record = `{"type":"record","name":"P","fields":[{"name":"lat","type":"int"}]}`
	newNamedTable(t, avroField("at", record)).fold("\x01\x02").register(avroField("at", `[`+record+`,"string"]`)).fold("\x02\x00\x04").
		backfill().want("at.P.lat", "int: 1 2").want("at.lat", "unavailable").wantReason("at.lat", "renamed at.P.lat")
}

func TestAStoredFillLeavesOutTheZerosOfAFieldThatGainedPresence(t *testing.T) {
	x := newNamedTable(t, protobufVersion("int32 n = 1; string s = 2;"), protobufVersion("optional int32 n = 1; optional string s = 2;"))
	made := must(json.Marshal(x.layout))
	x.layout = Layout{}
	check(t, json.Unmarshal(pinned.File(t, "unset-v6.layout", made), &x.layout))
	x.fold("\x01\x00", "\x01\x00\x08\x07\x12\x01a", "\x02\x00\x08\x00").want("n", "int: null 7 0").want("s", "string: null a null")
}

func TestAStoredEchoShowsJSONInAUnion(t *testing.T) {
	x := newNamedTable(t, jsonField("n", `{"type":"integer"}`), avroField("n", `["long","string"]`))
	made := must(json.Marshal(x.layout))
	x.layout = Layout{}
	check(t, json.Unmarshal(pinned.File(t, "union-echo-v6.layout", made), &x.layout))
	x.fold("\x01"+`{"n":7}`).want("n.long", "long: 7")
}

func TestAProtobufRenameAcrossVersionsThatCannotBeReadGivesNeitherName(t *testing.T) {
	relate := func(between int, tooDear bool) *namedTable {
		byID := map[int]shred.Schema{}
		add := func(fields string) shred.Schema {
			s := protobufVersion(fields)
			s.ID = len(byID) + 1
			s.Version = s.ID
			s.TooDear = func() bool { return tooDear && s.ID == 2 }
			byID[s.ID] = s
			return s
		}
		first := add("optional int32 retries = 2;")
		for i := range between {
			add(fmt.Sprintf("optional int32 retries = 2; int32 f%d = 3;", i))
		}
		last := add("optional int32 cents = 2;")
		x := newNamedTable(t)
		x.layout = evolve.Relate(x.layout, must(evolve.Evolve(x.layout, []shred.Schema{first, last})), byID)
		return x.fold("\x01\x00\x10\x03")
	}
	relate(3, false).want("retries", "unavailable").want("cents", "int: 3")
	relate(3, true).want("retries", "unavailable").want("cents", "unavailable")
	relate(1100, false).want("retries", "unavailable").want("cents", "unavailable").wantReason("cents", "retries_int, cents_int")
}
