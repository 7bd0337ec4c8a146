package aging

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/node/compactor"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/internal/table/merge"
)

const (
	bucket     = "tarn"
	mergeEvery = 15 * time.Second
)

var schemaTypes = map[larkfield.Format]shred.Type{
	larkfield.JSON: shred.JSON, larkfield.FramedJSON: shred.JSON, larkfield.Avro: shred.Avro, larkfield.Protobuf: shred.Protobuf,
}

// A world is the metadata of a cluster, with a real Committer.
type world struct {
	t                *testing.T
	grace, foldEvery time.Duration

	catalog *catalog.Memory
	store   *objstore.Memory
	meter   meter // the Committer's
	member  *cluster.Cluster
	topics  *topic.Registry
	pages   *index.Reader

	chains   map[topic.ID][]*chain
	censuses map[topic.ID]*snapshot.Census
	ticked   time.Time
	only     atomic.Pointer[topic.Topic] // if set, no other table commits
}

func newWorld(t *testing.T, specs []larkfield.Topic, grace, foldEvery time.Duration) *world {
	w := &world{
		t: t, grace: grace, foldEvery: foldEvery, catalog: catalog.NewMemory(), store: objstore.NewMemory(), ticked: time.Now(),
		chains: map[topic.ID][]*chain{}, censuses: map[topic.ID]*snapshot.Census{},
	}
	store := meteredStore{w.store, &w.meter}
	w.pages = index.NewReader(store, 140<<20)
	var err error
	w.member, err = cluster.Join(t.Context(), meteredCatalog{w.catalog, &w.meter}, w.store)
	must(t, err)
	w.topics, err = topic.Open(t.Context(), w.catalog, w.member, slog.Default())
	must(t, err)
	schemas := schema.New(schema.Config{Catalog: w.catalog, Cluster: w.member, Topics: w.topics, Logger: slog.Default()})
	for _, spec := range specs {
		w.create(spec, schemas)
	}
	committer := commit.New(commit.Config{
		Catalog: meteredCatalog{w.catalog, &w.meter}, Store: store, Bucket: bucket, Cluster: w.member, Topics: w.topics, Index: w.pages, Grace: grace,
		Owns: func(tp *topic.Topic) bool { only := w.only.Load(); return only == nil || only.ID == tp.ID },
		Now:  time.Now, Past: time.Now, Logger: slog.Default(),
	})
	var wg sync.WaitGroup
	wg.Go(func() { committer.Run(t.Context()) })
	t.Cleanup(wg.Wait)
	return w
}

func (w *world) create(spec larkfield.Topic, schemas *schema.Registry) {
	ctx := w.t.Context()
	t, err := w.topics.Create(ctx, topic.Spec{Name: spec.Name, Partitions: int32(spec.Partitions)})
	must(w.t, err)
	if spec.Schema != "" {
		_, err = schemas.Register(ctx, spec.Name+"-value", schema.Draft{Type: schemaTypes[spec.Format], Text: spec.Schema})
		must(w.t, err)
	}
	must(w.t, schemas.Sync(ctx))
	layout, err := schemas.Evolve(t.Name, tablefile.Layout{}, nil)
	must(w.t, err)
	_, err = w.catalog.Commit(ctx, (&index.Table{ID: t.ID}).SetLayout(layout))
	must(w.t, err)
	w.chains[t.ID] = w.chainsOf(t, spec, layout)
	w.censuses[t.ID] = &snapshot.Census{Reader: snapshot.Reader{Store: w.store, Bucket: bucket}}
}

func (w *world) root(t *topic.Topic) *index.Root {
	roots, _, err := index.ReadRoots(w.t.Context(), w.catalog, catalog.Latest, t.ID)
	must(w.t, err)
	return roots[0]
}

// live folds and merges some tables at the real pace.
func (w *world) live(topics []*topic.Topic, d time.Duration) {
	for merged, end := time.Now(), time.Now().Add(d); time.Now().Before(end); {
		if time.Sleep(w.foldEvery); time.Since(merged) < min(mergeEvery, w.grace/2) {
			w.step(topics, w.fold)
		} else {
			merged = time.Now()
			w.step(topics, w.fold, w.merge)
		}
	}
}

// commits measures those that some tables make in a while.
func (w *world) commits(topics []*topic.Topic, d time.Duration) []figure {
	count := func() (n float64) {
		for _, t := range topics {
			n += float64(w.root(t).Commits)
		}
		return n
	}
	before, cpu := count(), cpuMs()
	w.meter.reset()
	w.live(topics, d)
	n := count() - before
	return append([]figure{{"commit: CPU ms, with proposing", (cpuMs() - cpu) / n}}, w.meter.figures("commit", n)...)
}

// A task returns what has come due in a chain.
type task func(context.Context, *chain, *index.Root) ([]index.Offer, error)

func (w *world) fold(_ context.Context, c *chain, _ *index.Root) ([]index.Offer, error) {
	return c.fold(), nil
}

func (w *world) skim(_ context.Context, c *chain, _ *index.Root) ([]index.Offer, error) {
	return c.skim(w.policy(c.topic)), nil
}

func (w *world) merge(ctx context.Context, c *chain, root *index.Root) (offers []index.Offer, _ error) {
	merges, _, err := w.policy(c.topic).Due(ctx, w.pages, root, c.band, &c.settled, time.Now())
	for _, files := range merges {
		offers = append(offers, c.merged(files))
	}
	return offers, err
}

func (w *world) policy(t *topic.Topic) merge.Policy {
	node := compactor.Config{MemoryBytes: *memoryMiB << 20}
	return merge.NewPolicy(node.MergeBytes(), w.grace, t.Config.Retention())
}

// step proposes what the tasks find in some tables.
func (w *world) step(topics []*topic.Topic, tasks ...task) {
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
		root := w.root(t)
		group.Go(func() error {
			var offers []index.Offer
			for _, c := range w.chains[t.ID] {
				for _, task := range tasks {
					due, err := task(ctx, c, root)
					if err != nil {
						return err
					}
					offers = append(offers, due...)
				}
			}
			return index.Propose(ctx, w.member, w.topics, offers)
		})
	}
	must(w.t, group.Wait())
}

// collect deletes what no root names, so that seven days fit in memory.
func (w *world) collect() {
	synctest.Wait() // for commits under way, which take no virtual time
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
