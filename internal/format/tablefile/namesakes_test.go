package tablefile

import "testing"

func TestAJSONFieldWhoseNameChangesInCaseKeepsItsColumn(t *testing.T) {
	const integer = `{"type":"integer"}`
	newNamedTable(t, jsonField("userId", integer)).fold("\x01"+`{"userId":1}`).
		register(jsonField("userID", integer)).fold("\x02"+`{"userID":2}`, `{"userID":3}`, `{"userID":0,"userId":4}`, `{"userId":5,"userID":0}`).
		backfill().want("userId", "long: 1 2 3 4 5")
	newNamedTable(t).fold(`{"userId":1}`).register(jsonField("userID", integer)).fold(`{"userID":2}`).backfill().want("userId", "long: 1 2")
	newNamedTable(t, avroField("AMOUNT", `"long"`)).fold("\x01\x02").
		register(jsonField("amount", integer)).fold("\x02"+`{"amount":2}`).backfill().want("AMOUNT", "unavailable")
}

func TestAMemberThatAMadeUpNameHidesGivesItsRowAnError(t *testing.T) {
	newNamedTable(t, jsonField("price", `{"type":"integer"}`)).fold(`{"price":5,"price_long":500}`, `{"price":6}`).
		register(jsonField("price", `{"type":"number"}`)).fold(`{"price":5.5,"price_long":550}`).
		backfill().want("price_long", "long: 5! 6 null!")
}

func TestARenamedFieldHasItsValuesInOlderJSONRows(t *testing.T) {
	versions := avroInts("fee", "cost<fee")
	newNamedTable(t).fold(`{"fee":1.5}`).register(versions[0]).fold("\x01\x04").backfill().
		register(versions[1]).fold("\x02\x06").want("cost", "unavailable").
		backfill().want("cost", "double: 1.5 2 3").want("fee", "unavailable")
	newNamedTable(t).fold(`{"fee":"a"}`).register(protobufVersion("string fee = 1;"), protobufVersion("string cost = 1;")).fold("\x02\x00\x0a\x01b").
		backfill().want("cost", "string: a b").
		register(jsonField("cost", `{"type":"string"}`)).fold(`{"fee":"c","cost":"d"}`).backfill().
		want("cost", "unavailable") // JSON has now had both names
}
