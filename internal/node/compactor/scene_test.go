package compactor

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/lane/lanetest"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A scene is a cluster in virtual time: real compactors on a catalog and a store
// in memory. The test plays the broker.
type scene struct {
	t       *testing.T
	random  *rand.Rand
	catalog *catalog.Memory
	store   *objstore.Memory
	member  *cluster.Cluster
	topics  *topic.Registry
	grace   time.Duration
	log     lockedBuffer

	lanes map[lane.ID]bool               // that have been written
	sent  map[topic.ID]map[int32][]int64 // each event's commit time
	audit audit

	valueOf func(*topic.Topic, int32, record.Offset) []byte
	// segmentNames returns those under which a segment is stored. Entries have the first.
	segmentNames func(base string) []string
	deleted      map[topic.ID]map[int32]record.Offset // the starts that DeleteRecords was asked for
}

func newScene(t *testing.T, seed uint64) *scene {
	s := &scene{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), catalog: catalog.NewMemory(), store: objstore.NewMemory(), grace: time.Hour,
		lanes: map[lane.ID]bool{}, sent: map[topic.ID]map[int32][]int64{},
		segmentNames: func(base string) []string { return []string{segment.Folder + base} },
		valueOf:      valueOf, deleted: map[topic.ID]map[int32]record.Offset{},
	}
	var err error
	s.member, err = cluster.Join(t.Context(), s.catalog, s.store)
	s.must(err)
	s.topics, err = topic.Open(t.Context(), s.catalog, s.member, slog.Default())
	s.must(err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("seed %d; the compactors said:\n%s", seed, s.log.String())
		}
	})
	return s
}

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scene) create(name string, partitions int32, config topic.Config) *topic.Topic {
	t, err := s.topics.Create(s.t.Context(), topic.Spec{Name: name, Partitions: partitions, Config: config})
	s.must(err)
	s.sent[t.ID] = map[int32][]int64{}
	return t
}

func valueOf(t *topic.Topic, partition int32, offset record.Offset) []byte {
	return fmt.Appendf(nil, `{"event":"%s/%d/%d"}`, t.Name, partition, offset)
}

// send commits one segment with events for a few partitions of each topic, and
// returns its name.
func (s *scene) send(topics ...*topic.Topic) string {
	ctx := s.t.Context()
	s.must(s.member.Sync(ctx))
	type slots = [lane.Slots][]*record.Record
	records := map[lane.ID]*slots{}
	for _, t := range topics {
		for range 3 {
			partition := s.random.Int32N(t.Partitions)
			id, slot := t.Place(partition)
			records[id] = cmp.Or(records[id], new(slots))
			value := s.valueOf(t, partition, record.Offset(len(s.sent[t.ID][partition])))
			records[id][slot] = append(records[id][slot], &record.Record{Value: value})
			s.sent[t.ID][partition] = append(s.sent[t.ID][partition], time.Now().UnixMilli())
		}
	}
	names := s.segmentNames(s.member.NewName())
	name, data := names[0], []byte(nil)
	offers := map[lane.ID]lane.Offer{}
	for _, id := range slices.Sorted(maps.Keys(records)) {
		block, offer := segment.Block{Lane: uint32(id)}, lane.Offer{Block: segment.Ref{Segment: name, Offset: int64(len(data))}}
		for slot, rs := range records[id] {
			b := record.NewBuilder(block.Data, 0)
			for _, r := range rs {
				b.Add(r)
				offer.Batches = append(offer.Batches, lane.Batch{Producer: record.NoProducer, Count: 1, Slot: lane.Slot(slot)})
			}
			block.Data = b.Finish()
			block.Ends = append(block.Ends, len(block.Data))
		}
		data = segment.Append(data, &block, segment.MinLZ)
		offer.Block.Length, offer.BlockBytes = int64(len(data))-offer.Block.Offset, len(block.Data)
		offers[id] = offer
		s.lanes[id] = true
	}
	for _, name := range names {
		s.must(s.store.Put(ctx, name, data))
	}
	_, err := lanetest.Commit(ctx, s.catalog, offers)
	s.must(err)
	return name
}

// flow sends four segments a second for a while, and audits the tables as it goes.
func (s *scene) flow(d time.Duration, topics ...*topic.Topic) {
	s.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		if len(topics) > 0 {
			s.send(topics...)
		}
		s.check()
	}
}

// lag returns the age of the oldest event that a table lacks.
func (s *scene) lag(t *topic.Topic) (lag time.Duration) {
	for partition, times := range s.sent[t.ID] {
		if end := s.audit[t.ID].ends[partition]; int(end) < len(times) {
			lag = max(lag, time.Since(time.UnixMilli(times[end])), 1)
		}
	}
	return lag
}

// caughtUp fails unless the tables have every event within a time.
func (s *scene) caughtUp(within time.Duration, topics ...*topic.Topic) {
	s.t.Helper()
	for deadline := time.Now().Add(within); ; time.Sleep(250 * time.Millisecond) {
		s.check()
		i := slices.IndexFunc(topics, func(t *topic.Topic) bool { return s.lag(t) > 0 })
		if i < 0 {
			return
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("%s is still %v behind", topics[i].Name, s.lag(topics[i]))
		}
	}
}

func (s *scene) table(t *topic.Topic) *index.Table {
	// A hook may ask while the compactors are being stopped, after the test's context has ended.
	table, err := index.ReadTable(context.WithoutCancel(s.t.Context()), s.catalog, t.ID)
	s.must(err)
	return table
}

// A node is one compactor, with connections of its own.
type node struct {
	catalog *catalog.Faulty
	store   *objstore.Faulty
	stop    func()
}

func (s *scene) start(name string, options ...func(*Config)) *node {
	n := &node{
		catalog: catalog.NewFaulty(s.catalog, s.random.Uint64(), catalog.Faults{Latency: 5 * time.Millisecond}),
		store:   objstore.NewFaulty(s.store, s.random.Uint64()),
	}
	n.store.SetFaults(objstore.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 200 * time.Millisecond})
	cfg := Config{
		Name: name, RawCatalog: n.catalog, Store: n.store, Bucket: "tarn", Grace: s.grace, MemoryBytes: 1 << 30, Now: time.Now, Past: time.Now,
		Logger: slog.New(slog.NewTextHandler(&s.log, &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", name),
	}
	for _, option := range options {
		option(&cfg)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		for New(cfg).Run(ctx) != nil { // as its supervisor would
			time.Sleep(time.Second)
		}
	})
	n.stop = sync.OnceFunc(func() { cancel(); wg.Wait(); n.catalog.Close(); n.store.Wait() })
	s.t.Cleanup(n.stop)
	return n
}

type lockedBuffer struct {
	mu sync.Mutex
	b  bytes.Buffer
}

func (l *lockedBuffer) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.b.Write(p)
}

func (l *lockedBuffer) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.b.String()
}

func (l *lockedBuffer) hasError(about string) bool {
	return slices.ContainsFunc(strings.Split(l.String(), "\n"), func(line string) bool {
		return strings.Contains(line, "level=ERROR") && strings.Contains(line, about)
	})
}
