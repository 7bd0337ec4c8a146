package fold

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// stalledUploads is a store whose PUTs wait until they are given up, or until fail is closed.
type stalledUploads struct {
	objstore.Store
	fail         chan struct{}
	files, bytes atomic.Int64 // of all PUTs
}

var errUploadFailed = errors.New("the upload failed")

func (s *stalledUploads) Put(ctx context.Context, _ string, data []byte) error {
	s.files.Add(1)
	s.bytes.Add(int64(len(data)))
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-s.fail:
		return errUploadFailed
	}
}

// An uploadScene is a Folder whose bands all have the same events to fold. Each event has one
// text in eight fields, which compresses in a block but not across columns. So files are far larger than their blocks.
type uploadScene struct {
	t      *testing.T
	store  *stalledUploads
	folder *Folder
	job    Job
	bands  sync.WaitGroup
}

const repeatedFields = "abcdefgh"

func newUploadScene(t *testing.T, memoryBytes int64, eventBytes int) *uploadScene {
	const lanes = 16
	cat, store, log := catalog.NewMemory(), objstore.NewMemory(), slog.New(slog.DiscardHandler)
	member, err := cluster.Join(t.Context(), cat, store)
	if err != nil {
		t.Fatal(err)
	}
	topics, err := topic.Open(t.Context(), cat, member, log)
	if err != nil {
		t.Fatal(err)
	}

	s := &uploadScene{t: t, store: &stalledUploads{Store: store, fail: make(chan struct{})}}
	s.folder = New(Config{
		Catalog: cat, Store: s.store, Cluster: member, Topics: topics, Logger: log,
		MemoryBytes: memoryBytes, Proposed: func(topic.ID) {},
	})
	s.job = Job{Layout: s.layout()}
	for id := range lane.ID(lanes) {
		s.job.Sources = append(s.job.Sources, s.storeBlock(id, eventBytes/lanes))
	}
	return s
}

func (s *uploadScene) layout() shred.Layout {
	text := `{"type":"object","properties":` + inEveryField(`{"type":"string"}`) + `}`
	layout, err := evolve.Evolve(shred.Layout{}, []shred.Schema{{ID: 1, Type: shred.JSON, Text: text}})
	if err != nil {
		s.t.Fatal(err)
	}
	return layout
}

// inEveryField returns a JSON object.
func inEveryField(value string) string {
	var members []string
	for _, name := range repeatedFields {
		members = append(members, fmt.Sprintf(`"%c":%s`, name, value))
	}
	return "{" + strings.Join(members, ",") + "}"
}

// storeBlock gives a lane one entry, with about eventBytes.
func (s *uploadScene) storeBlock(id lane.ID, eventBytes int) Source {
	const schemaOne = "\x00\x00\x00\x00\x01" // in the registry's framing
	builder := record.NewBuilder(nil, 0)
	var events record.Offset
	for size := 0; size < eventBytes; events++ {
		noise := make([]byte, 2000)
		rand.Read(noise)
		value := schemaOne + inEveryField(fmt.Sprintf(`"%x"`, noise))
		builder.Add(&record.Record{Value: []byte(value)})
		size += len(value)
	}

	block := segment.Block{Lane: uint32(id), Data: builder.Finish()}
	block.Ends = []int{len(block.Data)}
	name, data := fmt.Sprint("segment-", id), segment.Append(nil, &block, segment.MinLZPieces)
	if err := s.store.Store.Put(s.t.Context(), name, data); err != nil {
		s.t.Fatal(err)
	}
	entry := &lane.Entry{Lane: id, Position: 1, Block: segment.Ref{Segment: name, Length: int64(len(data))}, BlockBytes: len(block.Data)}
	entry.Runs[0].End = events
	return Source{Share: topic.Share{Lane: id, Count: 1, FirstPartition: int32(id)}, Entries: []*lane.Entry{entry}}
}

// fold starts a round in some bands, and returns once each waits for the store or for memory.
func (s *uploadScene) fold(ctx context.Context, bands int, want error) {
	for range bands {
		b := s.folder.newBand(0, new(Progress))
		b.pacer.beginRound() // so that its batches are whole
		job := s.job
		s.bands.Go(func() {
			if _, err := b.fold(ctx, []*Job{&job}); !errors.Is(err, want) {
				s.t.Errorf("a round ended with %v, want %v", err, want)
			}
		})
	}
	synctest.Wait()
}

// awaitAllMemory waits for the rounds to end.
func (s *uploadScene) awaitAllMemory() {
	s.bands.Wait()
	if !s.folder.encoder.memory.TryAcquire(s.folder.MemoryBytes) {
		s.t.Error("some memory was never given back")
	}
}

func TestFilesThatWaitForTheStoreStayWithinMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryBytes = 128 << 20
		s := newUploadScene(t, memoryBytes, 12<<20)
		ctx, cancel := context.WithCancel(t.Context())
		s.fold(ctx, 48, context.Canceled)
		if held := s.store.bytes.Load(); held > memoryBytes {
			t.Errorf("%d files of %d MiB in all wait for the store, in %d MiB of memory", s.store.files.Load(), held>>20, memoryBytes>>20)
		}
		cancel()
		s.awaitAllMemory()
	})
}

// Each batch is one block, which alone needs more than all the memory.
func TestFailedUploadsOfBatchesBeyondTheMemoryGiveItAllBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryBytes = 64 << 10
		s := newUploadScene(t, memoryBytes, 1<<20)
		release, err := s.folder.Reserve(t.Context(), Lendable(memoryBytes))
		if err != nil {
			t.Fatal(err)
		}
		s.fold(t.Context(), 3, errUploadFailed)
		if files := s.store.files.Load(); files != 1 {
			t.Errorf("%d files wait for the store while a merge has all that it may borrow, want 1", files)
		}
		close(s.store.fail)
		s.bands.Wait()
		release()
		s.awaitAllMemory()
	})
}
