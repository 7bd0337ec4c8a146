package tablefile

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/test/knownbug"
)

const feeField, costOnceFee = `{"name":"fee","type":"int"}`, `{"name":"cost","type":"int","aliases":["fee"]}`

func TestANewFieldThatTakesARemovedOnesFirstNameStaysApartFromIt(t *testing.T) {
	x := newNamedTable(t, avroVersion(feeField), avroVersion(costOnceFee), avroField("other", `"int","default":0`)).
		register(avroField("fee", `"int","default":0`)).fold("\x04\x0e").backfill()
	knownbug.Shows(t, x.firstRowHas("cost", "null"))
}

func TestAFormerNameKeepsItsValuesWhenItsRecordEntersAUnion(t *testing.T) {
	renamed := avroRecord("Order", costOnceFee)
	x := newNamedTable(t, shred.Schema{Text: avroRecord("Order", feeField)}, shred.Schema{Text: renamed}).
		register(shred.Schema{Text: "[" + renamed + `,"string"]`}).fold("\x03\x00\x0a").backfill().want("cost", "int: 5")
	knownbug.Shows(t, x.firstRowHas("fee", "5"))
}

func TestAnInnerUnionKeepsItsNamedBranchesWhenItsRecordEntersAUnion(t *testing.T) {
	order := avroRecord("Order", `{"name":"pay","type":[`+avroRecord("Card", `{"name":"cents","type":"int"}`)+`,"string"]}`)
	x := newNamedTable(t, shred.Schema{Text: order}).fold("\x01\x00\x0a").
		register(shred.Schema{Text: "[" + order + `,"string"]`}).backfill().want("pay.Card.cents", "int: 5")
	knownbug.Shows(t, x.firstRowHas("value", "5"))
}
