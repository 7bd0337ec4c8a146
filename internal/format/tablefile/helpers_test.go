package tablefile

import (
	"bytes"
	"fmt"
	"reflect"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
)

// failer is what *testing.T and *rapid.T share.
type failer interface {
	Helper()
	Fatalf(string, ...any)
}

func check(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// testPageGroups are in a row group, so that small files have several of both.
const testPageGroups = 3

// write ends a page group after every groupRows events.
func write(t failer, layout Layout, events []Event, groupRows int) ([]byte, Info) {
	t.Helper()
	return writeAt(t, level.Newest, layout, events, groupRows)
}

func writeAt(t failer, at level.Level, layout Layout, events []Event, groupRows int) ([]byte, Info) {
	t.Helper()
	w, err := NewWriter(layout)
	check(t, err)
	w.SetOptions(optionsAt(at))
	w.file.maxPageGroups = testPageGroups
	for i, e := range events {
		check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
		if (i+1)%groupRows == 0 {
			w.endGroup()
		}
	}
	return finish(t, w)
}

// optionsAt returns those with which a release of some level wrote.
func optionsAt(at level.Level) Options { return Options{FirstForm: at == level.Oldest} }

func finish(t failer, w *Writer) ([]byte, Info) {
	t.Helper()
	data, info, err := w.Finish()
	check(t, err)
	return data, info
}

func read(data []byte, want func(Run) bool) ([]Event, error) {
	f, err := Open(data)
	if err != nil {
		return nil, err
	}
	var events []Event
	for i, g := range f.Groups {
		err := f.Decode(i, g.Of(data), want, func(e *Event) error {
			c := *e
			c.Key, c.Value, c.Headers.Wire = bytes.Clone(e.Key), bytes.Clone(e.Value), append([]byte(nil), e.Headers.Wire...)
			events = append(events, c)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return events, nil
}

// wantEvents tells null from empty.
func wantEvents(t failer, data []byte, runs func(Run) bool, want []Event) {
	t.Helper()
	got, err := read(data, runs)
	check(t, err)
	if len(got) != len(want) {
		t.Fatalf("read %d events, want %d", len(got), len(want))
	}
	for i := range want {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Fatalf("event %d:\n got %s\nwant %s", i, show(got[i]), show(want[i]))
		}
	}
}

func show(e Event) string {
	return fmt.Sprintf("%d@%d commit %d time %d key %#v value %q (null: %t) headers %q",
		e.Partition, e.Offset, e.CommitMillis, e.Timestamp, e.Key, e.Value, e.Value == nil, e.Headers.Wire)
}

var nullableBytes = rapid.OneOf(
	rapid.SampledFrom([][]byte{nil, {}, []byte("a"), []byte("b"), {0xff}}),
	rapid.SliceOfN(rapid.Byte(), 0, 40),
)

// drawEvents returns events in file order.
func drawEvents(t *rapid.T, values *rapid.Generator[[]byte]) []Event {
	var events []Event
	timestamps := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{-1, 0, minTimestamp - 1, minTimestamp, maxTimestamp, maxTimestamp + 1}))
	for partition := range rapid.Int32Range(1, 5).Draw(t, "partitions") {
		first := rapid.Int64Range(0, 1<<60).Draw(t, "first")
		for i := range rapid.Int64Range(0, 60).Draw(t, "events") {
			e := Event{Partition: 3 * partition, Offset: record.Offset(first + i), CommitMillis: 1.8e12 + i/7}
			e.Timestamp, e.Key, e.Value = timestamps.Draw(t, "time"), nullableBytes.Draw(t, "key"), values.Draw(t, "value")
			for range rapid.IntRange(0, 3).Draw(t, "headers") {
				e.Headers.Add(nullableBytes.Draw(t, "header key"), nullableBytes.Draw(t, "header value"))
			}
			events = append(events, e)
		}
	}
	return events
}

func merge(t failer, layout Layout, files [][]byte, windowMemory int64) ([]byte, Info, error) {
	t.Helper()
	return mergeWith(t, Options{}, layout, files, windowMemory)
}

func mergeWith(t failer, options Options, layout Layout, files [][]byte, windowMemory int64) ([]byte, Info, error) {
	t.Helper()
	var footers []*Footer
	for _, data := range files {
		f, err := Open(data)
		check(t, err)
		footers = append(footers, f)
	}
	m, err := planMerge(layout, footers, windowMemory)
	if err != nil {
		return nil, Info{}, err
	}
	m.maxPageGroups = testPageGroups
	var out bytes.Buffer
	reads := m.Reads()
	info, err := m.Run(&out, options, func(r Read) ([]byte, error) {
		if r != reads[0] {
			t.Fatalf("fetched %v, but Reads promised %v", r, reads[0])
		}
		reads = reads[1:]
		return r.Of(files[r.File]), nil
	})
	return out.Bytes(), info, err
}
