package tablefile

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestARowStillGainsThoughOnlySomeElementsHaveAFieldWhoseZeroHasChanged(t *testing.T) {
	items := func(more string) string {
		return " message Item { int32 n = 1; " + more + " } repeated Item items = 2;"
	}
	// Only the second item has a tip, which the row's own version lacks.
	x := newNamedTable(t, protobufVersion("int32 fee = 1;"+items(""))).fold("\x01\x00\x08\x01" + "\x12\x02\x08\x01" + "\x12\x04\x08\x02\x10\x07")
	x.register(protobufVersion("int32 fee = 1;"+items("int32 tip = 2;"))).backfill().want("items", "list: 1,0,2,7")
	x.register(protobufVersion("int32 cost = 1;" + items("optional int32 tip = 2;"))).backfill()
	x.want("cost", "int: 1").want("items.element.n", "int: 1,2").want("items.element.tip", "int: 7")
}

func TestAValueWithoutAnIDIsNotMisreadOnceItsWritersVersionIsDeleted(t *testing.T) {
	newNamedTable(t, avroField("fee", `"int"`), avroField("tip", `"int"`)).foldAsTheyAre("\x0e").
		want("fee", "int: null!").want("tip", "int: null!").
		unframed(shred.ValueSchema{ID: 2}).want("tip", "unavailable").
		backfill().want("fee", "int: null").want("tip", "int: 7").
		unframed().backfill().want("tip", "int: null!")
}

func TestAValueWithoutAnIDKeepsTheDefaultOfAFieldThatCameAndWent(t *testing.T) {
	versions := avroInts("fee", "fee tip=3", "fee")
	newNamedTable(t, versions[0]).unframed(shred.ValueSchema{ID: 1}).foldAsTheyAre("\x0e").
		register(versions[1:]...).backfill().want("tip", "int: 3")
}

func TestAValueWithoutAnIDKeepsToTheSchemaOfItsTime(t *testing.T) {
	versions := avroInts("a b", "b a", "b a c=9")
	x := newNamedTable(t, versions[0]).unframed(shred.ValueSchema{ID: 1}).foldAsTheyAre("\x02\x04")
	x.nowMs++
	x.register(versions[1:]...).unframed(shred.ValueSchema{ID: 1}, shred.ValueSchema{ID: 2, SinceMs: x.nowMs}).foldAsTheyAre("\x02\x04").
		backfill().want("a", "int: 1 2").want("c", "int: 9 9")
}
