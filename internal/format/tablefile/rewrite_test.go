package tablefile

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func rewrite(t failer, layout Layout, data []byte, options RewriteOptions) (_ []byte, _ Info, gained int64) {
	t.Helper()
	r, err := NewRewriter(layout, options)
	check(t, err)
	footer := must(Open(data))
	for i := range footer.Groups {
		var group []byte
		if r.Needs(&footer.Groups[i]) {
			group = footer.Groups[i].Of(data)
		}
		check(t, r.Add(footer, i, group))
	}
	data, info, err := r.Finish()
	check(t, err)
	return data, info, r.Gained()
}

func withExtra(l Layout) Layout {
	l.Extra = true
	l.Version++
	return l
}

func TestARewriteKeepsEveryEventAndCellAndLeavesNothingToGain(t *testing.T) {
	// The last drops fields, requires one, and changes a type.
	history := append(slices.Clone(versions), shred.Schema{
		ID: 4, Type: shred.JSON, Text: `{"properties":{"s":{"type":"integer"},"o":{"properties":{"q":{"type":"string"}}}},"required":["o"]}`,
	})
	rapid.Check(t, func(t *rapid.T) {
		from := rapid.IntRange(0, len(history)).Draw(t, "schemas before")
		old := layoutOf(t, history[:from]...)
		hidden := rapid.Bool().Draw(t, "written at level 1")
		if !hidden {
			old = withExtra(old)
		}
		next := withExtra(layoutOf(t, history[:rapid.IntRange(from, len(history)).Draw(t, "schemas after")]...))
		events := drawEvents(t, mixedValues)
		if len(events) == 0 {
			t.Skip()
		}
		data, before := write(t, old, events, rapid.IntRange(1, 100).Draw(t, "group rows"))

		data, after, gained := rewrite(t, next, data, RewriteOptions{Hidden: hidden})
		wantEvents(t, data, nil, events)
		_, err := Survey(data)
		check(t, err)
		if !slices.Equal(after.Runs, before.Runs) {
			t.Fatalf("runs %v became %v", before.Runs, after.Runs)
		}
		for _, s := range after.Stats {
			now, was := column.Filled(after.Stats, s.ID), column.Filled(before.Stats, s.ID)
			if s.ID >= column.FirstTypedID && now < was || gained == 0 && now != was {
				t.Fatalf("column %d had %d values and has %d; %d rows gained", s.ID, was, now, gained)
			}
		}
		if _, _, again := rewrite(t, next, data, RewriteOptions{}); again != 0 {
			t.Fatalf("%d rows gained from a second rewrite", again)
		}
	})
}

func TestWhatOldRowsGain(t *testing.T) {
	jsonSchema := func(properties string) shred.Schema {
		return shred.Schema{Type: shred.JSON, Text: `{"properties":{` + strings.NewReplacer("int", `{"type":"integer"}`, "num", `{"type":"number"}`, "str", `{"type":"string"}`).Replace(properties) + `}}`}
	}
	protobuf := func(fields string) shred.Schema {
		return shred.Schema{Type: shred.Protobuf, Text: `syntax = "proto3"; message M {` + fields + `}`}
	}
	framed := string(binary.BigEndian.AppendUint32([]byte{0}, 1))
	for name, c := range map[string]struct {
		schemas []shred.Schema
		known   int // schemas when the value was folded
		value   string
		want    string // the columns that have a value
	}{
		"a raw row":                     {[]shred.Schema{jsonSchema(`"a":int`)}, 0, `{"a":1}`, "a"},
		"an unknown field":              {[]shred.Schema{jsonSchema(`"a":int`), jsonSchema(`"a":int,"b":int`)}, 1, `{"a":1,"b":2}`, "a b"},
		"a field that is still unknown": {[]shred.Schema{jsonSchema(`"a":int`)}, 1, `{"a":1,"b":2}`, "_kafka_extra a"},
		"a framed value":                {[]shred.Schema{jsonSchema(`"a":int`), jsonSchema(`"a":int,"b":int`)}, 1, framed + `{"a":1,"b":2}`, "a b"},
		"beside a dropped field":        {[]shred.Schema{jsonSchema(`"a":int`), jsonSchema(`"b":int`)}, 1, `{"a":1,"b":2}`, "a b"},
		"beside a retyped field":        {[]shred.Schema{jsonSchema(`"a":int`), jsonSchema(`"a":num,"b":int`)}, 1, `{"a":1,"b":2}`, "a a_double b"},
		"a value of a type in between":  {[]shred.Schema{jsonSchema(`"a":{"type":"boolean"}`), jsonSchema(`"a":int`), jsonSchema(`"a":str,"b":int`)}, 2, `{"a":1,"b":2}`, "a_long a_string b"},
		"a value of the later type":     {[]shred.Schema{jsonSchema(`"a":int`), jsonSchema(`"a":num`)}, 1, `{"a":1.5}`, "a_double"},
		"a Protobuf field": {
			[]shred.Schema{protobuf(`int32 a = 1;`), protobuf(`int32 a = 1; int32 b = 2; int32 c = 3;`)}, 1, framed + "\x00\x08\x01\x10\x02", "a b",
		},
	} {
		for i := range c.schemas {
			c.schemas[i].ID = i + 1
		}
		for _, hidden := range []bool{true, false} {
			old, next := layoutOf(t, c.schemas[:c.known]...), withExtra(layoutOf(t, c.schemas...))
			next.Related = len(next.Plans) // or no row would borrow
			if !hidden {
				old = withExtra(old)
			}
			data, _ := write(t, old, eventsOf(c.value), 1)
			data, info, _ := rewrite(t, next, data, RewriteOptions{Hidden: hidden})
			wantEvents(t, data, nil, eventsOf(c.value))
			var got []string
			for _, col := range next.Columns() {
				if (col.ID == column.ValueID || col.ID >= column.ExtraID) && column.Filled(info.Stats, col.ID) > 0 {
					got = append(got, col.Name)
				}
			}
			if strings.Join(got, " ") != c.want {
				t.Errorf("%s (level 1: %t) is in %v, want %s", name, hidden, got, c.want)
			}
		}
	}
}

func TestAHiddenFieldIsRevealedThoughAnotherCellOfItsRowChanges(t *testing.T) {
	// The first release bound a string and then JSON text to one column.
	const mixed = `{"version":2,"typed":[{"id":%[1]d,"name":"a","kind":"string"}],"plain_json":%[2]d,"plans":[
		{"schema_id":1,"type":"JSON","root":{"kind":"struct","fields":[{"name":"a","column":%[1]d,"kind":"string"}]}},
		{"schema_id":2,"type":"JSON","root":{"kind":"struct","fields":[{"name":"a","column":%[1]d,"kind":"string","wire":15}]}}]}`
	var old, next Layout
	check(t, json.Unmarshal(fmt.Appendf(nil, mixed, column.FirstTypedID, 1), &old))
	check(t, json.Unmarshal(fmt.Appendf(nil, mixed, column.FirstTypedID, 2), &next))

	events := eventsOf(`{"a":"Oslo","b":2}`)
	data, _ := write(t, old, events, 1)
	data, _, _ = rewrite(t, withExtra(next), data, RewriteOptions{Hidden: true})
	wantEvents(t, data, nil, events)
	if row := readRows(t, data)[0]; row.extra != `{"b":2}` || len(row.cells) != 1 || row.cells[0].value != `"Oslo"` {
		t.Errorf("got %+v", row)
	}
}

func TestAnOldRowsUnknownFieldIsNotTakenForAnotherMessages(t *testing.T) {
	order := shred.Schema{ID: 1, Type: shred.Protobuf, Text: `syntax = "proto3"; message Order { int64 order = 1; }`}
	refund := shred.Schema{ID: 2, Type: shred.Protobuf, Text: `syntax = "proto3"; message Refund { int64 refund = 1; int64 amount = 2; }`}
	for _, extra := range []bool{false, true} {
		old := must(evolve.Evolve(Layout{Extra: extra}, []shred.Schema{order}))
		data, _ := write(t, old, eventsOf("\x00\x00\x00\x00\x01\x00\x08\x01\x10\x02"), 1)
		next := must(evolve.Evolve(withExtra(old), []shred.Schema{order, refund}))
		data, _, _ = rewrite(t, next, data, RewriteOptions{Hidden: !extra})
		if row := readRows(t, data)[0]; len(row.cells) != 1 || row.extra != `{"2":[2]}` {
			t.Errorf("got %+v", row)
		}
	}
}

func TestATrimKeepsTheRowsAndHolesFromEachStartOn(t *testing.T) {
	layout := withExtra(layoutOf(t, versions...))
	rapid.Check(t, func(t *rapid.T) {
		w, groupRows := must(NewWriter(layout)), rapid.IntRange(1, 50).Draw(t, "group rows")
		starts, holes := map[int32]record.Offset{}, map[int32]int64{}
		var kept []Event
		for i, e := range drawEvents(t, mixedValues) {
			if _, ok := starts[e.Partition]; !ok {
				starts[e.Partition] = e.Offset + record.Offset(rapid.IntRange(0, 70).Draw(t, "cut"))
			}
			keep := e.Offset >= starts[e.Partition]
			if rapid.IntRange(0, 4).Draw(t, "hole") == 0 {
				check(t, w.AddHole(e.Partition, e.Offset, e.Offset+1, hole.Compacted))
				if keep {
					holes[e.Partition]++
				}
				continue
			}
			check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
			if keep {
				kept = append(kept, e)
			}
			if i%groupRows == 0 {
				w.endGroup()
			}
		}
		data, _, err := w.Finish()
		check(t, err)
		if len(data) == 0 {
			t.Skip()
		}

		data, info, _ := rewrite(t, layout, data, RewriteOptions{Start: func(p int32) record.Offset { return starts[p] }})
		if len(kept) > 0 {
			wantEvents(t, data, nil, kept)
		} else if len(data) > 0 || info.Size > 0 {
			t.Fatalf("no rows take %d bytes", len(data))
		}
		for _, run := range info.Runs {
			if run.First != starts[run.Partition] || run.Holes != hole.Count(hole.Compacted, holes[run.Partition]) {
				t.Fatalf("got %+v, want it to begin at %d and have %d holes", run, starts[run.Partition], holes[run.Partition])
			}
			delete(holes, run.Partition)
		}
		if len(holes) > 0 {
			t.Fatalf("the holes %v are gone", holes)
		}
	})
}
