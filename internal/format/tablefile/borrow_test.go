package tablefile

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

func jsonVersion(members string) shred.Schema {
	return shred.Schema{Type: shred.JSON, Text: `{"type":"object","required":["id"],"properties":{"id":{"type":"integer"}` + members + `}}`}
}

// wantCellsWheneverFolded folds a value of the first version under each layout in turn, and backfills it after each later one.
func wantCellsWheneverFolded(t *testing.T, versions []shred.Schema, body, want string) {
	t.Helper()
	value := "\x00\x00\x00\x00\x01" + body
	layouts := []Layout{related(Layout{Extra: true}, versions[0])}
	for n := 2; n <= len(versions); n++ {
		layouts = append(layouts, related(layouts[n-2], versions[:n]...))
	}
	for i, layout := range layouts {
		data, info := write(t, layout, eventsOf(value), 1)
		for _, later := range layouts[i+1:] {
			data, info, _ = rewrite(t, later, data, RewriteOptions{Refill: info.Refilled < later.Refilled()})
		}
		if got := boundCellsOf(t, layouts[len(layouts)-1], data, value); got != want {
			t.Errorf("a row that was folded under version %d has %s; want %s", i+1, got, want)
		}
	}
}

func TestAFieldThatTheNamedVersionLacksIsInItsColumn(t *testing.T) {
	json := []shred.Schema{jsonVersion(""), jsonVersion(`,"tip":{"type":"integer"}`), jsonVersion(`,"tip":{"type":"number"}`), jsonVersion("")}
	wantCellsWheneverFolded(t, json[:2], `{"id":1,"tip":2}`, "id=1 tip=2")
	wantCellsWheneverFolded(t, json, `{"id":1,"tip":2}`, "id=1 tip=2 tip_double=2")

	id := "int32 id = 1;"
	renamed := []shred.Schema{protobufVersion(id), protobufVersion(id + "int32 tip = 2;"), protobufVersion(id + "int64 thanks = 2;"), protobufVersion(id)}
	wantCellsWheneverFolded(t, renamed[:2], "\x00\x08\x01\x10\x02", "id=1 tip=2")
	wantCellsWheneverFolded(t, renamed, "\x00\x08\x01\x10\x02", "id=1 tip=2 thanks=2")

	// A message is borrowed whole. It keeps the zero of a field that is dropped, and follows its renames.
	place := func(name, fields string) shred.Schema {
		return protobufVersion(id + "message P {" + fields + "} P " + name + " = 2;")
	}
	nested := []shred.Schema{protobufVersion(id), place("at", "int32 x = 1; int32 y = 2;"), place("at", "int32 z = 1;")}
	wantCellsWheneverFolded(t, nested, "\x00\x08\x01\x12\x02\x08\x07", "id=1 at.x=7 at.y=0 at.z=7")
	nested = []shred.Schema{protobufVersion(id), place("at", "int32 x = 1;"), place("to", "int32 x = 1;")}
	wantCellsWheneverFolded(t, nested, "\x00\x08\x01\x12\x02\x08\x07", "id=1 at.x=7 to.x=7")
}

func TestBorrowingKeepsTheFieldsOfAValuesOwnVersion(t *testing.T) {
	const id = "int32 id = 1;"
	for name, c := range map[string]struct {
		first, second shred.Schema
		body, extra   string
		cells         int
		unfit         int64
	}{
		"no message": {protobufVersion(id), protobufVersion(id + "message P { int32 x = 1; } P at = 2;"), "\x00\x12\x01\x08\x08\x01", `{"2":["\b"]}`, 1, 1},
		"no text":    {protobufVersion(id), protobufVersion(id + "string note = 2;"), "\x00\x12\x01\xff\x08\x01", `{"2":[{"base64":"/w=="}]}`, 1, 1},
		"no integer": {jsonVersion(""), jsonVersion(`,"tip":{"type":"integer"}`), `{"id":1,"tip":"a"}`, `{"tip":"a"}`, 1, 1},
		"no id":      {jsonVersion(""), jsonVersion(`,"tip":{"type":"integer"}`), `{"tip":2}`, "", 1, 1},
	} {
		value := "\x00\x00\x00\x00\x01" + c.body
		events := eventsOf(value, value)
		data, info := write(t, related(Layout{Extra: true}, c.first, c.second), events, len(events))
		wantEvents(t, data, nil, events)
		for _, row := range readRows(t, data) {
			if len(row.cells) != c.cells || row.extra != c.extra || info.Counts.Unfit != 2*c.unfit || info.BadShapes > 0 {
				t.Errorf("%s: got %+v, and %+v", name, row, info.Counts)
			}
		}
	}
}

func TestABorrowedFieldThatDoesNotFitKeepsNoOtherFromItsColumn(t *testing.T) {
	const id = "int32 id = 1;"
	layout := related(Layout{Extra: true}, protobufVersion(id), protobufVersion(id+"int32 tip = 2; string note = 3; message P { int32 x = 1; } P at = 70;"))
	const frame, badNote, badPlace = "\x00\x00\x00\x00\x01\x00\x08\x01", "\x1a\x01\xff", "\xb2\x04\x01\x08"
	events := eventsOf(frame+badPlace+"\x10\x07"+badNote, frame+"\x10\x07\x1a\x01a\xb2\x04\x02\x08\x01")
	data, info := write(t, layout, events, len(events))
	wantEvents(t, data, nil, events)
	rows := readRows(t, data)
	if len(rows[0].cells) != 2 || rows[0].extra != `{"70":["\b"],"3":[{"base64":"/w=="}]}` || info.Counts.Typed != 1 || !rows[0].unfit {
		t.Errorf("the row with two misfits is %+v, among %+v", rows[0], info.Counts)
	}
	if len(rows[1].cells) != 4 || rows[1].extra != "" {
		t.Errorf("the row after it is %+v", rows[1])
	}
}

func TestABorrowedNumberIsNotCutDown(t *testing.T) {
	const id, value = "int32 id = 1;", "\x00\x00\x00\x00\x01\x00\x08\x01\x10\x80\x80\x80\x80\x80\x01\x18\x05"
	first := related(Layout{Extra: true}, protobufVersion(id))
	for _, narrow := range []string{"int32", "uint32", "sint32", "bool", "enum E { A = 0; } E"} {
		second := related(first, protobufVersion(id), protobufVersion(id+narrow+" tip = 2; int32 n = 3;"))
		folded, _ := write(t, second, eventsOf(value), 1)
		old, _ := write(t, first, eventsOf(value), 1)
		backfilled, _, _ := rewrite(t, second, old, RewriteOptions{})
		for _, data := range [][]byte{folded, backfilled} {
			wantEvents(t, data, nil, eventsOf(value))
			if row := readRows(t, data)[0]; len(row.cells) != 2 || row.extra != `{"2":[34359738368]}` || !row.unfit {
				t.Errorf("%s: got %+v", narrow, row)
			}
		}
	}
}
