package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
)

// mergeSpoiling merges two files, and calls spoil while the first one waits in memory, decoded.
func mergeSpoiling(t *testing.T, spoil func(*Merge, []chunk)) error {
	layout, events := payments(t, 0)
	_, later := payments(t, sumEveryRows)
	// A second partition puts the later file between two runs of the first, and so into its window.
	last := events[0]
	last.Partition = 1
	first, _ := write(t, layout, append(events, last), 1000)
	second, _ := write(t, layout, later, 1000)

	footers := []*Footer{must(Open(first)), must(Open(second))}
	if _, inherits := placedSumOf(footers, string(encodeSchema(layout))); !inherits {
		t.Fatal("the merge would render its rows")
	}
	m := must(PlanMerge(layout, footers))
	_, err := m.Run(new(bytes.Buffer), Options{}, func(r Read) ([]byte, error) {
		if r.File == 0 {
			return r.Of(first), nil
		}
		spoil(m, m.windows[0].parts[0].chunks)
		return r.Of(second), nil
	})
	return err
}

func swapNext[T comparable](list []T, i int) (changed bool) {
	if i+1 >= len(list) {
		return false
	}
	list[i], list[i+1] = list[i+1], list[i]
	return list[i] != list[i+1]
}

func swapValues(c *chunk, i int) (changed bool) {
	switch {
	case c.indexes != nil:
		return swapNext(c.indexes, i)
	case !c.Leaf.HoldsBytes:
		return swapNext(c.Numbers, i)
	case i+1 >= c.Values():
		return false
	}
	a, b := bytes.Clone(c.At(i)), bytes.Clone(c.At(i+1))
	copy(c.Bytes[c.Offsets[i]:], slices.Concat(b, a))
	c.Offsets[i+1] = c.Offsets[i] + uint32(len(b))
	return !bytes.Equal(a, b)
}

// The sum of cells sees none of these, since every value is still there.
func TestEntriesThatChangePlacesFailAMerge(t *testing.T) {
	layout, _ := payments(t, 0)
	for kind, swap := range map[string]func(*chunk, int) bool{
		"values": swapValues,
		"nulls":  func(c *chunk, i int) bool { return swapNext(c.Def, i) },
		"lists":  func(c *chunk, i int) bool { return swapNext(c.Rep, i+1) },
	} {
		swaps := 0
		for _, leaf := range must(column.NewTree(layout.Columns())).Leaves {
			for i := range 12 {
				changed := false
				err := mergeSpoiling(t, func(_ *Merge, chunks []chunk) { changed = swap(&chunks[leaf.Lo], i) })
				if changed != errors.Is(err, ErrMismatch) {
					t.Errorf("%s of %s at %d, changed %t: %v", kind, leaf.Name, i, changed, err)
				}
				if changed {
					swaps++
				}
			}
		}
		if swaps == 0 {
			t.Errorf("no %s changed places", kind)
		}
	}
}

func TestAWrongRunFailsAMerge(t *testing.T) {
	for name, spoil := range map[string]func(*Run){
		"sum":       func(r *Run) { r.Sum ^= 1 << 63 },
		"bytes":     func(r *Run) { r.Bytes++ },
		"timestamp": func(r *Run) { r.MaxTimestamp++ },
		"partition": func(r *Run) { r.Partition++ },
		"offsets":   func(r *Run) { r.First, r.End = r.First+1, r.End+1 },
	} {
		err := mergeSpoiling(t, func(m *Merge, _ []chunk) { spoil(&m.windows[0].pieces[2].Run) })
		if !errors.Is(err, ErrMismatch) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheSealFindsEveryFlipAndEveryCut(t *testing.T) {
	layout, events := payments(t, 0)
	data, written := write(t, layout, events, 32)
	info, sealed, err := CheckSeal(data)
	if err != nil || !sealed || fmt.Sprint(info.Runs) != fmt.Sprint(written.Runs) {
		t.Fatalf("a sound file gives %v, %t, %v", info.Runs, sealed, err)
	}
	for at := range data {
		flipped := bytes.Clone(data)
		flipped[at] ^= 1 << (at % 8)
		if _, _, err := CheckSeal(flipped); !errors.Is(err, envelope.ErrCorrupt) {
			t.Errorf("byte %d of %d: %v", at, len(data), err)
		}
		if _, _, err := CheckSeal(data[:at]); !errors.Is(err, envelope.ErrCorrupt) {
			t.Errorf("cut to %d of %d: %v", at, len(data), err)
		}
	}
}

// The placed sum is part of the format: were it to change, no stored file could be merged.
func TestTheGoldenFileWithASealStillPassesIt(t *testing.T) {
	events, layout := goldenEvents("json"), layoutOf(t, goldenSchemas(t)["json"])
	fresh, _ := write(t, layout, events, 50)
	stored := golden(t, "seal-v2.parquet", fresh)
	if _, sealed, err := CheckSeal(stored); err != nil || !sealed {
		t.Fatalf("got %t, %v", sealed, err)
	}
	must(Survey(stored))
	merged, _, err := merge(t, layout, [][]byte{stored}, maxWindowMemory)
	check(t, err)
	wantEvents(t, merged, nil, events)
}
