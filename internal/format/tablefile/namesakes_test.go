package tablefile

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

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

func TestAnInferredColumnTakesEverySpellingOfItsName(t *testing.T) {
	newNamedTable(t).fold(`{"total":1}`).fold(`{"Total":10}`, `{"TOTAL":5,"TOTAL":100}`).want("total", "double: 1 10 100").
		register(jsonField("total", `{"type":"number"}`)).fold(`{"Total":7}`).backfill().want("total", "double: 1 10 100 7")
	newNamedTable(t).fold(`{"at":{"lat":1}}`, `{"At":{"Lat":2,"lon":3}}`).want("at.lat", "double: 1 2").want("at.lon", "double: null 3")
	newNamedTable(t).fold(`{"stops":[{"n":1},{"N":2}]}`).want("stops", "list: 1,2")
	newNamedTable(t).fold(`{"userId":1}`).fold(`{"userID":"a"}`).backfill().want("userId", "string: 1 a")
}

func TestANameThatOneEventHasInTwoSpellingsIsWithheld(t *testing.T) {
	for _, both := range []string{`{"t":3,"T":30}`, `{"T":30,"t":3}`} {
		newNamedTable(t).fold(`{"t":1}`, `{"T":20}`).want("t", "double: 1 20").
			fold(both).want("t", "unavailable").want("t_double", "missing").
			backfill().want("t", "unavailable").want("t_double", "double: 1 null 3").wantReason("t", "differ only in case").
			fold(`{"T":40,"n":1}`).want("t", "unavailable").want("t_double", "double: 1 null 3 null").
			register(jsonField("t", `{"type":"number"}`)).backfill().want("t", "double: 1 null 3 null")
	}
	newNamedTable(t).fold(`{"k":{"e":"trade","E":7}}`).want("k.e", "unavailable").want("k.e_string", "string: trade")
	newNamedTable(t).fold(`{"id":1}`).fold(`{"Id":2,"ID":3}`).backfill().want("id", "unavailable").want("id_long", "long: 1 null")
}

func TestSpellingsThatASchemaTellsApartAreNotMixed(t *testing.T) {
	both := shred.Schema{Type: shred.JSON, Text: `{"properties":{"t":{"type":"number"},"T":{"type":"number"}}}`}
	newNamedTable(t).fold(`{"t":1}`, `{"T":20}`).register(both).want("t", "unavailable").
		fold(`{"T":30}`).backfill().want("t", "double: 1 null null")
	newNamedTable(t, both).fold(`{"t":1}`, `{"T":20}`).want("t", "double: 1 null")
}

func TestANameWaitsForTheRowsThatAnEarlierEditionLeftInAnotherCase(t *testing.T) {
	x := newNamedTable(t).fold(`{"total":1,"n":1}`)
	// Such a release wrote what a contested column gives, and noted the member among the leftovers.
	x.layout.Contested = map[int]int{x.layout.Typed[0].ID: 1}
	x.fold(`{"Total":10,"n":2}`)
	x.layout.Contested, x.layout.NameBindings = nil, nil
	x.layout.Edition = shred.SpellingsEdition - 1
	x.want("total", "double: 1 null").
		register().want("total", "unavailable").want("n", "double: 1 2").
		backfill().want("total", "double: 1 10")
}
