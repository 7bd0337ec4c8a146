package fold

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// stalledUploads counts the PUTs, none of which ever ends.
type stalledUploads struct {
	objstore.Store
	n, bytes *atomic.Int64
}

func (s stalledUploads) Put(ctx context.Context, _ string, data []byte) error {
	s.n.Add(1)
	s.bytes.Add(int64(len(data)))
	<-ctx.Done()
	return ctx.Err()
}

// A text that is repeated in several fields compresses in a block, and not across columns.
func TestFilesThatWaitForTheStoreStayWithinMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 128 << 20
		cat, store, log := catalog.NewMemory(), objstore.NewMemory(), slog.New(slog.DiscardHandler)
		member, _ := cluster.Join(t.Context(), cat, store)
		topics, _ := topic.Open(t.Context(), cat, member, log)
		var sources []Source
		for l := range 16 {
			b, n := record.NewBuilder(nil, 0), 0
			for size := 0; size < 12<<20/16; n++ {
				r := make([]byte, 2000)
				rand.Read(r)
				v := fmt.Appendf([]byte{0, 0, 0, 0, 1}, `{"a":"%x","b":"%[1]x","c":"%[1]x","d":"%[1]x","e":"%[1]x","f":"%[1]x","g":"%[1]x","h":"%[1]x"}`, r)
				size += len(v)
				b.Add(&record.Record{Value: v})
			}
			block := segment.Block{Lane: uint32(l), Data: b.Finish()}
			block.Ends = []int{len(block.Data)}
			data, seg := segment.Append(nil, &block, segment.MinLZPieces), fmt.Sprint("s", l)
			store.Put(t.Context(), seg, data)
			e := &lane.Entry{Lane: lane.ID(l), Position: 1, Block: segment.Ref{Segment: seg, Length: int64(len(data))}, BlockBytes: len(block.Data)}
			e.Runs[0].End = record.Offset(n)
			sources = append(sources, Source{Share: topic.Share{Lane: lane.ID(l), Count: 1, FirstPartition: int32(l)}, Entries: []*lane.Entry{e}})
		}
		var props []string
		for _, c := range "abcdefgh" {
			props = append(props, fmt.Sprintf(`"%c":{"type":"string"}`, c))
		}
		layout, _ := shred.Evolve(shred.Layout{}, []shred.Schema{{ID: 1, Type: shred.JSON, Text: `{"type":"object","properties":{` + strings.Join(props, ",") + `}}`}})
		stall := stalledUploads{store, new(atomic.Int64), new(atomic.Int64)}
		folder := New(Config{Catalog: cat, Store: stall, Cluster: member, Topics: topics, Logger: log, MemoryBytes: budget, Proposed: func(topic.ID) {}})
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		for range 48 {
			b := folder.newBand(0, nil, new(Progress))
			b.begun = true
			wg.Go(func() { b.fold(ctx, []*Job{{Layout: layout, Level: level.Newest, Sources: sources}}) })
		}
		synctest.Wait()
		if held := stall.bytes.Load(); held > budget {
			t.Errorf("%d files of %d MiB in all wait for the store, in %d MiB of memory", stall.n.Load(), held>>20, budget>>20)
		}
		cancel()
		wg.Wait()
		if !folder.encoder.memory.TryAcquire(budget) {
			t.Error("some memory was never given back")
		}
	})
}
