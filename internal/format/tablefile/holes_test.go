package tablefile

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
)

// writeWithHoles is write, with a hole in the place of each event that has a cause.
func writeWithHoles(t failer, layout Layout, events []Event, causeOf func(*Event) hole.Cause, groupOffsets int) ([]byte, Info) {
	t.Helper()
	w, err := NewWriter(layout)
	check(t, err)
	w.file.maxPageGroups = testPageGroups
	for i, e := range events {
		if cause := causeOf(&e); cause != hole.None {
			check(t, w.AddHole(e.Partition, e.Offset, e.Offset+1, cause))
		} else {
			check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
		}
		if (i+1)%groupOffsets == 0 {
			w.endGroup()
		}
	}
	return finish(t, w)
}

func rowsLeft(events []Event, causeOf func(*Event) hole.Cause) []Event {
	return slices.DeleteFunc(slices.Clone(events), func(e Event) bool { return causeOf(&e) != hole.None })
}

// runsOf works out an Info's runs from the model.
func runsOf(events []Event, causeOf func(*Event) hole.Cause) (runs []Run) {
	for _, e := range events {
		run := Run{Partition: e.Partition, First: e.Offset, End: e.Offset + 1, MaxTimestamp: e.Timestamp}
		run.Bytes = int64(len(e.Key) + len(e.Value) + len(e.Headers.Wire))
		if cause := causeOf(&e); cause != hole.None {
			run = run.Emptied(cause)
		}
		runs = appendRun(runs, run)
	}
	return runs
}

// drawCauses makes holes in stretches of any length, so that whole runs, row
// groups and files are holes too.
func drawCauses(t *rapid.T) func(*Event) hole.Cause {
	causes := rapid.SliceOfN(rapid.SampledFrom([]hole.Cause{hole.None, hole.None, hole.LostObject, hole.Compacted}), 1, 12).Draw(t, "causes")
	stretch := record.Offset(rapid.SampledFrom([]int{1, 3, 20, 1000}).Draw(t, "stretch"))
	return func(e *Event) hole.Cause {
		return causes[(int(e.Offset/stretch)+int(e.Partition))%len(causes)]
	}
}

func wantFile(t failer, data []byte, info Info, events []Event, causeOf func(*Event) hole.Cause) {
	t.Helper()
	if want := runsOf(events, causeOf); !slices.Equal(info.Runs, want) {
		t.Fatalf("the runs are\n%v, want\n%v", info.Runs, want)
	}
	left := rowsLeft(events, causeOf)
	if len(left) == 0 {
		if len(data) != 0 || info.Size != 0 {
			t.Fatalf("only holes made a file of %d bytes", len(data))
		}
		return
	}
	wantEvents(t, data, nil, left)
	surveyed, err := Survey(data)
	check(t, err)
	if !slices.Equal(surveyed.Runs, info.Runs) || info.Rows != int64(len(left)) {
		t.Fatalf("the file has %v, and its Info %d rows in %v", surveyed.Runs, info.Rows, info.Runs)
	}
}

func TestHolesSurviveWritingMergingAndCopying(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		events, causeOf := drawEvents(t, nullableBytes), drawCauses(t)
		if len(events) == 0 {
			return
		}
		groupOffsets := rapid.IntRange(1, 50).Draw(t, "group")

		// Each input has the next stretch of every partition.
		inputs := make([][]Event, 3)
		firsts := map[int32]record.Offset{}
		for _, e := range events {
			if _, known := firsts[e.Partition]; !known {
				firsts[e.Partition] = e.Offset
			}
			i := (e.Offset - firsts[e.Partition]) / 20
			inputs[i] = append(inputs[i], e)
		}
		var files [][]byte
		var footers []*Footer
		for _, input := range inputs {
			if len(input) == 0 {
				continue
			}
			data, info := writeWithHoles(t, Layout{}, input, causeOf, groupOffsets)
			wantFile(t, data, info, input, causeOf)
			footer := FooterOfHoles(info.Runs)
			if info.Size > 0 {
				footer = must(Open(data))
			}
			files, footers = append(files, data), append(footers, footer)
		}

		m, err := planMerge(Layout{}, footers, rapid.SampledFrom([]int64{1, 2000, maxWindowMemory}).Draw(t, "window"))
		check(t, err)
		var out bytes.Buffer
		info, err := m.Run(&out, Options{}, func(r Read) ([]byte, error) { return r.Of(files[r.File]), nil })
		check(t, err)
		merged := out.Bytes()
		wantFile(t, merged, info, events, causeOf)
		if info.Size == 0 {
			return
		}

		more := drawCauses(t)
		w, footer := must(NewWriter(Layout{})), must(Open(merged))
		for i, g := range footer.Groups {
			check(t, w.Copy(footer, i, g.Of(merged), more))
		}
		copied, info := finish(t, w)
		wantFile(t, copied, info, events, func(e *Event) hole.Cause {
			if cause := causeOf(e); cause != hole.None {
				return cause
			}
			return more(e)
		})
	})
}

// goldenCause leaves holes at the start, in the middle and at the end of partition 0
// of goldenEvents.
func goldenCause(e *Event) hole.Cause {
	switch {
	case e.Offset < 103 || 135 <= e.Offset && e.Offset < 140:
		return hole.LostObject
	case e.Offset%7 == 0:
		return hole.Compacted
	}
	return hole.None
}

func TestTheGoldenFileWithHolesStillGivesItsEvents(t *testing.T) {
	events := goldenEvents("json")
	fresh, info := writeWithHoles(t, Layout{}, events, goldenCause, 50)
	stored := golden(t, "holes-v2.parquet", fresh)
	wantEvents(t, stored, nil, rowsLeft(events, goldenCause))
	if got := must(Survey(stored)).Runs; !reflect.DeepEqual(got, info.Runs) {
		t.Errorf("got %v, want %v", got, info.Runs)
	}
}

func TestAMissingRowWithoutACauseIsRefused(t *testing.T) {
	w := must(NewWriter(Layout{}))
	check(t, w.Add(0, 5, 1, &record.Record{}))
	if w.Add(0, 7, 1, &record.Record{}) == nil || w.AddHole(0, 6, 7, hole.None) == nil || w.AddHole(0, 7, 8, hole.Compacted) == nil {
		t.Error("the writer left a gap")
	}

	data, _ := writeWithHoles(t, Layout{}, goldenEvents("json"), goldenCause, 100)
	for name, forge := range map[string]func(*Run){
		"fewer holes": func(r *Run) { r.Holes, _ = r.Holes.Minus(hole.Count(hole.Compacted, 1)) },
		"more holes":  func(r *Run) { r.Holes = r.Holes.Plus(hole.Count(hole.Compacted, 1)) },
		"no holes":    func(r *Run) { r.End, r.Holes = r.First+record.Offset(r.Rows()), hole.Counts{} },
	} {
		footer := must(Open(data))
		forge(&footer.Groups[0].Runs[0])
		err := footer.Decode(0, footer.Groups[0].Of(data), nil, func(*Event) error { return nil })
		if !errors.Is(err, envelope.ErrCorrupt) {
			t.Errorf("a footer with %s: %v", name, err)
		}
	}
}

func TestScatteredHolesDoNotGrowTheFooter(t *testing.T) {
	events := make([]Event, 20_000)
	for i := range events {
		events[i].Offset = record.Offset(i)
	}
	_, dense := write(t, Layout{}, events, len(events))
	_, sparse := writeWithHoles(t, Layout{}, events, func(e *Event) hole.Cause {
		return []hole.Cause{hole.None, hole.Compacted}[e.Offset%2]
	}, len(events))
	if sparse.Footer.Length > dense.Footer.Length+10 {
		t.Errorf("10,000 holes take the footer from %d bytes to %d", dense.Footer.Length, sparse.Footer.Length)
	}
}
