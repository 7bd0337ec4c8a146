package fold

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// write stores a segment for each time, with one block for each of three lanes.
// Each block has one record in slot 0, and one in slot 1 if the time is even.
func write(t *testing.T, store objstore.Store, times ...int64) (entries [3][]*lane.Entry) {
	var ends [3][2]record.Offset
	for i, timeMs := range times {
		name, data := fmt.Sprint("segment-", i), []byte(nil)
		for id := range entries {
			e := &lane.Entry{Lane: lane.ID(id), Position: lane.Position(i + 1), TimeMs: timeMs, Block: segment.Ref{Segment: name, Offset: int64(len(data))}}
			block := segment.Block{Lane: uint32(id)}
			for slot := range ends[id] {
				e.Runs[slot].First = ends[id][slot]
				b := record.NewBuilder(block.Data, 0)
				if slot == 0 || timeMs%2 == 0 {
					b.Add(&record.Record{Value: []byte("event")})
					ends[id][slot]++
				}
				block.Data = b.Finish()
				block.Ends, e.Runs[slot].End = append(block.Ends, len(block.Data)), ends[id][slot]
			}
			data = segment.Append(data, &block, segment.MinLZ)
			e.Block.Length, e.BlockBytes = int64(len(data))-e.Block.Offset, len(block.Data)
			entries[id] = append(entries[id], e)
		}
		if err := store.Put(t.Context(), name, data); err != nil {
			t.Fatal(err)
		}
	}
	return entries
}

func jobOf(entries [3][]*lane.Entry, first lane.Slot, count int32) *Job {
	job := new(Job)
	for id := range entries {
		share := topic.Share{Lane: lane.ID(id), FirstSlot: first, FirstPartition: int32(id) * count, Count: count}
		job.Sources = append(job.Sources, Source{Share: share, Entries: entries[id]})
	}
	return job
}

func TestBatchesEndAtTheHourAndAtTheirSize(t *testing.T) {
	hour := time.Hour.Milliseconds()
	entries := write(t, objstore.NewMemory(), 0, 2, 4, hour-2, hour, hour+2)
	blockBytes := entries[0][0].BlockBytes
	for maxBytes, want := range map[int][]int{1 << 20: {12, 6}, 7 * blockBytes: {7, 5, 6}} {
		var got []int
		for _, b := range cut([]*Job{jobOf(entries, 0, 2)}, maxBytes) {
			got = append(got, len(b))
		}
		if !slices.Equal(got, want) {
			t.Errorf("at most %d bytes: got batches of %v blocks, want %v", maxBytes, got, want)
		}
	}
}

func TestLanesAndTablesShareOneGetForEachSegment(t *testing.T) {
	entries := write(t, objstore.NewMemory(), 0, 1, 2, 3)
	batches := cut([]*Job{jobOf(entries, 0, 1), jobOf(entries, 1, 1)}, 1<<20)
	if gets := planGets(batches[0]); len(batches) != 1 || len(gets) != 4 || len(gets[0].blocks) != 3 {
		t.Errorf("got %d batches, and %+v", len(batches), gets)
	}
}

// Slot 1 has nothing after the lost entry, so no run in the file would show the gap.
func TestLostEntryIsAnErrorEvenIfTheFileWouldLookDense(t *testing.T) {
	store := objstore.NewMemory()
	entries := write(t, store, 0, 2, 3)
	entries[1][2].Runs[0] = lane.Run{First: 1, End: 2}
	entries[1] = slices.Delete(entries[1], 1, 2)
	err := NewEncoder(EncoderConfig{Store: store, MemoryBytes: 1 << 30}).Fold(t.Context(), *jobOf(entries, 0, 2), func([]byte, tablefile.Info) error {
		t.Error("got a file")
		return nil
	})
	if !errors.Is(err, envelope.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}
