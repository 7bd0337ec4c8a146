package tablefile

import (
	"fmt"
	"testing"
)

func TestAMemberThatHadNoTypeWaitsForItsOlderRows(t *testing.T) {
	for _, c := range []struct{ name, older, newer string }{
		{"coupons", `{"id":1,"coupons":[]}`, `{"coupons":["A"]}`},
		{"at", `{"id":1,"at":{}}`, `{"at":{"x":1}}`},
		{"at", `{"id":1,"at":{"x":null}}`, `{"at":{"x":1}}`},
		{"at.tags", `{"at":{"x":1,"tags":[null]}}`, `{"at":{"tags":[1]}}`},
	} {
		newNamedTable(t).fold(c.older).fold(`{"tip":1}`).want("tip", "double: null 1").fold(c.newer).want(c.name, "unavailable")
	}
}

func TestAKeyOfAFloodWaitsForItsOlderRow(t *testing.T) {
	for _, keys := range []int{100, 5000} { // a survey forgets most of the larger
		var flood []string
		for i := range keys {
			flood = append(flood, fmt.Sprintf(`{"at":{"x":1,"k%d":1}}`, i))
		}
		x := newNamedTable(t).fold(`{"at":{"x":1}}`).fold(flood...)
		x.fold(`{"at":{"k7":1}}`).want("at.k7", "unavailable")
	}
}

func TestARowThatABackfillCannotReadGetsAnError(t *testing.T) {
	versions := avroInts("a", "a b=9")
	x := newNamedTable(t, versions[0]).fold("\x01\x02").register(versions[1])
	x.layout.Plans[0].SchemaID = 7
	x.backfill().want("a", "int: 1!").want("b", "int: null!")
}

func TestRowsThatAnEarlierEditionsBackfillPassedOverCatchUp(t *testing.T) {
	versions := avroInts("a", "a b=9")
	x := newNamedTable(t, versions[0]).fold("\x01\x02").register(versions[1])
	data, info, _ := rewrite(t, x.layout, x.files[0].data, RewriteOptions{KeepCells: true})
	x.files[0] = typedFile{data, info.Layout, info.Refilled}
	x.layout.Edition = 2
	x.want("b", "int: null").register().want("a", "int: 1").backfill().want("b", "int: 9")
}
