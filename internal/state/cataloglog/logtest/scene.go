// Package logtest sets the scene for tests of the catalog log, and of what checks a catalog against it.
package logtest

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A Scene is a catalog and a bucket, whose nodes only record.
type Scene struct {
	T       testing.TB
	Ctx     context.Context
	Catalog *catalog.Memory
	Store   *objstore.Memory
	Member  *cluster.Cluster
	Heads   map[lane.Band]lane.Position
	Newest  map[lane.Band]*lane.BandEntry

	mu     sync.Mutex
	rotten map[string]bool // keys whose values are damaged when a node reads them
}

func New(t testing.TB) *Scene {
	s := &Scene{T: t, Ctx: t.Context(), Catalog: catalog.NewMemory(), Store: objstore.NewMemory(), Heads: map[lane.Band]lane.Position{}, Newest: map[lane.Band]*lane.BandEntry{}, rotten: map[string]bool{}}
	s.Member = must(cluster.Join(s.Ctx, s.Catalog, s.Store))
	must(must(topic.Open(s.Ctx, s.Catalog, s.Member, quiet)).Create(s.Ctx, topic.Spec{Name: "t", Partitions: 3 * lane.BandLanes * lane.Slots}))
	return s
}

type rotting struct {
	catalog.Catalog
	s *Scene
}

func (r rotting) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	view, err := r.Catalog.Read(ctx, at, ranges...)
	r.s.mu.Lock()
	defer r.s.mu.Unlock()
	for _, items := range view.Ranges {
		for i, item := range items {
			if r.s.rotten[item.Key] && len(item.Value) > 0 {
				items[i].Value = slices.Clone(item.Value)
				items[i].Value[len(item.Value)/2] ^= 1
			}
		}
	}
	return view, err
}

func (s *Scene) Rot(key string, rotten bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rotten[key] = rotten
}

func Value(v any) []byte { return envelope.Format{Tag: "XX", Version: 9}.Seal(fmt.Append(nil, v)) }

func (s *Scene) Write(through *cluster.Cluster, ops ...catalog.Op) {
	must(through.Commit(s.Ctx, cluster.NoObjects, catalog.Txn{Then: ops}))
}

// Append adds an entry with one event to a band, and returns its key.
func (s *Scene) Append(through *cluster.Cluster, band lane.Band) string {
	return s.AppendBatches(through, band, []lane.Batch{{Producer: record.NoProducer, Count: 1}})
}

// AppendBatches commits the band's first entry together with an opener.
func (s *Scene) AppendBatches(through *cluster.Cluster, band lane.Band, batches []lane.Batch) string {
	var encoded [][]byte
	previous := s.Newest[band]
	if previous == nil {
		previous = band.Opener(nil, 0, 0)
		encoded = append(encoded, previous.Encode())
	}
	state := lane.NewState(band.FirstLane())
	state.Head = previous.Position
	state.Ends = previous.Ends(state.Lane)
	name := segment.Name(s.Member.NewName())
	entries, _ := state.Sequence([]lane.Offer{{Block: segment.Ref{Segment: name}, Batches: batches}}, nil, 0)
	claim := must(previous.Claim(0, name, 0, entries))
	must(through.Commit(s.Ctx, cluster.NoObjects, catalog.Txn{Parts: []catalog.Part{band.Append(s.Heads[band], append(encoded, claim.Encode()))}}))
	s.Newest[band] = claim
	s.Heads[band] = claim.Position
	return band.Key(claim.Position)
}

// Change writes a key, as a group's commit does, and returns its revision.
func (s *Scene) Change(through *cluster.Cluster) catalog.Revision {
	return must(through.Commit(s.Ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put(ChangedKey, Value(time.Now()))}})).Revision
}

const ChangedKey = "quotas/changed"

func (s *Scene) Names() (names []string) {
	for _, object := range s.Store.Objects("") {
		names = append(names, object.Name)
	}
	return names
}

// Tick moves the fence as the sweep does, with the horizon some way behind.
func (s *Scene) Tick(trail cluster.Generation) {
	fence := must(s.Member.Fence(s.Ctx))
	must(s.Member.Advance(s.Ctx, fence, max(fence.Generation, trail)-trail))
	must(0, s.Member.Sync(s.Ctx))
}

// Restart does to a catalog what the bundled one's members do as they start without a leader.
func (s *Scene) Restart(cat catalog.Catalog) {
	must(cat.Commit(s.Ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(cluster.IncarnationKey, []byte(rand.Text()))}}))
}

var RecordedPartition = groupstore.Partition{Topic: topic.ID{1}}

// SaveOffset commits for group "g" in the catalog alone.
func (s *Scene) SaveOffset(c *cluster.Cluster, at int64) *groupstore.Group {
	group := must(groupstore.Read(s.Ctx, c.Catalog(), "g"))
	must(0, group.Offsets.Set(RecordedPartition, groupstore.Offset{At: at}))
	must(group.Save(nil, 0, func(w groupstore.Write) (catalog.Revision, error) {
		result, err := c.Commit(s.Ctx, cluster.NoObjects, catalog.Txn{If: w.If, Then: w.Then})
		return result.Revision, err
	}))
	return group
}

// CommitOffset does for group "g" what its coordinator would.
func (s *Scene) CommitOffset(c *cluster.Cluster, at int64) {
	era := must(c.Era(s.Ctx))
	group := s.SaveOffset(c, at)
	notes := groupstore.NewRecordWriter(c, s.Store)
	go notes.Run(s.Ctx)
	<-notes.Add(group.OffsetRecord(era, map[groupstore.Partition]bool{RecordedPartition: true}))
}

// staleStore lists only the objects that it had at some moment. It answers all else truly.
type staleStore struct {
	objstore.Store
	had map[string]bool
}

func (s *Scene) ListingAsOfNow() staleStore {
	stale := staleStore{Store: s.Store, had: map[string]bool{}}
	for _, object := range s.Store.Objects("") {
		stale.had[object.Name] = true
	}
	return stale
}

func (s staleStore) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for object, err := range s.Store.List(ctx, prefix) {
			// A node does not start where it cannot see its own marks.
			isShown := s.had[object.Name] || strings.HasPrefix(object.Name, cluster.Folder)
			if isShown && !yield(object, err) {
				return
			}
		}
	}
}

// StoreNewestSegments keeps the bucket from passing for an old copy, as it does after Append until the next log object.
func (s *Scene) StoreNewestSegments() {
	for _, e := range s.Newest {
		must(0, s.Store.Put(s.Ctx, e.Object(), segment.AppendTrailer(nil, nil)))
	}
}

// Link returns a node's way to the catalog, through which Rot takes effect.
func (s *Scene) Link() catalog.Catalog { return rotting{s.Catalog, s} }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var quiet = slog.New(slog.DiscardHandler)
