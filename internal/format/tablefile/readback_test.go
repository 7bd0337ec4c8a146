package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"reflect"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

var bothLevels = []level.Level{level.Oldest, level.Newest}

// payments has typed rows, and one whose typed columns only SQL reads.
func payments(t failer, first record.Offset) (Layout, []Event) {
	layout := layoutOf(t, shred.Schema{ID: 1, Type: shred.JSON, Text: `{"properties":{
		"amount":{"type":"number"},"to":{"type":"string"},"n":{"type":"integer"},"parts":{"items":{"type":"integer"}}}}`})
	var events []Event
	for i := range record.Offset(sumEveryRows) {
		e := Event{Offset: first + i, CommitMillis: 1.8e12}
		e.Timestamp, e.Key = 1.8e12+int64(i), fmt.Append(nil, "key", i%3)
		e.Value = fmt.Appendf(nil, `{"amount":800.00,"to":"shop %d","n":%d,"parts":[1,2]}`, i%2, i)
		if i == 5 {
			e.Value = []byte(`{"amount":7.5,"to":"nobody","n":"unfit"}`)
		}
		e.Headers.Add([]byte("h"), []byte("v"))
		events = append(events, e)
	}
	return layout, events
}

func filled(t failer, layout Layout, events []Event) *Writer {
	w := must(NewWriter(layout))
	for _, e := range events {
		check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
	}
	return w
}

// flips returns a function for each value of the vectors, that flips its lowest bit.
func flips(vectors []column.Vector) (all []func([]column.Vector) (what string)) {
	for leaf := range vectors {
		for i := range vectors[leaf].Values() {
			all = append(all, func(vectors []column.Vector) string {
				v := &vectors[leaf]
				if v.Leaf.HoldsBytes {
					v.Bytes[v.Offsets[i+1]-1] ^= 1
				} else {
					v.Numbers[i] ^= 1
				}
				return fmt.Sprintf("value %d of %s", i, v.Leaf.Name)
			})
		}
	}
	return all
}

// Most of these leave the events as they were: 800.00 renders the same whatever its
// last bit, and so does a time that is off by a microsecond.
func TestABitThatFlipsInAnyColumnFailsTheFile(t *testing.T) {
	layout, events := payments(t, 0)
	for _, at := range bothLevels {
		for _, flip := range flips(filled(t, layout, events).file.vectors) {
			w := filled(t, layout, events)
			w.file.options = optionsAt(at)
			what := flip(w.file.vectors)
			if data, _, err := w.Finish(); !errors.Is(err, ErrMismatch) || errors.Is(err, envelope.ErrCorrupt) || data != nil {
				t.Fatalf("level %d, %s: %v", at, what, err)
			}
		}
	}
}

func TestWrongStatisticsOrSumsFailTheFile(t *testing.T) {
	layout, events := payments(t, 0)
	for name, spoil := range map[string]func(*file){
		"the manifest's bounds": func(f *file) { f.stats[offsetLeaf].high-- },
		"the manifest's nulls":  func(f *file) { f.stats[keyLeaf].values-- },
		"Parquet's bounds":      func(f *file) { f.rowGroups[0].Columns[offsetLeaf].MetaData.Statistics.MaxValue[0]-- },
		"Parquet's offsets":     func(f *file) { f.rowGroups[0].Columns[keyLeaf].MetaData.TotalCompressedSize++ },
		"the sum of cells":      func(f *file) { f.cells++ },
	} {
		w := filled(t, layout, events)
		w.file.options.FirstForm = true // so that the row group ends here
		w.endGroup()
		spoil(w.file)
		if _, _, err := w.Finish(); !errors.Is(err, ErrMismatch) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWriterIsAsGoodAsNewAfterAMismatch(t *testing.T) {
	layout, events := payments(t, 0)
	want, wantInfo := finish(t, filled(t, layout, events))
	if crc32.Checksum(want, castagnoli) != wantInfo.Checksum {
		t.Error("Checksum is not that of the file")
	}
	w := filled(t, layout, events)
	w.file.vectors[keyLeaf].Bytes[0] ^= 1
	if _, _, err := w.Finish(); err == nil {
		t.Fatal("the flip passed")
	}
	for _, e := range events {
		check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
	}
	if got, info := finish(t, w); !bytes.Equal(got, want) || !reflect.DeepEqual(info, wantInfo) {
		t.Error("it wrote another file")
	}
}

// wrongShapes returns a Writer whose shredder calls a column by another name than
// its files do, so that every shape is wrong.
func wrongShapes(t failer, layout Layout) *Writer {
	w := must(NewWriter(layout))
	renamed := layout
	renamed.Typed = column.Clone(layout.Typed)
	renamed.Typed[0].Name = "other"
	w.file.schema = string(encodeSchema(renamed))
	return w
}

func TestAWrongShapeFailsAFileThatSkipsTheAudit(t *testing.T) {
	layout, events := payments(t, 0)
	w := wrongShapes(t, layout)
	w.SkipAudit()
	check(t, w.Add(0, 0, 0, &events[0].Record))
	if _, _, err := w.Finish(); !errors.Is(err, ErrMismatch) {
		t.Errorf("got %v", err)
	}
}

// Its own row renders well, but any that a merge put after it would not.
func TestAShapeThatLeavesAValueBehindFailsTheFile(t *testing.T) {
	layout, events := payments(t, 0)
	events[0].Value = []byte(`{"amount":1}`)
	w := filled(t, layout, events[:1])
	n := &w.file.vectors[w.file.tree.Node(layout.Typed[2].ID).Lo]
	n.Reset()
	n.AddNumber(0, 7)
	if _, _, err := w.Finish(); !errors.Is(err, ErrMismatch) {
		t.Errorf("got %v", err)
	}
}

// spoiled returns a file in which a flip came before the row group's CRC and
// escaped the reading back, with the sums that its true events have.
func spoiled(t failer, layout Layout, events []Event, flip func([]column.Vector) string) ([]byte, string) {
	w := filled(t, layout, events)
	what := flip(w.file.vectors)
	_, _ = w.file.finish() // it fails, but leaves the bytes
	return w.file.out, what
}

func TestStoredSumsExposeWhatEscapedTheWriter(t *testing.T) {
	layout, events := payments(t, 0)
	_, later := payments(t, sumEveryRows)
	next, _ := write(t, layout, later, 1000)
	for _, flip := range flips(filled(t, layout, events).file.vectors) {
		data, what := spoiled(t, layout, events, flip)
		if got, err := read(data, nil); err == nil && !slices.EqualFunc(got, events, sameForConsumers) {
			t.Fatalf("%s: a consumer gets other events", what)
		}
		if _, err := Survey(data); !errors.Is(err, envelope.ErrCorrupt) {
			t.Fatalf("%s: Survey says %v", what, err)
		}
		if _, _, err := merge(t, layout, [][]byte{data, next}, maxWindowMemory); !errors.Is(err, ErrMismatch) {
			t.Fatalf("%s: the merge says %v", what, err)
		}
	}
}

func sameForConsumers(a, b Event) bool {
	return a.Offset == b.Offset && reflect.DeepEqual(a.Record, b.Record)
}

func TestABitThatFlipsDuringAMergeFailsIt(t *testing.T) {
	layout, events := payments(t, 0)
	_, later := payments(t, sumEveryRows)
	// The second file's run lies between two of the first's, so that both are in one window.
	for i := range 2 {
		e := events[i]
		e.Partition = 1
		events = append(events, e)
	}
	for _, at := range bothLevels {
		first, _ := writeAt(t, at, layout, events, 1000)
		second, _ := writeAt(t, at, layout, later, 1000)
		files := [][]byte{first, second}
		for leaf := range must(column.NewTree(layout.Columns())).Leaves {
			m := must(PlanMerge(layout, []*Footer{must(Open(first)), must(Open(second))}))
			flipped := false
			_, err := m.Run(new(bytes.Buffer), optionsAt(at), func(r Read) ([]byte, error) {
				// When the second is fetched, the first waits in memory.
				if r.File == 1 {
					held := []column.Vector{m.windows[0].parts[0].chunks[leaf].Vector}
					for _, flip := range flips(held)[:min(held[0].Values(), 1)] {
						flip(held)
						flipped = true
					}
				}
				return r.Of(files[r.File]), nil
			})
			if flipped != errors.Is(err, ErrMismatch) {
				t.Errorf("level %d, column %d, flipped %t: %v", at, leaf, flipped, err)
			}
		}
	}
}

func TestSumsAreStoredFromTheirLevelOnAndMergesAddThemUp(t *testing.T) {
	layout, events := payments(t, 0)
	whole, _ := writeAt(t, level.Newest, layout, events, 1000)
	want := must(Open(whole))
	for _, levels := range [][3]level.Level{{1, 1, 2}, {1, 2, 2}, {2, 2, 2}} {
		first, info := writeAt(t, levels[0], layout, events[:20], 7)
		second, _ := writeAt(t, levels[1], layout, events[20:], 30)
		footer := info.Footer.Of(first)
		if _, version, _ := footerFormat.OpenVersion(footer[:len(footer)-lengthBytes]); int(version) != int(levels[0]) {
			t.Errorf("level %d writes version %d", levels[0], version)
		}

		var out bytes.Buffer
		m := must(PlanMerge(layout, []*Footer{must(Open(first)), must(Open(second))}))
		must(m.Run(&out, optionsAt(levels[2]), func(r Read) ([]byte, error) { return r.Of([][]byte{first, second}[r.File]), nil }))
		wantEvents(t, out.Bytes(), nil, events)
		got := must(Open(out.Bytes()))
		if got.sums == nil || got.sums.cells != want.sums.cells || got.Groups[0].Runs[0] != want.Groups[0].Runs[0] {
			t.Errorf("levels %v: got %+v, want %+v", levels, got, want)
		}
	}
}

func TestEveryFlipInAFileWithSumsIsFound(t *testing.T) {
	layout, events := payments(t, 0)
	data, _ := write(t, layout, events[:2], 1000)
	for at := range data {
		flipped := bytes.Clone(data)
		flipped[at] ^= 1 << (at % 8)
		if _, err := Survey(flipped); err == nil {
			t.Errorf("byte %d of %d", at, len(data))
		}
	}
}

func TestBatchesAreHeldAgainstTheirRun(t *testing.T) {
	layout, events := payments(t, 100)
	data, _ := write(t, layout, events, 1000)
	f := must(Open(data))
	build := func() []byte {
		builder := record.NewBuilder(nil, 0)
		for _, e := range events {
			builder.Add(&e.Record)
		}
		return builder.Finish()
	}
	check(t, f.CheckBatches(f.Groups[0].Runs[0], build()))
	events[3].Record, events[4].Record = events[4].Record, events[3].Record
	if err := f.CheckBatches(f.Groups[0].Runs[0], build()); !errors.Is(err, envelope.ErrCorrupt) {
		t.Errorf("with two events swapped: %v", err)
	}
}

// The hashes are part of the format: were one to change, this file would fail.
func TestTheGoldenFileWithSumsStillPassesThem(t *testing.T) {
	events := goldenEvents("json")
	fresh, _ := write(t, layoutOf(t, goldenSchemas(t)["json"]), events, 50)
	stored := golden(t, "sums-v2.parquet", fresh)
	wantEvents(t, stored, nil, events)
	if _, err := Survey(stored); err != nil || must(Open(stored)).sums == nil {
		t.Errorf("got %v, or no sums", err)
	}
}
