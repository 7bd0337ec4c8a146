package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/record"
)

var light = Options{Light: true}

func fill(t failer, w *Writer, options Options, events []Event) {
	w.SetOptions(options)
	for _, e := range events {
		check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
	}
}

// keyed returns events whose keys are 16 of so many symbols, and take so many distinct values.
func keyed(first record.Offset, count, symbols, distinct int) (events []Event) {
	picks := rand.New(rand.NewPCG(uint64(first), 1))
	for i := range record.Offset(count) {
		e := Event{Offset: first + i}
		random := rand.New(rand.NewPCG(picks.Uint64N(uint64(distinct)), 2))
		for range 16 {
			e.Key = append(e.Key, byte(random.IntN(symbols)))
		}
		events = append(events, e)
	}
	return events
}

// A column's habits, which suited the files before, may suit the next one not at all.
func TestLightFilesKeepEveryEventAndMergeIntoTheSameBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := must(NewWriter(Layout{}))
		var lightFiles, usualFiles [][]byte
		next := record.Offset(0)
		for range rapid.IntRange(2, 5).Draw(t, "files") {
			count := rapid.SampledFrom([]int{1, 100, 1500}).Draw(t, "count")
			symbols := rapid.SampledFrom([]int{2, 16, 100, 256}).Draw(t, "symbols")
			events := keyed(next, count, symbols, rapid.SampledFrom([]int{3, 500, 1 << 40}).Draw(t, "distinct"))
			next += record.Offset(count)

			fill(t, w, light, events)
			data, _ := finish(t, w)
			wantEvents(t, data, nil, events)
			lightFiles = append(lightFiles, data)
			usual, _ := write(t, Layout{}, events, count)
			usualFiles = append(usualFiles, usual)
		}
		got, _, err := merge(t, Layout{}, lightFiles, maxWindowMemory)
		check(t, err)
		want, _, err := merge(t, Layout{}, usualFiles, maxWindowMemory)
		check(t, err)
		if !bytes.Equal(got, want) {
			t.Fatalf("the merged file has %d bytes, and not the %d that it has otherwise", len(got), len(want))
		}
	})
}

func TestALightFileCodesOnlyWhatShrinksWell(t *testing.T) {
	for symbols, wantLarger := range map[int]bool{16: false, 100: true} {
		var sizes []int64
		for _, options := range []Options{{}, light} {
			w := must(NewWriter(Layout{}))
			fill(t, w, options, keyed(0, 5000, symbols, 1<<40))
			_, info := finish(t, w)
			sizes = append(sizes, info.Stats[keyLeaf].Bytes)
		}
		if larger := sizes[1] > sizes[0]; larger != wantLarger {
			t.Errorf("keys of %d symbols take %d bytes, and %d in a light file", symbols, sizes[0], sizes[1])
		}
	}
}

func TestOnlyLightFilesTakeOverHabitsAndNotForEver(t *testing.T) {
	unique, repeating := keyed(0, 2000, 256, 1<<40), keyed(0, 2000, 256, 3)
	_, fresh := write(t, Layout{}, repeating, len(repeating))
	// filesToLearn returns how many files do without a dictionary, after one whose keys had no use for it.
	filesToLearn := func(options Options, spoil bool) (files int) {
		w := must(NewWriter(Layout{}))
		fill(t, w, light, unique)
		if spoil {
			w.file.vectors[keyLeaf].Bytes[0] ^= 1
		}
		if _, _, err := w.Finish(); (err != nil) != spoil {
			t.Fatal(err)
		}
		for ; files <= habitGroups; files++ {
			fill(t, w, options, repeating)
			if _, info := finish(t, w); info.Stats[keyLeaf].Bytes == fresh.Stats[keyLeaf].Bytes {
				break
			}
		}
		return files
	}
	got := fmt.Sprint(filesToLearn(light, false), filesToLearn(Options{}, false), filesToLearn(light, true))
	if want := fmt.Sprint(habitGroups-1, 0, 0); got != want {
		t.Errorf("light files, others, and light ones after a mismatch take %s files, want %s", got, want)
	}
}

func TestABitThatFlipsInAnyColumnFailsALightFile(t *testing.T) {
	layout, events := payments(t, 0)
	for _, flip := range flips(filled(t, layout, events).file.vectors) {
		w := must(NewWriter(layout))
		fill(t, w, light, events)
		finish(t, w) // for its habits
		fill(t, w, light, events)
		what := flip(w.file.vectors)
		if data, _, err := w.Finish(); !errors.Is(err, ErrMismatch) || data != nil {
			t.Fatalf("%s: %v", what, err)
		}
	}
}
