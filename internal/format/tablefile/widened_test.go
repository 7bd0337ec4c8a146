package tablefile

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
)

// folds returns files that each have one page group, with some rows of every partition, and their events in merged order.
func folds(t *testing.T, valueBytes int) (files [][]byte, footers []*Footer, merged []Event) {
	const fileCount, partitions, runRows = 6, 8, 10
	byFile := make([][]Event, fileCount)
	for partition := range int32(partitions) {
		for offset := range record.Offset(fileCount * runRows) {
			e := Event{Partition: partition, Offset: offset}
			e.Value = bytes.Repeat([]byte{byte(partition), byte(offset)}, valueBytes/2)
			merged = append(merged, e)
			byFile[offset/runRows] = append(byFile[offset/runRows], e)
		}
	}
	for _, events := range byFile {
		data, _ := write(t, Layout{}, events, len(events))
		files = append(files, data)
		footers = append(footers, must(Open(data)))
	}
	return files, footers, merged
}

func TestAWidenedMergeReadsLessWithinTheMemoryThatItStates(t *testing.T) {
	files, footers, want := folds(t, 100)
	all := footers[0].DecodedBytes() * int64(len(files))
	narrow := must(planMerge(Layout{}, footers, all/4))

	for spare, wantReads := range map[int64]int{all / 2: 2 * len(files), 100 * all: len(files)} {
		wider, used := narrow.Widened(spare)
		if reads := len(wider.Reads()); reads != wantReads || used <= 0 || used > min(spare, all) {
			t.Errorf("with %d bytes to spare it uses %d, for %d reads of %d files", spare, used, reads, len(files))
		}
		for _, w := range wider.windows {
			if w.memory() > narrow.windowMemory+used {
				t.Errorf("a window takes %d bytes, where %d and %d are reserved", w.memory(), narrow.windowMemory, used)
			}
		}
		var out bytes.Buffer
		must(wider.Run(&out, Options{}, func(r Read) ([]byte, error) { return r.Of(files[r.File]), nil }))
		wantEvents(t, out.Bytes(), nil, want)
	}
}

func TestAMergeIsNotWidenedForLittleGainOrUnderNewColumns(t *testing.T) {
	_, footers, _ := folds(t, 100)
	all := footers[0].DecodedBytes() * int64(len(footers))
	for name, c := range map[string]struct {
		layout        Layout
		window, spare int64
	}{
		"nothing is spare": {Layout{}, all / 4, -all},
		"little is spare":  {Layout{}, all / 4, all / 100},
		"all fits":         {Layout{}, 2 * all, all},
		"a newer layout":   {Layout{Version: 1}, all / 4, all},
	} {
		m := must(planMerge(c.layout, footers, c.window))
		if wider, used := m.Widened(c.spare); wider != m || used != 0 {
			t.Errorf("%s: it takes %d bytes more", name, used)
		}
	}
}

func TestAMergeCanBeStoppedInsideAWindow(t *testing.T) {
	files, footers, _ := folds(t, 32<<10)
	m := must(PlanMerge(Layout{}, footers))
	if len(m.windows) != 1 {
		t.Fatalf("it has %d windows", len(m.windows))
	}
	stop := errors.New("stop")
	m.Pause = func() error { return stop }
	if _, err := m.Run(io.Discard, Options{}, func(r Read) ([]byte, error) { return r.Of(files[r.File]), nil }); !errors.Is(err, stop) {
		t.Errorf("got %v", err)
	}
}
