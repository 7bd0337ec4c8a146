package tablefile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestAColumnThatIsNewerThanTheBackupIsFilledThoughInferenceEnds(t *testing.T) {
	x := newNamedTable(t).fold(`{"a":1,"at":{"x":1}}`)
	backup := x.layout
	x.fold(`{"b":2,"at":{"y":2}}`).loseLayout(backup).register(jsonField("a", `{"type":"integer"}`)).
		fold(`{"b":3,"at":{"y":3}}`).want("b", "double: null 2 3").want("at.y", "double: null 2 3")
}

func TestAFieldKeepsItsTypeOnceTheLayoutIsLost(t *testing.T) {
	for _, c := range []struct{ before, after, want string }{
		{`"A1"`, `5`, "string: null A1 5"},
		{`1.5`, `"2"`, "double: null 1.5 2"},
		{`["x"]`, `[1]`, "list: null x 1"},
	} {
		for _, hasBackup := range []bool{true, false} {
			x := newNamedTable(t).fold(`{"a":1}`)
			var backup Layout
			if hasBackup {
				backup = x.layout
			}
			x.fold(`{"v":`+c.before+`}`).loseLayout(backup).register().fold(`{"v":`+c.after+`}`).backfill().want("v", c.want)
		}
	}
}

// The schema that had b is lost as well.
func TestARowGetsAnErrorIfNothingFillsItsMembersColumn(t *testing.T) {
	x := newNamedTable(t, jsonField("a", `{"type":"integer"}`))
	backup := x.layout
	x.register(jsonField("b", `{"type":"number"}`)).fold(`{"b":2,"a":1}`)
	x.versions = x.versions[:1]
	x.loseLayout(backup).register().fold(`{"b":3,"a":1}`).backfill().want("b", "double: 2 null!")
}

func TestAnInferredColumnIsFilledAfterARepairThoughInferenceHasEnded(t *testing.T) {
	event := func(n int) string { return fmt.Sprintf(`{"b":%d,"a":1,"at":{"x":%[1]d},"tags":["t%[1]d"]}`, n) }
	for _, schema := range []shred.Schema{jsonField("a", `{"type":"integer"}`), avroField("c", `"long"`)} {
		newNamedTable(t).fold(event(2)).register(schema).loseLayout(Layout{}).register().fold(event(3)).backfill().
			want("b", "double: 2 3").want("at.x", "double: 2 3").want("tags", "list: t2 t3")

		texts := slices.Repeat([]string{`{"id":"N"}`}, 10)
		newNamedTable(t).fold(`{"id":1}`).fold(texts...).backfill().register(schema).loseLayout(Layout{}).register().
			fold(`{"id":2}`, `{"id":"M"}`).backfill().want("id", "string: 1"+strings.Repeat(" N", 10)+" 2 M")
	}
}

func TestAJSONMemberThatOnlyAvroDeclaresMakesItsNameUnavailable(t *testing.T) {
	for _, value := range []string{"\x01" + `{"a":1,"tip":5}`, `{"a":1,"tip":5}`} {
		newNamedTable(t, jsonField("a", `{"type":"integer"}`)).fold(value).register(avroField("tip", `"long"`)).
			fold("\x02\x0c", value).want("tip", "unavailable").backfill().want("tip", "unavailable").want("tip_long", "long: null! 6 null!")
	}
}

func TestAMemberWhoseColumnHasAMadeUpNameWaitsForItsOlderRows(t *testing.T) {
	newNamedTable(t).fold(`{"id":1,"id_string":[]}`).fold(slices.Repeat([]string{`{"id":"N"}`}, 10)...).backfill().
		fold(`{"id_string":["a"]}`).want("id_string", "unavailable")
}

func TestAnIDThatADoubleWouldRoundMovesToText(t *testing.T) {
	const id, number = "1152921504606846977", `{"type":"number"}`
	for _, c := range []struct {
		x                            *namedTable
		large, small, schema, latest string
		want                         string
	}{
		{newNamedTable(t), id, "7", number, "1.5", "string: " + id + " 7 1.5"},
		{newNamedTable(t, jsonField("id", `{"type":"integer"}`)), id, "7", number, "1.5", "string: " + id + " 7 1.5"},
		{newNamedTable(t), "[7," + id + "]", "[7]", `{"type":"array","items":` + number + `}`, "[1.5]", "list: 7," + id + " 7 1.5"},
	} {
		c.x.fold(`{"id":`+c.large+`}`, `{"id":`+c.small+`}`).register(jsonField("id", c.schema)).fold(`{"id":`+c.latest+`}`).
			backfill().want("id", c.want)
	}
}

func TestAFieldThatLooksLikeAnothersSecondColumnStaysItselfOnceTheLayoutIsLost(t *testing.T) {
	for _, hasBackup := range []bool{true, false} {
		x := newNamedTable(t).fold(`{"id":1}`)
		var backup Layout
		if hasBackup {
			backup = x.layout
		}
		texts := slices.Repeat([]string{`{"id":"N"}`}, 10)
		x.fold(`{"id":2,"id_string":"other"}`).loseLayout(backup).register().fold(texts...).inferAgain(2).backfill().
			want("id", "string: 1 2"+strings.Repeat(" N", 10)).want("id_string", "string: null other"+strings.Repeat(" null", 10))
	}
}

func TestALookalikeFieldStaysItselfThoughNoShapeRendersItsName(t *testing.T) {
	for _, value := range []string{
		`{"zip" : 2, "zip_string" : "other"}`, "{\n\t\"zip\":\t2,\n\t\"zip_string\":\t\"other\"\n}", `{"zip":2,"zip\u005fstring":"other"}`,
	} {
		x := newNamedTable(t).fold(`{"zip":1}`)
		backup := x.layout
		x.fold(value).loseLayout(backup).register(jsonField("zip", `{"type":"string"}`)).fold(`{"zip":"N"}`).backfill().
			want("zip", "string: 1 2 N").want("zip_string", "string: null other null")
	}
}

func TestALookalikeFieldStaysItselfThoughItIsTooRareToBeSeen(t *testing.T) {
	newNamedTable(t).fold(`{"zip":1}`).fold(`{"zip_string":"other"}`).fold(`{"zip":2}`).loseLayout(Layout{}, 1).
		register(jsonField("zip", `{"type":"string"}`)).fold(`{"zip":"N"}`).backfill().
		want("zip", "string: 1 null 2 N").want("zip_string", "string: null other null null")
}
