package holetest_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/lane/lanetest"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/internal/table/holetest"
	"github.com/tarnhq/tarn/internal/table/merge"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

const partitions = 3 // of one lane

// A scene is one topic with a real committer, beside a model of what it holds.
type scene struct {
	*tabletest.World
	t      *testing.T
	ctx    context.Context
	tasks  sync.WaitGroup
	topic  *topic.Topic
	maker  *holetest.Maker
	random *rand.Rand
	aging  atomic.Bool // retention applies

	valueBytes int
	logs       [partitions]log
}

// A log is the model of a partition. Its index is the offset.
type log []cell

type cell struct {
	timestamp int64
	cause     hole.Cause
}

// rows returns the offsets from from on that have an event.
func (l log) rows(from record.Offset) (offsets []record.Offset) {
	for offset := from; offset < l.end(); offset++ {
		if l[offset].cause == hole.None {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

func (l log) end() record.Offset { return record.Offset(len(l)) }

func (l log) holes() (holes hole.Counts) {
	for _, c := range l {
		holes = holes.Plus(hole.Count(c.cause, 1))
	}
	return holes
}

// inBubble empties the pools first: pooled codecs hold channels, which cannot pass
// from one bubble to another.
func inBubble(t *testing.T, test func(*testing.T)) {
	runtime.GC()
	runtime.GC()
	synctest.Test(t, test)
}

// play runs a test on a new scene. It must be called in a bubble.
func play(t *testing.T, seed uint64, test func(*scene)) {
	ctx, stop := context.WithCancel(t.Context())
	s := &scene{World: tabletest.New(t, time.Minute), t: t, ctx: ctx, random: rand.New(rand.NewPCG(seed, 0)), valueBytes: 20}
	defer s.tasks.Wait()
	defer stop()
	s.topic = s.Create("orders", partitions)
	var err error
	s.maker, err = holetest.Open(ctx, s.Cluster, s.Catalog, s.Store, s.topic.Name)
	s.Must(err)
	committer := commit.New(commit.Config{
		Catalog: s.Catalog, Store: s.Store, Bucket: tabletest.Bucket, Cluster: s.Cluster, Topics: s.Topics,
		Index: index.NewReader(s.Store, 1<<20), Grace: s.Grace, Logger: s.Logger, Now: time.Now,
		Owns: func(*topic.Topic) bool { return true },
		Past: func() time.Time {
			if s.aging.Load() {
				return time.Now()
			}
			return time.Time{}
		},
	})
	s.tasks.Go(func() { committer.Run(ctx) })
	test(s)
}

// reader returns a broker's read path that knows nothing yet.
func (s *scene) reader() *read.Reader {
	r := read.New(read.Config{Catalog: s.Catalog, Store: s.Store, Topics: s.Topics, Logger: s.Logger})
	s.tasks.Go(func() { r.Run(s.ctx) })
	return r
}

func (s *scene) value(partition int32, offset record.Offset) []byte {
	return fmt.Appendf(nil, "%d@%-*d", partition, s.valueBytes, offset)
}

// produce commits one entry, with so many events for each partition.
func (s *scene) produce(events [partitions]int) *lane.Entry {
	block := segment.Block{}
	offer := lane.Offer{Block: segment.Ref{Segment: segment.Folder + s.Cluster.NewName()}}
	for partition, n := range events {
		builder := record.NewBuilder(block.Data, 0)
		for range n {
			l := &s.logs[partition]
			r := record.Record{Timestamp: s.random.Int64N(1000), Value: s.value(int32(partition), l.end())}
			builder.Add(&r)
			*l = append(*l, cell{timestamp: r.Timestamp})
			offer.Batches = append(offer.Batches, lane.Batch{Producer: record.NoProducer, MaxTimestamp: r.Timestamp, Count: 1, Slot: lane.Slot(partition)})
		}
		block.Data = builder.Finish()
		block.Ends = append(block.Ends, len(block.Data))
	}
	data := segment.Append(nil, &block, segment.Plain)
	offer.Block.Length, offer.BlockBytes = int64(len(data)), len(block.Data)
	s.Must(s.Store.Put(s.ctx, offer.Block.Segment, data))

	entries, err := lanetest.Commit(s.ctx, s.Catalog, map[lane.ID]lane.Offer{0: offer})
	s.Must(err)
	return entries[0]
}

func (s *scene) skip(partition int32, n int) {
	s.Must(s.maker.Skip(s.ctx, partition, record.Offset(n), func(record.Offset) {}))
	s.logs[partition] = append(s.logs[partition], slices.Repeat(log{{cause: hole.LostCatalog}}, n)...)
}

// fold takes the tail into the table. It destroys the blocks for which lost holds.
func (s *scene) fold(lost func() bool) {
	s.Must(s.maker.LoseBlocks(s.ctx, func(e *lane.Entry) bool {
		if !lost() {
			return false
		}
		s.Must(s.Store.Delete(s.ctx, e.Block.Segment))
		for partition, l := range s.logs {
			for offset := e.Runs[partition].First; offset < e.Runs[partition].End; offset++ {
				l[offset].cause = hole.LostObject
			}
		}
		return true
	}))
	s.awaitCommit()
	// As the sweep would. Until then, brokers may go on serving from the blocks.
	for object, err := range s.Store.List(s.ctx, segment.Folder) {
		s.Must(err)
		s.Must(s.Store.Delete(s.ctx, object.Name))
	}
}

func never() bool  { return false }
func always() bool { return true }

func (s *scene) drop(cause hole.Cause, dropped func(partition int32, offset record.Offset) bool) {
	_, err := s.maker.Drop(s.ctx, func(e *tablefile.Event) hole.Cause {
		if !dropped(e.Partition, e.Offset) {
			return hole.None
		}
		s.logs[e.Partition][e.Offset].cause = cause
		return cause
	})
	s.Must(err)
	s.awaitCommit()
}

func (s *scene) await(what string, done func() bool) {
	s.t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Second) {
		if time.Since(began) > 10*time.Minute {
			s.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (s *scene) awaitCommit() {
	s.await("the commit", func() bool { return len(s.Table(s.topic).Proposals) == 0 })
}

func (s *scene) files() (files []*index.Node) {
	for n, err := range index.NewReader(s.Store, 1<<20).Files(s.ctx, s.Table(s.topic).Root) {
		s.Must(err)
		files = append(files, n)
	}
	return files
}

func (s *scene) merge() {
	s.runMerger("the merge", func() bool { return len(s.files()) <= 1 })
}

// runMerger runs a real merger, which also trims, until done.
func (s *scene) runMerger(what string, done func() bool) {
	ctx, stop := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	merger := merge.New(merge.Config{
		Catalog: s.Catalog, Store: s.Store, Cluster: s.Cluster, Topics: s.Topics, Index: index.NewReader(s.Store, 1<<20),
		Grace: time.Second, MemoryBytes: 1 << 30, Logger: s.Logger,
		Owns: func(index.Band) bool { return true }, Busy: never, Proposed: func(topic.ID) {},
		Borrow: func(context.Context, int64) (func(), error) { return func() {}, nil },
		Now:    func() time.Time { return time.Now().Add(2 * time.Hour) }, // so that nothing is worth waiting for
		Past:   time.Now,
	})
	running.Go(func() { merger.Run(ctx) })
	s.await(what, done)
}
