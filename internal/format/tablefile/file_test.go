package tablefile

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
)

func TestEventsComeBackExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		events := drawEvents(t, nullableBytes)
		data, info := write(t, Layout{}, events, rapid.IntRange(1, 200).Draw(t, "group rows"))
		wantEvents(t, data, nil, events)
		wantEvents(t, data, func(r Run) bool { return r.Partition%2 == 1 },
			slices.DeleteFunc(slices.Clone(events), func(e Event) bool { return e.Partition%2 == 0 }))

		if info.Size != int64(len(data)) || info.Rows != int64(len(events)) || info.Counts != (Counts{Raw: info.Rows}) {
			t.Fatalf("info %+v for %d events in %d bytes", info, len(events), len(data))
		}
		f, err := ParseFooter(info.Footer.Of(data))
		check(t, err)
		for _, e := range events {
			holds := func(r Run) bool {
				return r.Partition == e.Partition && r.First <= e.Offset && e.Offset < r.End && e.Timestamp <= r.MaxTimestamp
			}
			g, ok := f.Find(e.Partition, e.Offset)
			if !ok || !slices.ContainsFunc(f.Groups[g].Runs, holds) || !slices.ContainsFunc(info.Runs, holds) {
				t.Fatalf("no run holds %s", show(e))
			}
			if _, ok := f.Find(e.Partition+1, e.Offset); ok {
				t.Fatalf("found an event of absent partition %d", e.Partition+1)
			}
		}
	})
}

func plainEvents(n, valueBytes int) []Event {
	random := rand.NewChaCha8([32]byte{})
	events := make([]Event, n)
	for i := range events {
		events[i] = Event{Offset: record.Offset(i), Record: record.Record{Timestamp: int64(i), Value: make([]byte, valueBytes)}}
		random.Read(events[i].Value)
	}
	return events
}

// The rest of a file is for engines, and Survey checks it.
func TestEveryFlippedBitThatWeReadIsAnError(t *testing.T) {
	for _, level := range bothLevels {
		data, info := writeAt(t, level, Layout{}, plainEvents(40, 10), 20)
		weRead := []Range{info.Footer}
		for _, g := range must(Open(data)).Groups {
			weRead = append(weRead, g.Ranges()...)
		}
		for _, r := range weRead {
			for at := r.Offset; at < r.end(); at++ {
				data[at] ^= 1 << (at % 8)
				if _, err := read(data, nil); !errors.Is(err, envelope.ErrCorrupt) {
					t.Fatalf("level %d, byte %d flipped: %v", level, at, err)
				}
				data[at] ^= 1 << (at % 8)
			}
		}
	}
}

func TestWriterRefusesGapsAndDisorder(t *testing.T) {
	for _, next := range []Event{{Partition: 1, Offset: 12}, {Partition: 1, Offset: 10}, {Partition: 0, Offset: 11}} {
		w := must(NewWriter(Layout{}))
		check(t, w.Add(1, 10, 0, &record.Record{}))
		if w.Add(next.Partition, next.Offset, 0, &next.Record) == nil {
			t.Errorf("accepted %s after 1@10", show(next))
		}
	}
}

func TestReusedWriterWritesTheSameFile(t *testing.T) {
	events := plainEvents(100, 10)
	first, firstInfo := write(t, Layout{}, events, len(events))
	w := must(NewWriter(Layout{}))
	check(t, w.Add(9, 9, 9, &record.Record{Key: []byte("dropped")}))
	w.Reset()
	for range 2 {
		for _, e := range events {
			check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
		}
		if data, info := finish(t, w); !slices.Equal(data, first) || !reflect.DeepEqual(info, firstInfo) {
			t.Fatal("the file differs from a new writer's")
		}
	}
}

func TestRowGroupsAreBoundedAndSmallCutsIgnored(t *testing.T) {
	const valueBytes = 64 << 10
	w := must(NewWriter(Layout{}))
	for i, e := range plainEvents(260, valueBytes) {
		check(t, w.Add(e.Partition, e.Offset, 0, &e.Record))
		if i == 3 || i == 39 {
			w.Cut()
		}
	}
	data, _ := finish(t, w)
	var rows []int
	for _, g := range must(Open(data)).Groups {
		rows = append(rows, g.Rows())
	}
	if full := maxGroupBytes / valueBytes; !slices.Equal(rows, []int{40, full, full, 220 - 2*full}) {
		t.Errorf("row groups of %v rows", rows)
	}
}
