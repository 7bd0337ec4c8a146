package aging

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/lab/larkfield"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/internal/table/merge"
)

const grace = time.Hour

// A world is the metadata of Larkfield's cluster, with a real Committer.
type world struct {
	t       *testing.T
	catalog *catalog.Memory
	store   *objstore.Memory
	meter   *meter // the Committer's door to the store
	member  *cluster.Cluster
	topics  *topic.Registry
	pages   *index.Reader

	chains   map[topic.ID][]*chain
	censuses map[topic.ID]*snapshot.Census
	ticked   time.Time
	only     atomic.Pointer[topic.Topic] // if set, no other table commits
}

func newWorld(t *testing.T) *world {
	w := &world{
		t: t, catalog: catalog.NewMemory(), store: objstore.NewMemory(), ticked: time.Now(),
		chains: map[topic.ID][]*chain{}, censuses: map[topic.ID]*snapshot.Census{},
	}
	w.meter = &meter{Store: w.store}
	w.pages = index.NewReader(w.meter, 140<<20)
	var err error
	w.member, err = cluster.Join(t.Context(), w.catalog, w.store)
	must(t, err)
	w.topics, err = topic.Open(t.Context(), w.catalog, w.member, slog.Default())
	must(t, err)
	for _, spec := range larkfield.Topics(partitions) {
		tp, err := w.topics.Create(t.Context(), topic.Spec{Name: spec.Name, Partitions: int32(spec.Partitions)})
		must(t, err)
		_, err = w.catalog.Commit(t.Context(), (&index.Table{ID: tp.ID}).SetLayout(layout()))
		must(t, err)
		w.chains[tp.ID] = chainsOf(tp)
		w.censuses[tp.ID] = &snapshot.Census{Reader: snapshot.Reader{Store: w.store, Bucket: "tarn"}}
	}
	committer := commit.New(commit.Config{
		Catalog: w.catalog, Store: w.meter, Bucket: "tarn", Cluster: w.member, Topics: w.topics, Index: w.pages, Grace: grace,
		Owns: func(tp *topic.Topic) bool { only := w.only.Load(); return only == nil || only.ID == tp.ID },
		Now:  time.Now, Past: time.Now, Logger: slog.Default(),
	})
	var wg sync.WaitGroup
	wg.Go(func() { committer.Run(t.Context()) })
	t.Cleanup(wg.Wait)
	return w
}

func (w *world) root(t *topic.Topic) *index.Root {
	roots, _, err := index.ReadRoots(w.t.Context(), w.catalog, catalog.Latest, t.ID)
	must(w.t, err)
	return roots[0]
}

// step proposes what has come due for some tables: folded files of at most span
// each and, if it is asked to, the merges that the real policy wants.
func (w *world) step(topics []*topic.Topic, span time.Duration, merging bool) {
	ctx := w.t.Context()
	fence, err := w.member.Fence(ctx)
	for ; err == nil && w.ticked.Before(time.Now()); w.ticked = w.ticked.Add(cluster.Tick) {
		fence, err = w.member.Advance(ctx, fence, 0)
	}
	must(w.t, err)
	must(w.t, w.member.Sync(ctx))
	w.catalog.Compact()

	var group errgroup.Group
	for _, t := range topics {
		root, policy := w.root(t), merge.NewPolicy(merge.TargetBytes, grace, t.Config.Retention())
		group.Go(func() error {
			var offers []index.Offer
			for _, c := range w.chains[t.ID] {
				offers = append(offers, c.fold(span, w.member.NewName)...)
				if !merging {
					continue
				}
				merges, _, err := policy.Due(ctx, w.pages, root, c.band, &c.settled, time.Now())
				if err != nil {
					return err
				}
				for _, files := range merges {
					offers = append(offers, c.merged(files, w.member.NewName))
				}
			}
			return index.Propose(ctx, w.catalog, w.member, w.topics, offers)
		})
	}
	must(w.t, group.Wait())
}

// collect deletes what no root names, so that seven days fit in memory. Nothing
// is under way when it runs, since the store takes no virtual time.
func (w *world) collect() {
	ctx, reader := w.t.Context(), index.NewReader(w.store, 1<<20)
	var group errgroup.Group
	for _, t := range w.topics.Current().All() {
		root := w.root(t)
		group.Go(func() error {
			names, err := w.censuses[t.ID].Objects(ctx, root.Iceberg)
			if err != nil {
				return err
			}
			if err := reader.Objects(ctx, root, func(name string) { names = append(names, name) }); err != nil {
				return err
			}
			slices.Sort(names)
			var doomed []string
			for object := range w.store.List(ctx, snapshot.Folder(t.ID)) {
				if _, named := slices.BinarySearch(names, object.Name); !named {
					doomed = append(doomed, object.Name)
				}
			}
			return w.store.Delete(ctx, doomed...)
		})
	}
	must(w.t, group.Wait())
}

// A meter counts requests and their bytes.
type meter struct {
	objstore.Store
	puts, putBytes, gets, getBytes atomic.Int64
}

func (m *meter) Put(ctx context.Context, name string, data []byte) error {
	m.puts.Add(1)
	m.putBytes.Add(int64(len(data)))
	return m.Store.Put(ctx, name, data)
}

func (m *meter) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := m.Store.Get(ctx, name, r)
	m.gets.Add(1)
	m.getBytes.Add(int64(len(data)))
	return data, err
}
