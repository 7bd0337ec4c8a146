package tablefile

import (
	"errors"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/knownbug"
)

// namedColumn returns the id of the column that engines know by a name, or 0.
func (x *namedTable) namedColumn(name string) int {
	shown, _ := x.layout.Shown(x.layout.Naming(progressOf(x.layout, x.files, x.outgrown)))
	for _, c := range shown {
		if c.Name == name {
			return c.ID
		}
	}
	return 0
}

func TestAStrayValueIsNotNullInTheColumnOfItsName(t *testing.T) {
	x := newNamedTable(t).fold(`{"id":17}`).fold(`{"id":"A-18"}`).backfill()
	var verdict error
	if id := x.namedColumn("id"); id != 0 {
		if got := spellColumn(readRows(t, x.files[1].data)[0], id); strings.HasPrefix(got, "null") {
			verdict = errors.New("the id A-18 is null")
		}
	}
	knownbug.Shows(t, verdict)
}

func TestAFieldsNameReturnsWhateverTypesItHasHad(t *testing.T) {
	for name, c := range map[string]struct{ first, older, second, newer string }{
		"bytes beside numbers": {`"int"`, "\x0e", `"bytes"`, "\x02\xff"},
		"two units":            {`{"type":"int","logicalType":"time-millis"}`, "\x0e", `{"type":"long","logicalType":"time-micros"}`, "\x0e"},
	} {
		t.Run(name, func(t *testing.T) {
			x := newNamedTable(t, avroField("n", c.first)).fold("\x01" + c.older).register(avroField("n", c.second)).fold("\x02" + c.newer)
			var verdict error
			if x.backfill().namedColumn("n") == 0 {
				verdict = errors.New("no column has the name after the backfill")
			}
			knownbug.Shows(t, verdict)
		})
	}
}

func TestALargeIntegerKeepsItsValueWhenItsFieldBecomesANumber(t *testing.T) {
	x := newNamedTable(t, jsonField("id", `{"type":"integer"}`)).fold(`{"id":1152921504606846977}`, `{"id":1152921504606846978}`).
		register(jsonField("id", `{"type":"number"}`)).fold(`{"id":1.5}`).backfill()
	id, rows := x.namedColumn("id"), readRows(t, x.files[0].data)
	if id == 0 {
		t.Fatal("no column has the name after the backfill")
	}
	var verdict error
	if first := spellColumn(rows[0], id); first == spellColumn(rows[1], id) {
		verdict = errors.New("two ids are both " + first)
	}
	knownbug.Shows(t, verdict)
}
