package tablefile

import (
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/test/knownbug"
)

func TestARowStillGainsThoughOnlySomeElementsHaveAFieldWhoseZeroHasChanged(t *testing.T) {
	items := func(more string) string {
		return " message Item { int32 n = 1; " + more + " } repeated Item items = 2;"
	}
	// Only the second item has a tip, which the row's own version lacks.
	x := newNamedTable(t, protobufVersion("int32 fee = 1;"+items(""))).fold("\x01\x00\x08\x01" + "\x12\x02\x08\x01" + "\x12\x04\x08\x02\x10\x07")
	x.register(protobufVersion("int32 fee = 1;"+items("int32 tip = 2;"))).backfill().want("items", "list: 1,0,2,7")
	x.register(protobufVersion("int32 cost = 1;" + items("optional int32 tip = 2;"))).backfill()
	var verdict error
	if got := spellColumn(readRows(t, x.files[0].data)[0], x.namedColumn("cost")); got != "1" {
		verdict = fmt.Errorf("cost is %s", got)
	}
	knownbug.Shows(t, verdict)
}

func TestAValueWithoutAnIDIsNotMisreadOnceItsWritersVersionIsDeleted(t *testing.T) {
	x := newNamedTable(t, avroField("fee", `"int"`), avroField("tip", `"int"`))
	x.layout.Unframed = []int{1}
	x.foldAsTheyAre("\x0e") // a tip
	var verdict error
	if got := spellColumn(readRows(t, x.files[0].data)[0], x.namedColumn("fee")); got == "7" {
		verdict = fmt.Errorf("a tip passes for a fee of %s", got)
	}
	knownbug.Shows(t, verdict)
}

func TestAValueWithoutAnIDKeepsTheDefaultOfAFieldThatCameAndWent(t *testing.T) {
	const fee = `{"name":"fee","type":"int"}`
	x := newNamedTable(t, avroVersion(fee))
	x.layout.Unframed = []int{1}
	x.foldAsTheyAre("\x0e").register(avroVersion(fee+`,{"name":"tip","type":"int","default":3}`), avroVersion(fee))
	x.layout.Unframed = []int{3, 2, 1}
	var verdict error
	if got := spellColumn(readRows(t, x.backfill().files[0].data)[0], x.namedColumn("tip")); got != "3" {
		verdict = fmt.Errorf("tip is %s", got)
	}
	knownbug.Shows(t, verdict)
}
