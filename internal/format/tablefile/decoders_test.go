package tablefile

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// These are the causes that the random histories of test/interop have found, each at its smallest.

func TestAnAvroAliasComesBeforeAnotherFieldsName(t *testing.T) {
	const oneAndTwo, threeAndFour = "\x02\x04", "\x06\x08"
	table := func(versions ...string) *namedTable {
		return newNamedTable(t, avroInts(versions...)...).fold("\x01"+oneAndTwo, "\x02"+threeAndFour).backfill()
	}
	table("price total", "net<price price<total").want("net", "int: 1 3").want("price", "int: 2 4").want("total", "away")
	table("price total", "net<price=9 price<total=9").want("net", "int: 1 3").want("price", "int: 2 4").want("total", "away")
	table("price total", "net<price=8 price=9").want("net", "int: 1 3").want("price", "int: 9 4").want("total", "int: 2 null")
	table("a b", "b<a a<b").want("a", "int: 2 4").want("b", "int: 1 3")

	// A version that has the aliases itself came after the rename.
	table("a b", "b<a a<b", "b<a a<b c=0").want("a", "int: 2 4").want("b", "int: 1 3")
	table("price total", "net<price price<total", "net<price price<total c=0").want("net", "int: 1 3").want("price", "int: 2 4")
	table("price total", "net<price price=0", "net<price").want("net", "int: 1 3")
	// Only a decoder that goes by names reads these.
	table("a b", "a<b b").want("a", "int: 1 3").want("b", "int: 2 4")

	newNamedTable(t, avroInts("price total")...).fold("\x01"+oneAndTwo).
		register(avroInts("net<price price<total")...).want("price", "away").want("net", "away").
		fold("\x02"+threeAndFour).backfill().want("price", "int: 2 4")
}

func TestAnAvroFieldThatMatchesTwoOfAWritersGetsNoName(t *testing.T) {
	newNamedTable(t, avroInts("price total", "total<price")...).fold("\x01\x02\x04", "\x02\x06").backfill().
		want("price", "away").want("total", "away").wantReason("total", "price_int, total_int").
		register(avroInts("total")...).backfill().want("total", "int: 2 3")

	both := avroVersion(`{"name":"c","type":"int","aliases":["a","b"]}`)
	newNamedTable(t, avroInts("a b")...).register(both).fold("\x01\x02\x04", "\x02\x06").backfill().want("c", "away")
	// Here b has been a, so the a beside it is a newer field.
	newNamedTable(t, avroInts("a", "a=0 b<a")...).register(both).fold("\x01\x02", "\x02\x04\x06", "\x03\x08").backfill().want("c", "int: 1 3 4")
}

func TestACopyIsMadeAgainOnceItsColumnIsWidened(t *testing.T) {
	const large = 1 << 40
	newNamedTable(t, protobufVersion("int32 a = 1;"), protobufVersion("int64 b = 1;")).
		fold(string(binary.AppendUvarint([]byte("\x02\x00\x08"), large))).backfill().
		register(protobufVersion("int64 a = 1;")).want("a", "away").backfill().want("a", "long: 1.099511627776e+12")

	newNamedTable(t, avroField("n", `"int"`), avroField("n", `"float"`)).fold(firstVersionsLong(1<<24+1)).backfill().want("n", "float: 1.6777216e+07").
		register(avroField("n", `"double"`)).backfill().want("n", "double: 1.6777217e+07")
}

func TestARowOfAFormerFormatIsNotConvertedByThatFormatsDecoder(t *testing.T) {
	newNamedTable(t, protobufVersion("bool n = 1;"), protobufVersion("int32 n = 1;")).fold("\x01\x00\x08\x01").backfill().want("n", "int: 1").
		register(avroField("n", `"int"`)).backfill().want("n", "away").want("n_string", "string: true")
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
		x.layout = shred.Relate(x.layout, must(shred.Evolve(x.layout, []shred.Schema{first, last})), byID)
		return x.fold("\x01\x00\x10\x03")
	}
	relate(3, false).want("retries", "away").want("cents", "int: 3")
	relate(3, true).want("retries", "away").want("cents", "away")
	relate(1100, false).want("retries", "away").want("cents", "away").wantReason("cents", "retries_int, cents_int")
}
