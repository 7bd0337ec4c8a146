package backup

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
	"github.com/tarnhq/tarn/test/knownbug"
)

// slowToList is a store whose listings take a given time.
type slowToList struct {
	objstore.Store
	delay    atomic.Int64
	underWay atomic.Int64
}

func (s *slowToList) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	s.underWay.Add(1)
	defer s.underWay.Add(-1)
	select {
	case <-time.After(time.Duration(s.delay.Load())):
		return s.Store.List(ctx, prefix)
	case <-ctx.Done():
		return func(yield func(objstore.Object, error) bool) { yield(objstore.Object{}, ctx.Err()) }
	}
}

func TestAnAbsenceCostsCommitsOneSecondHoweverSlowListingsAre(t *testing.T) {
	for _, delay := range []time.Duration{1200 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			store := &slowToList{Store: s.store}
			away := must(s.startOn(s.catalog, store)).cfg.Cluster
			store.delay.Store(int64(delay))
			time.Sleep(3 * time.Second)

			var waited time.Duration
			for range 100 {
				began := time.Now()
				must(0, s.commitObject(away))
				waited += time.Since(began)
				if n := store.underWay.Load(); n > 2 {
					t.Fatalf("%d listings are under way, and one check makes two", n)
				}
				time.Sleep(cluster.Tick)
			}
			if waited != time.Second {
				t.Errorf("with listings of %v, commits waited %v", delay, waited)
			}

			ended, end := context.WithCancel(s.ctx)
			end()
			must(0, away.Run(ended))
			if n := store.underWay.Load(); n > 0 {
				t.Errorf("%d listings have outlived Run", n)
			}
		})
	}
}

func TestASlowListingStillGivesAwayACatalogThatWasPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		awake := s.node(false)
		must(0, awake.Record(s.ctx))
		address := &swappable{s.catalog}
		store := &slowToList{Store: s.store}
		away := must(s.startOn(address, store)).cfg.Cluster

		old := catalogtest.Copy(t, s.catalog)
		s.append(s.member, 0)
		must(0, awake.Record(s.ctx))
		time.Sleep(3 * time.Second)
		address.Catalog = old
		store.delay.Store(int64(1200 * time.Millisecond))

		_ = s.commitObject(away) // it does not wait for so long
		time.Sleep(cluster.Tick)
		if err := s.commitObject(away); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("its second commit got %v", err)
		}
	})
}

// returnToSlowListings is returnToAnOldCatalog for a node whose listings then take longer than it waits for them.
func (s *scene) returnToSlowListings() *cluster.Cluster {
	awake := s.node(false)
	must(0, awake.Record(s.ctx))
	address := &swappable{s.catalog}
	store := &slowToList{Store: s.store}
	away := must(s.startOn(address, store)).cfg.Cluster

	old := catalogtest.Copy(s.t, s.catalog)
	s.append(s.member, 0)
	must(0, awake.Record(s.ctx))
	time.Sleep(3 * time.Second)
	address.Catalog = old
	store.delay.Store(int64(1200 * time.Millisecond))
	return away
}

func TestSlowListingsLetNoConsumerBeToldOfACatalogThatWasPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		var verdict error
		if view, err := s.returnToSlowListings().CheckedCatalog().Read(s.ctx, catalog.Latest, entryKeys); err == nil && len(view.Ranges[0]) == 0 {
			verdict = errors.New("it finds a lane without its acknowledged event")
		}
		knownbug.Shows(t, verdict)
	})
}

// The pause begins once the node has found that no check is due, so its commit is on its way already.
func TestANodeThatIsPausedJustBeforeItsCommitGivesOutNoOffsetInACatalogThatWasPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		awake := s.node(false)
		must(0, awake.Record(s.ctx))
		address := &swappable{s.catalog}
		paused := &interrupting{Catalog: address, key: "object"}
		away := must(s.startOn(paused, s.store)).cfg.Cluster

		old := catalogtest.Copy(t, s.catalog)
		paused.before = func() {
			s.append(s.member, 0)
			must(0, awake.Record(s.ctx))
			time.Sleep(3 * time.Second)
			address.Catalog = old
		}
		var verdict error
		if err := s.commitObject(away); err == nil {
			verdict = errors.New("it commits to a catalog that lacks an acknowledged event")
		}
		if err := s.commitObject(away); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("its next commit got %v", err)
		}
		knownbug.Shows(t, verdict)
	})
}

func TestSlowListingsLetNoOffsetBeGivenOutInACatalogThatWasPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		var verdict error
		if err := s.commitObject(s.returnToSlowListings()); err == nil {
			verdict = errors.New("it commits to a catalog that lacks an acknowledged event")
		}
		time.Sleep(time.Minute) // for the check, which goes on in the background
		knownbug.Shows(t, verdict)
	})
}
