package tablefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func numbered(count int, format, separator string) string {
	parts := make([]string, count)
	for i := range parts {
		parts[i] = fmt.Sprintf(format, i+1)
	}
	return strings.Join(parts, separator)
}

func withID(id int, body string) string { return string([]byte{0, 0, 0, 0, byte(id)}) + body }

// avroList is one block of elements that take no bytes.
func avroList(elements int) string {
	return string(append(binary.AppendVarint(nil, int64(elements)), 0))
}

func avroRecord(name, fields string) string {
	return `{"type":"record","name":"` + name + `","fields":[` + fields + `]}`
}

func nullFields(count int) string { return numbered(count, `{"name":"f%d","type":"null"}`, ",") }

// paddedList is an Avro schema whose values can have enough bytes for a long list.
func paddedList(element string) string {
	return avroRecord("R", `{"name":"pad","type":"string"},{"name":"a","type":{"type":"array","items":`+element+`}}`)
}

func paddedValue(id, elements int) string {
	pad := strings.Repeat("x", elements/32)
	return withID(id, string(binary.AppendVarint(nil, int64(len(pad))))+pad+avroList(elements))
}

func TestTheWorkForAValueIsBoundedByItsBytes(t *testing.T) {
	listOf := func(element string) string {
		return avroRecord("R", `{"name":"a","type":{"type":"array","items":`+element+`}}`)
	}
	for name, c := range map[string]struct {
		language     shred.Type
		schema, body string
	}{
		"Avro nulls":        {shred.Avro, listOf(`"null"`), avroList(2_000_000)},
		"Avro wide records": {shred.Avro, listOf(avroRecord("E", nullFields(900))), avroList(2_300)},
		"Avro fields that have no column": {
			shred.Avro, listOf(avroRecord("E", nullFields(5_000))), avroList(8),
		},
		"Avro nulls in _kafka_extra": {
			shred.Avro,
			avroRecord("R", `{"name":"next","type":["null","R"]},{"name":"a","type":{"type":"array","items":"null"}}`),
			"\x02\x00" + avroList(200_000) + "\x00",
		},
		"JSON empty objects": {
			shred.JSON,
			`{"type":"object","properties":{"a":{"type":"array","items":{"type":"object","properties":{` + numbered(900, `"f%d":{"type":"string"}`, ",") + `}}}}}`,
			`{"a":[` + strings.Repeat("{},", 2_000) + `{}]}`,
		},
		"Protobuf empty messages": {
			shred.Protobuf,
			`syntax = "proto3"; message M { repeated E a = 1; } message E { ` + numbered(900, "int64 f%[1]d = %[1]d;", " ") + ` }`,
			"\x00" + strings.Repeat("\x0a\x00", 2_000),
		},
	} {
		t.Run(name, func(t *testing.T) {
			layout, err := evolve.Evolve(Layout{Extra: true}, []shred.Schema{{ID: 1, Type: c.language, Text: c.schema}})
			check(t, err)
			w := must(NewWriter(layout))
			events := eventsOf(withID(1, c.body))
			check(t, w.Add(0, 0, 0, &events[0].Record))
			// One element may overshoot.
			if work, most := w.Work(), int64(65*len(c.body)+16*len(w.file.vectors)+1000); work.Entries > most {
				t.Errorf("%d bytes gave %d entries", len(c.body), work.Entries)
			}
			data, info := finish(t, w)
			if info.OverBound != 1 || info.Counts.Unfit != 1 {
				t.Errorf("%d rows are over the bound, and the counts are %+v", info.OverBound, info.Counts)
			}
			wantEvents(t, data, nil, events)
		})
	}
}

func TestSparseListsThatPeopleSendStayTyped(t *testing.T) {
	layout := layoutOf(t, shred.Schema{
		ID: 1, Type: shred.Protobuf,
		Text: `syntax = "proto3"; message M { repeated E a = 1; } message E { ` + numbered(250, "int64 f%[1]d = %[1]d;", " ") + ` }`,
	})
	_, info := write(t, layout, eventsOf(withID(1, "\x00"+strings.Repeat("\x0a\x02\x08\x01", 1_000))), 1)
	if info.Counts.Typed != 1 {
		t.Errorf("the counts are %+v", info.Counts)
	}
}

func TestTinyEventsInAWideTableMakeFewRowGroups(t *testing.T) {
	layout := layoutOf(t, shred.Schema{ID: 1, Text: avroRecord("R", nullFields(1000))})
	events := eventsOf(slices.Repeat([]string{withID(1, "")}, 2*maxGroupEntries/1000)...)
	data, _ := write(t, layout, events, len(events))
	if groups := must(Open(data)).Groups; len(groups) != 1 {
		t.Errorf("%d page groups", len(groups))
	}
}

// A fold reserves four times maxGroupBytes for a page group: its columns, their encoding and their reading back.
func TestEmptyHeadersMakeNoLargerColumnsThanOtherEvents(t *testing.T) {
	var headers record.Headers
	for range record.MaxHeaders {
		headers.Add([]byte{}, []byte{})
	}
	events := eventsOf(slices.Repeat([]string{"x"}, 40)...)
	w := must(NewWriter(Layout{}))
	for i := range events {
		e := &events[i]
		e.Headers = headers
		check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
	}
	if held := w.Memory(); held > 2*maxGroupBytes {
		t.Errorf("the writer holds %d MiB", held>>20)
	}
	data, _ := finish(t, w)
	wantEvents(t, data, nil, events)
}

// longListThatGainsColumns returns a small file, and a layout in which it has a thousand million entries.
func longListThatGainsColumns(t *testing.T) ([]byte, Layout) {
	narrow := shred.Schema{ID: 1, Text: paddedList(avroRecord("E", nullFields(1)))}
	wide := shred.Schema{ID: 2, Text: paddedList(avroRecord("E", nullFields(990)))}
	data, _ := write(t, layoutOf(t, narrow), eventsOf(paddedValue(1, 1<<20)), 1)
	return data, layoutOf(t, narrow, wide)
}

func TestAMergeRefusesRowsThatNewColumnsWouldSwell(t *testing.T) {
	data, layout := longListThatGainsColumns(t)
	if _, _, err := merge(t, layout, [][]byte{data}, maxWindowMemory); !errors.Is(err, ErrTooWide) {
		t.Errorf("got %v", err)
	}
}

func TestARewriteRefusesRowsThatNewColumnsWouldSwell(t *testing.T) {
	data, layout := longListThatGainsColumns(t)
	footer := must(Open(data))
	err := must(NewRewriter(layout, RewriteOptions{})).Add(footer, 0, footer.Groups[0].Of(data))
	if !errors.Is(err, ErrTooWide) {
		t.Errorf("got %v", err)
	}
}

func TestARewriteCanBeStoppedWithinARowGroup(t *testing.T) {
	layout := layoutOf(t, shred.Schema{ID: 1, Text: paddedList(`"null"`)})
	data, _ := write(t, layout, eventsOf(slices.Repeat([]string{paddedValue(1, PauseWork)}, 3)...), 3)
	stop := errors.New("stop")
	r := must(NewRewriter(layout, RewriteOptions{Pause: func() error { return stop }}))
	footer := must(Open(data))
	if err := r.Add(footer, 0, footer.Groups[0].Of(data)); !errors.Is(err, stop) || r.writer.Rows() != 1 {
		t.Errorf("got %v after %d rows", err, r.writer.Rows())
	}
}
