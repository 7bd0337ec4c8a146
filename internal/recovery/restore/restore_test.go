package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A world has two topics in one lane, each with one event in its table.
type world struct {
	*tabletest.World
	t        *testing.T
	ctx      context.Context
	a, b     *topic.Topic
	recorder *cataloglog.Recorder
}

var quiet = slog.New(slog.DiscardHandler)

func (w *world) newRecorder() *cataloglog.Recorder {
	return cataloglog.NewRecorder(cataloglog.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Logger: quiet})
}

func newWorld(t *testing.T) *world {
	w := &world{World: tabletest.New(t, 0), t: t, ctx: t.Context()}
	w.recorder = w.newRecorder()
	w.a, w.b = w.Create("a", 2), w.Create("b", 2)
	w.Produce(w.a, w.b)
	w.fold(w.a, w.b)
	w.Must(w.recorder.Record(w.ctx))
	return w
}

func (w *world) fold(topics ...*topic.Topic) {
	for _, t := range topics {
		w.Propose(t)
		w.Commit(t)
	}
}

func (w *world) backUp() {
	_, _, err := cataloglog.Save(w.ctx, w.Cluster, w.Store)
	w.Must(err)
}

func (w *world) config(cat catalog.Catalog) Config {
	return Config{Catalog: cat, Store: w.Store, Bucket: tabletest.Bucket, Logger: w.Logger, UnknownTopics: Revive, noNodeRuns: true}
}

func token(account string) string {
	return regexp.MustCompile(`--accept (\w+)`).FindStringSubmatch(account)[1]
}

// restore moves the world to a new catalog, and returns the account.
func (w *world) restore() string {
	cat := catalog.NewMemory()
	account := must(Run(w.ctx, w.config(cat)))
	w.adopt(cat, account)
	return account
}

func (w *world) adopt(cat *catalog.Memory, account string) {
	w.t.Helper()
	if strings.Contains(account, "DAMAGE") {
		w.t.Fatal(account)
	}
	w.Must(Accept(w.ctx, cat, w.Store, token(account)))
	w.MoveTo(cat)
}

// wantEvents adds an event to each partition, and checks that the table then
// has one more than n in each.
func (w *world) wantEvents(t *topic.Topic, n int) {
	w.t.Helper()
	w.Produce(t)
	w.fold(t)
	w.Must(w.Query(must(snapshot.Reader{Store: w.Store}.MetadataJSON(w.ctx, w.Table(t).Root.Iceberg)), t, n+1))
}

func TestTheSweepLeavesARootBeforeItDeletes(t *testing.T) {
	w := newWorld(t)
	sweeper := gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Record: w.recorder.Record, RecordHorizon: w.recorder.RecordHorizon, Logger: w.Logger})
	for n, pass := range []func(context.Context) error{sweeper.SweepLog, sweeper.SweepTables} {
		w.wantEvents(w.a, n+1)
		w.Pass(3)
		w.Must(pass(w.ctx))
		if _, tables, _ := must(cataloglog.Find(w.ctx, w.Store, w.Cluster.Identity().ID)).Root.Tables(); tables[w.a.ID].Root.Revision != w.Table(w.a).Root.Revision {
			t.Errorf("pass %d acted on a commit that no root has", n)
		}
	}
}

func TestARestoreThatDiesAtAnyStepCanBeRunAgain(t *testing.T) {
	for _, landed := range []bool{false, true} {
		for fatal, done := 1, false; !done; fatal++ {
			w, cat, steps := newWorld(t), catalog.NewMemory(), make(chan struct{}, fatal)
			w.Produce(w.a)
			w.backUp()
			step := func(do func() error) error {
				select {
				case steps <- struct{}{}:
					if len(steps) < fatal {
						return do()
					} else if landed {
						_ = do()
					}
				default:
				}
				return errors.New("killed")
			}
			store := objstore.NewFaulty(w.Store, 1)
			store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error { return step(do) })
			account, err := Run(w.ctx, Config{Catalog: stepped{cat, step}, Store: store, Logger: w.Logger, noNodeRuns: true})
			done = err == nil
			if c, err := cluster.Join(w.ctx, cat, w.Store); err == nil && !c.ReadOnly() {
				t.Fatalf("after step %d, a node can write", fatal)
			}
			if !done {
				account = must(Run(w.ctx, w.config(cat)))
			}
			w.adopt(cat, account)
			w.wantEvents(w.a, 2)
		}
	}
}

// stepped runs each commit through step.
type stepped struct {
	catalog.Catalog
	step func(do func() error) error
}

func (s stepped) Commit(ctx context.Context, txn catalog.Txn) (result catalog.Result, _ error) {
	return result, s.step(func() (err error) { result, err = s.Catalog.Commit(ctx, txn); return err })
}

func TestARestoreThatStallsCannotHarmOneThatOvertookIt(t *testing.T) {
	for stall, stalled := 1, true; stalled; stall++ {
		w, cat, steps := newWorld(t), catalog.NewMemory(), 0
		stalled = false
		var stepping sync.Mutex // a stall holds the requests that are made at once, too
		step := func(do func() error) error {
			stepping.Lock()
			defer stepping.Unlock()
			if steps++; steps == stall {
				stalled = true
				w.adopt(cat, must(Run(w.ctx, w.config(cat))))
				w.wantEvents(w.a, 1)
			}
			return do()
		}
		store := objstore.NewFaulty(w.Store, 1)
		store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if strings.HasPrefix(call.Name, cluster.Folder) || strings.HasPrefix(call.Name, Folder) {
				return step(do)
			}
			return do()
		})
		_, _ = Run(w.ctx, Config{Catalog: stepped{cat, step}, Store: store, Logger: w.Logger, noNodeRuns: true})
		if stalled {
			w.Must(w.Cluster.Verify(w.ctx))
			w.wantEvents(w.a, 2)
		}
	}
}

func TestTheOldCatalogIsFinishedOnceARestoreBegins(t *testing.T) {
	w := newWorld(t)
	old, member := w.Catalog, w.Cluster
	w.Pass(500)
	link := &struct{ catalog.Catalog }{old}
	unaware := must(cluster.Join(w.ctx, link, w.Store))
	_, commit := w.Upload(w.a)
	w.restore()
	if w.Cluster.Generation() <= member.Generation() || w.Cluster.Identity().Epoch != 1 {
		t.Errorf("%+v is in generation %d, after %d", w.Cluster.Identity(), w.Cluster.Generation(), member.Generation())
	}
	if err := member.Mark(w.ctx); !errors.Is(err, cluster.ErrMismatch) {
		t.Errorf("the old catalog may sweep: %v", err)
	}
	for _, cat := range []catalog.Catalog{old, w.Catalog} {
		link.Catalog = cat
		if _, err := unaware.Commit(w.ctx, cluster.NoObjects, catalog.Txn{}); !errors.Is(err, catalog.ErrConflict) {
			t.Errorf("a node of the old epoch may write: %v", err)
		}
	}
	if commit() == nil {
		t.Error("a segment of the old epoch was committed")
	}
}

func TestAWorkingClusterIsNotRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		if _, err := Run(w.ctx, w.config(w.Catalog)); !errors.Is(err, ErrHealthy) {
			t.Error(err)
		}
		time.AfterFunc(time.Second, func() { w.Pass(1); w.Must(w.Cluster.Mark(w.ctx)) })
		cfg := w.config(catalog.NewMemory())
		cfg.Quiet = time.Minute
		if _, err := Run(w.ctx, cfg); !errors.Is(err, ErrInUse) {
			t.Error(err)
		}
		w.Must(w.Cluster.Verify(w.ctx))
	})
}

func TestOnlyTheAccountsTokenAcceptsIt(t *testing.T) {
	w, cat := newWorld(t), catalog.NewMemory()
	account := must(Run(w.ctx, w.config(cat)))
	if Accept(w.ctx, cat, w.Store, "yes") == nil || must(Run(w.ctx, w.config(cat))) != account {
		t.Error("the account did not stay as it was")
	}
	member := must(cluster.Join(w.ctx, cat, w.Store))
	if _, err := member.Commit(w.ctx, cluster.NoObjects, catalog.Txn{}); !errors.Is(err, cluster.ErrReadOnly) {
		t.Errorf("a write before the account was accepted: %v", err)
	}
}

func TestTwoThousandTablesCostOneObjectAndAreRestored(t *testing.T) {
	tier.Slow(t)
	w := newWorld(t)
	var topics []*topic.Topic
	for i := range 2000 {
		topics = append(topics, w.Create(fmt.Sprint("topic-", i), 1))
	}
	w.Must(w.recorder.Record(w.ctx))
	for _, changed := range [][]*topic.Topic{topics, topics[:1]} {
		w.Produce(changed...)
		w.fold(changed...)
		before := w.Store.Objects(cataloglog.Folder)
		w.Must(w.recorder.Record(w.ctx))
		stored := slices.DeleteFunc(w.Store.Objects(cataloglog.Folder), func(o objstore.Object) bool { return slices.Contains(before, o) })
		if len(stored) != logObjectsPerRecord {
			t.Fatalf("%d objects", len(stored))
		}
		t.Logf("a root for %d commits has %d bytes", len(changed), stored[len(stored)-1].Size)
	}
	w.restore()
	w.wantEvents(topics[0], 2)
	w.wantEvents(topics[1999], 1)
}

// No log object has the last events, so only the catalog that the second restore replaces tells of them.
func TestARestoreThatIsPausedWhileTheOneBeforeIsAcceptedLosesNothing(t *testing.T) {
	w, cat := newWorld(t), catalog.NewMemory()
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	first := must(Run(w.ctx, w.config(cat)))

	var pause sync.Once
	store := objstore.NewFaulty(w.Store, 1)
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, cluster.Folder) {
			pause.Do(func() {
				w.adopt(cat, first)
				w.Produce(w.a)
			})
		}
		return do()
	})
	w.adopt(cat, must(Run(w.ctx, Config{Catalog: cat, Store: store, Backups: []*cataloglog.LogObject{file}, Logger: w.Logger, noNodeRuns: true})))
	w.wantEvents(w.a, 2)
}

// See journal/bugs/a-paused-restore-replaces-an-accepted-one.md.
func TestARestoreThatIsPausedWhileTheOneBeforeIsAcceptedStopsNoCluster(t *testing.T) {
	w, cat := newWorld(t), catalog.NewMemory()
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	first := must(Run(w.ctx, w.config(cat)))

	var pause sync.Once
	store := objstore.NewFaulty(w.Store, 1)
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, cluster.Folder) {
			pause.Do(func() {
				w.adopt(cat, first)
				w.Produce(w.a)
			})
		}
		return do()
	})
	must(Run(w.ctx, Config{Catalog: cat, Store: store, Backups: []*cataloglog.LogObject{file}, Logger: w.Logger, noNodeRuns: true}))

	w.MoveTo(cat) // as nodes do that are restarted
	_, commit := w.Upload(w.a)
	verdict := commit()
	if verdict != nil && !errors.Is(verdict, cluster.ErrReadOnly) {
		t.Fatal(verdict)
	}
	knownbug.Shows(t, verdict)
}
