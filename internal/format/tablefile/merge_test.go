package tablefile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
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

// Keys repeat in some inputs and not in others, so that a merged chunk is made of
// chunks with and without dictionaries, and may or may not get one itself.
func TestMergeJoinsChunksWithAndWithoutDictionaries(t *testing.T) {
	layout := layoutOf(t, versions...)
	rapid.Check(t, func(t *rapid.T) {
		const partitions, inputs = 3, 3
		random, rows := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.IntRange(1, 700).Draw(t, "rows")
		distinct := rapid.SliceOfN(rapid.SampledFrom([]int{1, 9, 400, 1 << 30}), inputs, inputs).Draw(t, "distinct")
		var all []Event
		var dealt [inputs][]Event
		for i := range partitions * inputs * rows {
			input := i / rows % inputs
			n := random.IntN(distinct[input])
			e := Event{Partition: int32(i / rows / inputs), Offset: record.Offset(i), CommitMillis: 1.8e12}
			e.Key, e.Value = fmt.Appendf(nil, "%0*x", n%40, n), fmt.Appendf(nil, `{"n":%d,"f":%d.5,"l":[{"k":["%x"]},null]}`, n, n, n)
			all, dealt[input] = append(all, e), append(dealt[input], e)
		}
		var files [][]byte
		for _, events := range dealt {
			data, _ := write(t, layout, events, rapid.IntRange(rows/2+1, partitions*rows).Draw(t, "group rows"))
			files = append(files, data)
		}
		data, info, err := merge(t, layout, files, rapid.SampledFrom([]int64{1, 100_000, maxWindowMemory}).Draw(t, "window"))
		check(t, err)
		wantEvents(t, data, nil, all)
		if _, want := write(t, layout, all, len(all)+1); !reflect.DeepEqual(info.Stats, want.Stats) {
			t.Fatalf("statistics of the merge\n%+v\nof one fold\n%+v", info.Stats, want.Stats)
		}
	})
}

// An event of six bytes has 200 kB in its column, so the events' own size says nothing.
func TestMergeEndsAPageGroupByItsDecodedSize(t *testing.T) {
	layout := layoutOf(t, shred.Schema{ID: 1, Type: shred.Avro, Text: `{"type":"record","name":"R","fields":[{"name":"e","type":
		{"type":"enum","name":"E","symbols":["` + strings.Repeat("A", 200_000) + `"]}}]}`})
	const inputs, rows = 8, 50
	var events []Event
	var files [][]byte
	for range inputs {
		for range rows {
			e := Event{Offset: record.Offset(len(events)), CommitMillis: 1.8e12}
			e.Value = []byte(framed + "\x00")
			events = append(events, e)
		}
		data, _ := write(t, layout, events[len(events)-rows:], rows)
		files = append(files, data)
	}
	data, _, err := merge(t, layout, files, maxWindowMemory)
	check(t, err)
	wantEvents(t, data, nil, events)
	for i, g := range must(Open(data)).Groups {
		if g.memory > 2*maxGroupEntries*valueBytes {
			t.Errorf("page group %d decodes to %d MiB", i, g.memory>>20)
		}
	}
}
