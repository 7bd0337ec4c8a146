package cataloglog

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/test/catalogtest"
)

func TestAStaleListingHidesNoConfirmedChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.Ctx))
		old, stale := catalogtest.Copy(t, s.Catalog), s.ListingAsOfNow()
		for range 3 {
			s.Change(n.member)
			must(n.step(s.Ctx))
		}
		if _, err := s.startOn(old, stale); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}

// A group's first commit has no offset record, and any other's may have failed.
func TestAStaleListingHidesNoCommitThatOnlyALogObjectHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.Ctx))
		old, stale := catalogtest.Copy(t, s.Catalog), s.ListingAsOfNow()
		s.SaveOffset(n.member, 10)
		must(n.step(s.Ctx))
		if _, err := s.startOn(old, stale); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}

func TestALogObjectGivesAwayACatalogThoughItsNumberedStampIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.Ctx))
		old := catalogtest.Copy(t, s.Catalog)
		s.Change(n.member)
		must(n.step(s.Ctx))
		for _, object := range s.Store.Objects(chain.Folder) {
			must(0, s.Store.Delete(s.Ctx, object.Name))
		}
		if _, err := s.startOn(old, s.Store); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}

func TestABackupShowsWithoutAListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.Ctx))
		old := catalogtest.Copy(t, s.Catalog)
		before := must(cluster.Join(s.Ctx, old, s.Store))
		must(0, n.backUp(s.Ctx, false))

		// Its mark would give the catalog away too, but only a listing finds that.
		if err := before.VerifyReached(s.Ctx, must(before.NumberedRevision(s.Ctx, s.Store))); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}

func TestAStaleListingHidesNoChangeWhoseNumberedStampIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.Ctx))
		old, stale := catalogtest.Copy(t, s.Catalog), s.ListingAsOfNow()
		for range 600 {
			s.Change(n.member)
			must(n.step(s.Ctx))
		}
		must(n.deleteOffsetRecords(s.Ctx, 0))
		if _, err := s.startOn(old, stale); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}
