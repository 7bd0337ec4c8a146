package tablefile

import (
	"errors"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

// deal splits events among n files, as folds at different times would.
func deal(t *rapid.T, events []Event, n int) [][]Event {
	files := make([][]Event, n)
	file := 0
	for i, e := range events {
		if i > 0 && e.Partition != events[i-1].Partition {
			file = 0
		}
		if rapid.IntRange(0, 9).Draw(t, "next file") == 9 {
			file = min(file+1, n-1)
		}
		files[file] = append(files[file], e)
	}
	return files
}

func TestMergedFileHoldsItsInputsInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		events := drawEvents(t, nullableBytes)
		var files [][]byte
		for _, some := range deal(t, events, 4) {
			data, _ := write(t, Layout{}, some, rapid.IntRange(1, 100).Draw(t, "group rows"))
			files = append(files, data)
		}
		files = rapid.Permutation(files).Draw(t, "order")
		data, info, err := merge(t, Layout{}, files, rapid.Int64Range(1, 50_000).Draw(t, "window"))
		check(t, err)
		wantEvents(t, data, nil, events)
		if _, want := write(t, Layout{}, events, len(events)+1); !reflect.DeepEqual(info, want) {
			t.Fatalf("info of the merge\n%+v\nof one fold\n%+v", info, want)
		}
	})
}

func TestMergeRefusesGapsAndRepeats(t *testing.T) {
	events := plainEvents(30, 4)
	head, _ := write(t, Layout{}, events[:10], 100)
	for _, from := range []int{9, 11} {
		tail, _ := write(t, Layout{}, events[from:], 100)
		if _, _, err := merge(t, Layout{}, [][]byte{head, tail}, maxWindowMemory); err == nil {
			t.Errorf("merged offsets 0 to 9 with those from %d", from)
		}
	}
}

func TestMergeNamesItsCorruptInput(t *testing.T) {
	events := plainEvents(30, 4)
	head, _ := write(t, Layout{}, events[:10], 100)
	tail, _ := write(t, Layout{}, events[10:], 100)
	tail[20]++
	_, _, err := merge(t, Layout{}, [][]byte{head, tail}, maxWindowMemory)
	if input, ok := errors.AsType[*InputError](err); !ok || input.File != 1 || !errors.Is(err, envelope.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}
