package tablefile

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

const feeField, costOnceFee = `{"name":"fee","type":"int"}`, `{"name":"cost","type":"int","aliases":["fee"]}`

func TestANewFieldThatTakesARemovedOnesFirstNameStaysApartFromIt(t *testing.T) {
	x := newNamedTable(t, avroVersion(feeField), avroVersion(costOnceFee), avroField("other", `"int","default":0`)).
		register(avroField("fee", `"int","default":0`)).fold("\x04\x0e").backfill()
	x.want("cost", "int: null").want("fee", "int: 7")
}

func TestAFormerNameStaysWithheldWhenItsRecordEntersAUnion(t *testing.T) {
	renamed := avroRecord("Order", costOnceFee)
	x := newNamedTable(t, shred.Schema{Text: avroRecord("Order", feeField)}, shred.Schema{Text: renamed}).
		register(shred.Schema{Text: "[" + renamed + `,"string"]`}).fold("\x03\x00\x0a").backfill().want("cost", "int: 5")
	x.want("fee", "unavailable").want("fee_int", "int: 5").want("value.Order.cost", "int: 5")
}

func TestAnInnerUnionKeepsItsNamedBranchesWhenItsRecordEntersAUnion(t *testing.T) {
	order := avroRecord("Order", `{"name":"pay","type":[`+avroRecord("Card", `{"name":"cents","type":"int"}`)+`,"string"]}`)
	x := newNamedTable(t, shred.Schema{Text: order}).fold("\x01\x00\x0a").
		register(shred.Schema{Text: "[" + order + `,"string"]`}).backfill().want("pay.Card.cents", "int: 5")
	x.want("value.Order.pay.Card.cents", "int: 5")
}
