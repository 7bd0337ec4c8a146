package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
	"github.com/tarnhq/tarn/test/tier"
)

// slowToList is a store whose listings take a given time.
type slowToList struct {
	objstore.Store
	delay    atomic.Int64
	ofImages atomic.Int64 // counts the listings of Folder
}

func (s *slowToList) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	if prefix == Folder {
		s.ofImages.Add(1)
	}
	// Timers that are due at once, in several goroutines of simulated time, crash Go's race detector. Sleep makes none.
	if err := backoff.Sleep(ctx, time.Duration(s.delay.Load())); err != nil {
		return func(yield func(objstore.Object, error) bool) { yield(objstore.Object{}, err) }
	}
	return s.Store.List(ctx, prefix)
}

// restart does to a catalog what the bundled one's members do as they start without a leader.
func (s *scene) restart(cat catalog.Catalog) {
	must(cat.Commit(s.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(cluster.IncarnationKey, []byte(rand.Text()))}}))
}

// A putBack is a node whose catalog is about to lose an acknowledged event.
type putBack struct {
	*scene
	away  *cluster.Cluster
	link  *interrupting
	store *slowToList
	// happen acknowledges the event through another node, and then puts the catalog back.
	happen func()
}

// withPutBack plays a put-back, which may take no time.
func withPutBack(t *testing.T, play func(*testing.T, putBack)) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.restart(s.catalog)
		awake := s.node(false)
		must(0, awake.Record(s.ctx))
		address := &swappable{s.catalog}
		p := putBack{scene: s, link: &interrupting{Catalog: address, key: "object"}, store: &slowToList{Store: s.store}}
		p.away = must(s.startOn(p.link, p.store)).cfg.Cluster
		old := catalogtest.Copy(t, s.catalog)
		p.happen = func() {
			s.append(s.member, 0)
			must(0, awake.Record(s.ctx))
			s.restart(old)
			catalogtest.BusyNeighbour(t, old)
			address.Catalog = old
		}
		play(t, p)
	})
}

func TestANodeThatWasAwayReadsNothingFromACatalogThatWasPutBack(t *testing.T) {
	withPutBack(t, func(t *testing.T, p putBack) {
		p.happen()
		if _, err := p.away.Catalog().Read(p.ctx, catalog.Latest, entryKeys); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("its read got %v", err)
		}
	})
}

func TestSlowListingsLetNoConsumerBeToldOfACatalogThatWasPutBack(t *testing.T) {
	for _, delay := range []time.Duration{1200 * time.Millisecond, time.Hour} {
		withPutBack(t, func(t *testing.T, p putBack) {
			p.happen()
			p.store.delay.Store(int64(delay))
			if _, err := p.away.Catalog().Read(timeout(t, time.Minute), catalog.Latest, entryKeys); err == nil {
				t.Errorf("with listings of %v it finds a lane without its acknowledged event", delay)
			}
		})
	}
}

func TestSlowListingsLetNoOffsetBeGivenOutInACatalogThatWasPutBack(t *testing.T) {
	withPutBack(t, func(t *testing.T, p putBack) {
		p.happen()
		p.store.delay.Store(int64(5 * time.Second))
		if err := p.commitObject(p.away); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("its commit got %v", err)
		}
		if must(catalog.Get(p.ctx, p.link, "object")).Revision != 0 {
			t.Error("the commit was applied")
		}
	})
}

// The pause begins once the node has found that no check is due, so its commit is on its way already.
func TestANodeThatIsPausedJustBeforeItsCommitGivesOutNoOffsetInACatalogThatWasPutBack(t *testing.T) {
	withPutBack(t, func(t *testing.T, p putBack) {
		p.link.before = p.happen
		for _, which := range []string{"first", "next"} {
			if err := p.commitObject(p.away); !errors.Is(err, cluster.ErrMismatch) {
				t.Errorf("its %s commit got %v", which, err)
			}
		}
	})
}

// Brokers learn of entries by watching. Only its silence shows a catalog that is put back with its memory.
func TestAWatchTellsOfNoCommitInACatalogThatWasPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.restart(s.catalog)
		awake := s.node(false)
		must(0, awake.Record(s.ctx))
		address := &swappable{s.catalog}
		away := must(s.startOn(address, s.store)).cfg.Cluster
		old := catalogtest.Copy(t, s.catalog)
		s.append(s.member, 0)
		must(0, awake.Record(s.ctx))
		time.Sleep(time.Minute)
		address.Catalog = old

		late := must(old.Commit(s.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put("object", nil)}}))
		err := away.Catalog().Watch(timeout(t, time.Minute), catalog.Key("object"), late.Revision-1, func([]catalog.Change) { t.Error("it is told of the commit") })
		if !errors.Is(err, cluster.ErrMismatch) {
			t.Error(err)
		}
	})
}

// runningNodes returns nodes that follow their cluster, each through the same link, and their store.
func (s *scene) runningNodes(count int, link catalog.Catalog) (nodes []*cluster.Cluster, _ *slowToList) {
	store := &slowToList{Store: s.store}
	must(0, s.node(false).Record(s.ctx))
	var running sync.WaitGroup
	s.t.Cleanup(running.Wait)
	for range count {
		member := must(s.startOn(link, store)).cfg.Cluster
		running.Go(func() {
			if err := member.Run(s.ctx); err != nil {
				s.t.Error(err)
			}
		})
		nodes = append(nodes, member)
	}
	synctest.Wait()
	store.ofImages.Store(0)
	return nodes, store
}

// commitAll returns how long it takes until every node has committed.
func (s *scene) commitAll(nodes []*cluster.Cluster) time.Duration {
	began := time.Now()
	var commits sync.WaitGroup
	for _, member := range nodes {
		commits.Go(func() {
			if err := s.commitObject(member); err != nil {
				s.t.Error(err)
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
		s.restart(s.catalog)
		link := catalog.NewFaulty(s.catalog, 1, catalog.Faults{})
		t.Cleanup(link.Close)
		nodes, store := s.runningNodes(240, link)
		store.delay.Store(int64(listing))
		s.restart(s.catalog)

		took := s.commitAll(nodes)
		// One check lists twice. Nodes that come back only after its stamp need another.
		if listings := store.ofImages.Load(); listings == 0 || listings > 6 || took > 4*listing {
			t.Errorf("%d listings, and all had committed after %v", listings, took)
		}
	})
}

func TestAnAbsenceFromTheBundledCatalogCostsNoListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.restart(s.catalog)
		link := catalog.NewFaulty(s.catalog, 1, catalog.Faults{})
		t.Cleanup(link.Close)
		nodes, store := s.runningNodes(3, link)
		store.delay.Store(int64(time.Hour))
		link.CutOff(true)
		time.Sleep(5 * time.Second)
		link.CutOff(false)
		if took := s.commitAll(nodes); took > 0 || store.ofImages.Load() > 0 {
			t.Errorf("commits waited %v, for %d listings", took, store.ofImages.Load())
		}
	})
}

func TestAnIdleNodeHasNoLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		nodes, store := s.runningNodes(3, s.catalog)
		time.Sleep(10 * time.Minute)
		if took := s.commitAll(nodes); took > 0 || store.ofImages.Load() > 0 {
			t.Errorf("commits waited %v, for %d listings", took, store.ofImages.Load())
		}
	})
}

func TestANodeThatCannotListHoldsUpNoOtherAndIsClearedByThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.restart(s.catalog)
		blind, hanging := s.runningNodes(1, s.catalog)
		sighted, _ := s.runningNodes(1, s.catalog)
		hanging.delay.Store(int64(time.Hour))
		s.restart(s.catalog)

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
