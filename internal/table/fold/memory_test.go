package fold

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// liveBytes counts what is in pools too, unless it has been there through a collection.
func liveBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The buffers that a batch leaves for the next are no more than it held at once.
func TestABatchOfLongTextsReservesWhatItsBuffersTake(t *testing.T) {
	// Its events are small, so it must fit without what a large block adds.
	if held, _ := foldTexts(t, 160, 100_000); held > 65<<20 {
		t.Errorf("it held %d MiB, and a batch of ordinary blocks reserves 65", held>>20)
	}
}

func TestLargeEventsKeepACompactorWithinItsMemory(t *testing.T) {
	if held, reserved := foldTexts(t, 1, 30<<20); held > reserved {
		t.Errorf("it held %d MiB, and reserved %d", held>>20, reserved>>20)
	}
}

func foldTexts(t *testing.T, events int64, textBytes int) (held, reserved int64) {
	b := record.NewBuilder(nil, 0)
	for i := range events {
		b.Add(&record.Record{Value: fmt.Appendf([]byte{0, 0, 0, 0, 1}, `{"text":"%d%s"}`, i, strings.Repeat("x", textBytes))})
	}
	block := segment.Block{Data: b.Finish()}
	block.Ends = []int{len(block.Data)}
	data, store := segment.Append(nil, &block, segment.MinLZPieces), objstore.NewMemory()
	if err := store.Put(t.Context(), "segment", data); err != nil {
		t.Fatal(err)
	}
	entry := &lane.Entry{Position: 1, Block: segment.Ref{Segment: "segment", Length: int64(len(data))}, BlockBytes: len(block.Data)}
	entry.Runs[0].End = record.Offset(events)
	layout, err := evolve.Evolve(shred.Layout{}, []shred.Schema{{ID: 1, Type: shred.JSON, Text: `{"type":"object","properties":{"text":{"type":"string"}}}`}})
	if err != nil {
		t.Fatal(err)
	}
	encoder := NewEncoder(EncoderConfig{Store: store, MemoryBytes: 1 << 30})
	batch := encoder.cut([]*Job{{Layout: layout, Sources: []Source{{Share: topic.Share{Count: 1}, Entries: []*lane.Entry{entry}}}}})[0]

	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // a pool keeps spares for each core
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	liveBytes()
	before := liveBytes()
	if f, err := encoder.file(t.Context(), batch); err != nil || f.Info.Counts.Typed != events {
		t.Fatalf("%+v, %v", f.Info.Counts, err)
	}
	defer runtime.KeepAlive(encoder)
	return liveBytes() - before, batch.memory()
}
