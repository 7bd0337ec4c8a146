package tablefile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Each version adds columns at another depth; the last also widens two.
var versions = []shred.Schema{
	{ID: 1, Type: shred.Avro, Text: `{"type":"record","name":"R","fields":[{"name":"n","type":"int"},{"name":"f","type":"float"},
		{"name":"e","type":{"type":"enum","name":"E","symbols":["A","B"]}}]}`},
	{ID: 2, Type: shred.JSON, Text: `{"properties":{"s":{"type":"string"},"l":{"items":{"properties":{"m":{"items":{"type":"integer"}}}}}}}`},
	{ID: 3, Type: shred.JSON, Text: `{"properties":{"n":{"type":"integer"},"f":{"type":"number"},"s":{"type":"string"},
		"l":{"items":{"properties":{"m":{"items":{"type":"integer"}},"k":{"items":{"type":"string"}}}}},"o":{"properties":{"p":{"type":"boolean"}}}}}`},
}

func layoutOf(t failer, schemas ...shred.Schema) (l Layout) {
	for _, s := range schemas {
		var err error
		l, err = evolve.Evolve(l, []shred.Schema{s})
		check(t, err)
	}
	return l
}

var mixedValues = rapid.OneOf(nullableBytes, rapid.Custom(func(t *rapid.T) []byte {
	n, f := rapid.Int32().Draw(t, "n"), rapid.Float32().Draw(t, "f")
	return append(le.AppendUint32(binary.AppendVarint([]byte{0, 0, 0, 0, 1}, int64(n)), math.Float32bits(f)), byte(n&2))
}), rapid.Custom(func(t *rapid.T) []byte {
	members := rapid.SliceOfN(rapid.SampledFrom([]string{
		`"n":#`, `"f":#.50`, `"s":"v#"`, `"s":#`, `"l":[]`, `"l":[{},{"m":[]},null]`, `"l":[{"m":[#,1,2]},{"m":[3],"k":["a","#"]}]`, `"o":{"p":true}`,
	}), 0, 3).Draw(t, "members")
	return []byte("{" + strings.ReplaceAll(strings.Join(members, ","), "#", fmt.Sprint(rapid.Int64().Draw(t, "n"))) + "}")
}))

func TestTypedRawAndUnfitRowsComeBackExactly(t *testing.T) {
	layout := layoutOf(t, versions...)
	rapid.Check(t, func(t *rapid.T) {
		events := drawEvents(t, mixedValues)
		data, _ := write(t, layout, events, rapid.IntRange(1, 200).Draw(t, "group rows"))
		wantEvents(t, data, nil, events)
		var odd []Event
		for _, e := range events {
			if e.Partition%2 == 1 {
				odd = append(odd, e)
			}
		}
		wantEvents(t, data, func(r Run) bool { return r.Partition%2 == 1 }, odd)
	})
}

func TestFilesOfOlderLayoutsMergeIntoTheNewest(t *testing.T) {
	var layouts []Layout
	for n := range len(versions) + 1 {
		layouts = append(layouts, layoutOf(t, versions[:n]...))
	}
	rapid.Check(t, func(t *rapid.T) {
		events := drawEvents(t, mixedValues)
		var files [][]byte
		var want Counts
		for i, some := range deal(t, events, len(layouts)) {
			data, info := write(t, layouts[i], some, rapid.IntRange(1, 100).Draw(t, "group rows"))
			files = append(files, data)
			want = Counts{Typed: want.Typed + info.Counts.Typed, Raw: want.Raw + info.Counts.Raw, Unfit: want.Unfit + info.Counts.Unfit}
		}
		data, info, err := merge(t, layouts[len(versions)], files, rapid.Int64Range(1, 100_000).Draw(t, "window"))
		check(t, err)
		if wantEvents(t, data, nil, events); info.Counts != want {
			t.Fatalf("counts %+v, want %+v", info.Counts, want)
		}
	})
}

func eventsOf(values ...string) (events []Event) {
	for i, value := range values {
		events = append(events, Event{Offset: record.Offset(i), Record: record.Record{Value: []byte(value)}})
	}
	return events
}

func TestMergeRefusesALayoutThatDidNotGrowFromTheFiles(t *testing.T) {
	data, _ := write(t, layoutOf(t, versions[1]), eventsOf(`{"s":"a"}`), 1)
	for _, layout := range []Layout{{}, layoutOf(t, versions...)} {
		if _, _, err := merge(t, layout, [][]byte{data}, maxWindowMemory); err == nil {
			t.Errorf("merged into layout %d", layout.Version)
		}
	}
}

func TestInfoCountsAndBoundsAllRowGroups(t *testing.T) {
	layout := layoutOf(t, versions...)
	_, info := write(t, layout, eventsOf(
		`{"n":5,"f":0,"s":"middle"}`, `{"n":-2,"s":"aaaaaaaaaaaaaaaé"}`, `{"n":1,"n":9,"f":2}`, `{"n":"x","s":"zzzzzzzzzzzzzzzzz"}`), 1)
	if info.Counts != (Counts{Typed: 2, Raw: 1, Unfit: 1}) || info.Layout != layout.Version || len(info.Splits) != 2 {
		t.Errorf("info %+v", info)
	}
	long := func(n int64) string { return string(le.AppendUint64(nil, uint64(n))) }
	want := map[string]string{
		"n": fmt.Sprint(4, 1, long(-2), long(9)),
		"f": fmt.Sprint(4, 2, long(math.MinInt64), long(int64(math.Float64bits(2)))),
		"s": fmt.Sprint(4, 1, "aaaaaaaaaaaaaaa", "zzzzzzzzzzzzzzz{"),
	}
	tree := must(column.NewTree(layout.Columns()))
	for _, s := range info.Stats {
		name := tree.Node(s.ID).Name
		if got := fmt.Sprint(s.Values, s.Nulls, string(s.Lower), string(s.Upper)); want[name] != "" && got != want[name] {
			t.Errorf("%s: got %q, want %q", name, got, want[name])
		}
		delete(want, name)
	}
	if len(want) > 0 {
		t.Errorf("no statistics for %q", want)
	}
}

func TestCutBoundsStillEnclose(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := []byte(rapid.StringOf(rapid.RuneFrom([]rune("a\x7fé\ud7ff\U0010ffff"))).Draw(t, "text"))
		lower, upper := cutLower(s), cutUpper(s)
		if bytes.Compare(lower, s) > 0 || upper != nil && bytes.Compare(upper, s) < 0 ||
			string(bytes.Runes(lower))+string(bytes.Runes(upper)) != string(lower)+string(upper) {
			t.Fatalf("%q is not between %q and %q, or they are not UTF-8", s, lower, upper)
		}
	})
}

func TestRowsThatSwellInColumnsEndTheirGroupEarly(t *testing.T) {
	layout := layoutOf(t, shred.Schema{ID: 1, Text: paddedList(`"null"`)})
	// Each takes two megabytes of levels.
	events := eventsOf(slices.Repeat([]string{paddedValue(1, 1<<20)}, 16)...)
	data, _ := write(t, layout, events, 100)
	wantEvents(t, data, nil, events)
	if groups := must(Open(data)).Groups; len(groups) != 2 {
		t.Errorf("%d page groups", len(groups))
	}
}
