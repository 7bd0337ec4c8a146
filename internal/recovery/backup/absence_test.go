package backup

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
	"github.com/tarnhq/tarn/test/tier"
)

// slowToList is a store whose listings take a given time.
type slowToList struct {
	objstore.Store
	delay        atomic.Int64
	ofLogObjects atomic.Int64 // counts the listings of Folder
}

func (s *slowToList) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	if prefix == cataloglog.Folder {
		s.ofLogObjects.Add(1)
	}
	// Timers that are due at once, in several goroutines of simulated time, crash Go's race detector. Sleep makes none.
	if err := backoff.Sleep(ctx, time.Duration(s.delay.Load())); err != nil {
		return func(yield func(objstore.Object, error) bool) { yield(objstore.Object{}, err) }
	}
	return s.Store.List(ctx, prefix)
}

// A rollback is a node whose catalog is about to lose an acknowledged event.
type rollback struct {
	*scene
	away  *cluster.Cluster
	link  *interrupting
	store *slowToList
	// happen acknowledges the event through another node, and then rolls the catalog back.
	happen func()
}

// withRollback plays a rollback, which may take no time.
func withRollback(t *testing.T, play func(*testing.T, rollback)) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Restart(s.Catalog)
		awake := s.node(false)
		must(0, awake.Record(s.Ctx))
		address := &swappable{s.Catalog}
		p := rollback{scene: s, link: &interrupting{Catalog: address, key: "object"}, store: &slowToList{Store: s.Store}}
		p.away = must(s.startOn(p.link, p.store)).member
		old := catalogtest.Copy(t, s.Catalog)
		p.happen = func() {
			s.Append(s.Member, 0)
			must(0, awake.Record(s.Ctx))
			s.Restart(old)
			catalogtest.BusyNeighbour(t, old)
			address.Catalog = old
		}
		play(t, p)
	})
}

func TestANodeThatWasAwayReadsNothingFromACatalogThatWasRolledBack(t *testing.T) {
	withRollback(t, func(t *testing.T, p rollback) {
		p.happen()
		if _, err := p.away.Catalog().Read(p.Ctx, catalog.Latest, catalog.Prefix(lane.BandPrefix)); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("its read got %v", err)
		}
	})
}

func TestSlowListingsLetNoConsumerBeToldOfACatalogThatWasRolledBack(t *testing.T) {
	for _, delay := range []time.Duration{1200 * time.Millisecond, time.Hour} {
		withRollback(t, func(t *testing.T, p rollback) {
			p.happen()
			p.store.delay.Store(int64(delay))
			if _, err := p.away.Catalog().Read(timeout(t, time.Minute), catalog.Latest, catalog.Prefix(lane.BandPrefix)); err == nil {
				t.Errorf("with listings of %v it finds a lane without its acknowledged event", delay)
			}
		})
	}
}

func TestSlowListingsLetNoOffsetBeGivenOutInACatalogThatWasRolledBack(t *testing.T) {
	withRollback(t, func(t *testing.T, p rollback) {
		p.happen()
		p.store.delay.Store(int64(5 * time.Second))
		if err := p.commitObject(p.away); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("its commit got %v", err)
		}
		if must(catalog.Get(p.Ctx, p.link, "object")).Revision != 0 {
			t.Error("the commit was applied")
		}
	})
}

// The pause begins once the node has found that no check is due, so its commit is on its way already.
func TestANodeThatIsPausedJustBeforeItsCommitGivesOutNoOffsetInACatalogThatWasRolledBack(t *testing.T) {
	withRollback(t, func(t *testing.T, p rollback) {
		p.link.before = p.happen
		for _, which := range []string{"first", "next"} {
			if err := p.commitObject(p.away); !errors.Is(err, cluster.ErrMismatch) {
				t.Errorf("its %s commit got %v", which, err)
			}
		}
	})
}

// Brokers learn of entries by watching. Only its silence shows a catalog that is rolled back with its memory.
func TestAWatchTellsOfNoCommitInACatalogThatWasRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Restart(s.Catalog)
		awake := s.node(false)
		must(0, awake.Record(s.Ctx))
		address := &swappable{s.Catalog}
		away := must(s.startOn(address, s.Store)).member
		old := catalogtest.Copy(t, s.Catalog)
		s.Append(s.Member, 0)
		must(0, awake.Record(s.Ctx))
		time.Sleep(time.Minute)
		address.Catalog = old

		late := must(old.Commit(s.Ctx, catalog.Txn{Then: []catalog.Op{catalog.Put("object", nil)}}))
		err := away.Catalog().Watch(timeout(t, time.Minute), catalog.Key("object"), late.Revision-1, func([]catalog.Change) { t.Error("it is told of the commit") })
		if !errors.Is(err, cluster.ErrMismatch) {
			t.Error(err)
		}
	})
}

// runningNodes returns nodes that follow their cluster, each through the same link, and their store.
func (s *scene) runningNodes(count int, link catalog.Catalog) (nodes []*cluster.Cluster, _ *slowToList) {
	store := &slowToList{Store: s.Store}
	must(0, s.node(false).Record(s.Ctx))
	var running sync.WaitGroup
	s.T.Cleanup(running.Wait)
	for range count {
		member := must(s.startOn(link, store)).member
		running.Go(func() {
			if err := member.Run(s.Ctx); err != nil {
				s.T.Error(err)
			}
		})
		nodes = append(nodes, member)
	}
	synctest.Wait()
	store.ofLogObjects.Store(0)
	return nodes, store
}

// commitAll returns how long it takes until every node has committed.
func (s *scene) commitAll(nodes []*cluster.Cluster) time.Duration {
	began := time.Now()
	var commits sync.WaitGroup
	for _, member := range nodes {
		commits.Go(func() {
			if err := s.commitObject(member); err != nil {
				s.T.Error(err)
			}
		})
	}
	commits.Wait()
	return time.Since(began)
}

func TestOneCheckOfTheBucketServesAllNodes(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const listing = 800 * time.Millisecond
		s := newScene(t)
		s.Restart(s.Catalog)
		link := catalog.NewFaulty(s.Catalog, 1, catalog.Faults{})
		t.Cleanup(link.Close)
		nodes, store := s.runningNodes(240, link)
		store.delay.Store(int64(listing))
		s.Restart(s.Catalog)

		took := s.commitAll(nodes)
		// One check lists twice. Nodes that come back only after its stamp need another.
		if listings := store.ofLogObjects.Load(); listings == 0 || listings > 6 || took > 4*listing {
			t.Errorf("%d listings, and all had committed after %v", listings, took)
		}
	})
}

func TestAnAbsenceFromTheBundledCatalogCostsNoListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Restart(s.Catalog)
		link := catalog.NewFaulty(s.Catalog, 1, catalog.Faults{})
		t.Cleanup(link.Close)
		nodes, store := s.runningNodes(3, link)
		store.delay.Store(int64(time.Hour))
		link.CutOff(true)
		time.Sleep(5 * time.Second)
		link.CutOff(false)
		if took := s.commitAll(nodes); took > 0 || store.ofLogObjects.Load() > 0 {
			t.Errorf("commits waited %v, for %d listings", took, store.ofLogObjects.Load())
		}
	})
}

func TestAnIdleNodeCountsNoDisconnect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		nodes, store := s.runningNodes(3, s.Catalog)
		time.Sleep(10 * time.Minute)
		if took := s.commitAll(nodes); took > 0 || store.ofLogObjects.Load() > 0 {
			t.Errorf("commits waited %v, for %d listings", took, store.ofLogObjects.Load())
		}
	})
}

func TestANodeThatCannotListHoldsUpNoOtherAndIsClearedByThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Restart(s.Catalog)
		blind, hanging := s.runningNodes(1, s.Catalog)
		sighted, _ := s.runningNodes(1, s.Catalog)
		hanging.delay.Store(int64(time.Hour))
		s.Restart(s.Catalog)

		var first sync.WaitGroup
		first.Go(func() { s.commitAll(blind) })
		synctest.Wait() // it has taken the check
		began := time.Now()
		s.commitAll(sighted)
		first.Wait()
		if took := time.Since(began); took > 4*time.Second {
			t.Errorf("they took %v", took)
		}
	})
}
