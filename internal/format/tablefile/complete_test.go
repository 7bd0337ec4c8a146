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
		newNamedTable(t).fold(c.older).fold(`{"tip":1}`).want("tip", "double: null 1").fold(c.newer).want(c.name, "away")
	}
}

func TestAKeyOfAFloodWaitsForItsOlderRow(t *testing.T) {
	for _, keys := range []int{100, 5000} { // a survey forgets most of the larger
		var flood []string
		for i := range keys {
			flood = append(flood, fmt.Sprintf(`{"at":{"x":1,"k%d":1}}`, i))
		}
		x := newNamedTable(t).fold(`{"at":{"x":1}}`).fold(flood...)
		x.fold(`{"at":{"k7":1}}`).want("at.k7", "away")
	}
}

// unframedTable has one row without a schema id, under the first of some versions, which is then no longer tried.
func unframedTable(t *testing.T, value string, versions ...string) *namedTable {
	schemas := avroInts(versions...)
	x := newNamedTable(t, schemas[0])
	x.layout.Unframed = []int{1}
	x.foldAsTheyAre(value).register(schemas[1:]...)
	x.layout.Unframed = []int{len(versions)}
	return x
}

func TestAnOldRowWithoutASchemaIDKeepsToItsVersion(t *testing.T) {
	unframedTable(t, "\x02", "a", "a b=9").backfill().want("b", "int: 9")
	unframedTable(t, "\x02\x04", "a b", "b a", "b a c=9").backfill().want("a", "int: 1").want("c", "int: 9")
}

func TestARowThatABackfillCannotReadGetsAnError(t *testing.T) {
	versions := avroInts("a", "a b=9")
	x := newNamedTable(t, versions[0]).fold("\x01\x02").register(versions[1])
	x.layout.Plans[0].SchemaID = 7
	x.backfill().want("a", "int: 1!").want("b", "int: null!")
}

func TestRowsThatAnEarlierEditionsBackfillPassedOverCatchUp(t *testing.T) {
	x := unframedTable(t, "\x02", "a", "a b=9")
	data, info, _ := rewrite(t, x.layout, x.files[0].data, RewriteOptions{KeepCells: true})
	x.files[0] = typedFile{data, info.Layout, info.Refilled}
	x.layout.Edition = 1
	x.want("b", "int: null")

	x.layout = x.layout.Reviewed(x.layout.Version + 1)
	x.layout.Version++
	x.want("a", "int: 1").want("b", "away").backfill().want("b", "int: 9")
}
