package backup

import (
	"context"
	"errors"
	"hash/crc32"
	"iter"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
)

// staleStore lists only the objects that it had at some moment. It answers all else truly.
type staleStore struct {
	objstore.Store
	had map[string]bool
}

func (s *scene) listingAsOfNow() staleStore {
	stale := staleStore{Store: s.store, had: map[string]bool{}}
	for _, object := range s.store.Objects("") {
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

// acknowledgeInChain commits one claim, whose segment is stored as a broker's is.
func (c *claimer) acknowledgeInChain(late bool) { c.commit(c.claimInChain(late)) }

func (c *claimer) claimInChain(late bool) *lane.BandEntry {
	name := c.node.member.NewSegmentName(late)
	e := must(c.tip.Claim(uint64(c.era), name, 0, nil)).Witnessing(c.committed)
	data := segment.AppendTrailer(nil, [][]byte{e.Encode()})
	return e.WithCopy(must(c.node.member.PutSegment(c.ctx, c.store, name, data, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))))
}

func TestARollForwardFindsTheSegmentsThatAStaleListingHides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		c.acknowledgeInChain(false)
		old, stale := catalogtest.Copy(t, c.catalog), c.listingAsOfNow()
		for i := range 30 {
			if i%10 == 0 {
				c.tick(0)
				must(0, c.node.member.Sync(c.ctx))
			}
			c.acknowledgeInChain(i%7 == 0)
		}
		must(c.startOn(old, stale))
		c.wantTip(old)
	})
}

func TestAStaleListingHidesNoWriterThatIsNewer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		beforeWriter, stale := catalogtest.Copy(t, c.catalog), c.listingAsOfNow()
		c.acknowledgeInChain(false)
		afterWriter := catalogtest.Copy(t, c.catalog)
		c.acknowledgeInChain(false)

		if _, err := c.startOn(beforeWriter, stale); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("on a catalog from before the writer, a node got %v", err)
		}
		if _, err := c.startOn(afterWriter, stale); err == nil || errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("with a listing from before the writer, a node should wait, and got %v", err)
		}
		must(c.startOn(afterWriter, c.store))
		c.wantTip(afterWriter)
	})
}

// An idle writer wakes, and the sweep deletes its old links before anything new is committed.
func TestAStaleListingHidesNoWriterWhoseListedLinksAreSwept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		member := c.node.member
		c.acknowledgeInChain(false)
		for range 3 {
			c.tick(0)
		}
		must(0, member.Sync(c.ctx))
		must(0, c.node.Record(c.ctx))
		stale := c.listingAsOfNow()

		claim := c.claimInChain(false)
		spent := must(member.SpentLinks(c.ctx, c.store, must(member.Fence(c.ctx)).Horizon))
		must(0, c.node.Record(c.ctx))
		must(0, c.store.Delete(c.ctx, spent...))
		old := catalogtest.Copy(t, c.catalog)
		c.commit(claim)

		// To wait for a newer listing is right too.
		if _, err := c.startOn(old, stale); err != nil {
			must(c.startOn(old, c.store))
		}
		c.wantTip(old)
	})
}

func TestAStaleListingHidesNoConfirmedChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.ctx))
		old, stale := catalogtest.Copy(t, s.catalog), s.listingAsOfNow()
		for range 3 {
			s.change(n.member)
			must(n.step(s.ctx))
		}
		if _, err := s.startOn(old, stale); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}

// A group's first commit has no note, and any other's may have failed.
func TestAStaleListingHidesNoCommitThatOnlyAnImageHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.ctx))
		old, stale := catalogtest.Copy(t, s.catalog), s.listingAsOfNow()
		s.saveOffset(n.member, 10)
		must(n.step(s.ctx))
		if _, err := s.startOn(old, stale); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}

func TestAStaleListingHidesNoTermThatAnImageHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old, stale := catalogtest.Copy(t, c.catalog), c.listingAsOfNow()
		c.open()
		must(c.node.copyEntries(c.ctx, 0))
		if _, err := c.startOn(old, stale); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}

func TestAnImageGivesAwayACatalogThoughItsNumberedStampIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.ctx))
		old := catalogtest.Copy(t, s.catalog)
		s.change(n.member)
		must(n.step(s.ctx))
		for _, object := range s.store.Objects(chain.Folder) {
			must(0, s.store.Delete(s.ctx, object.Name))
		}
		if _, err := s.startOn(old, s.store); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}

func TestABackupShowsWithoutAListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.ctx))
		old := catalogtest.Copy(t, s.catalog)
		before := must(cluster.Join(s.ctx, old, s.store))
		must(0, n.backUp(s.ctx, false))

		// Its mark would give the catalog away too, but only a listing finds that.
		if err := before.VerifyReached(s.ctx, must(before.NumberedRevision(s.ctx, s.store))); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}

// An Image that has only claims gets no numbered stamp, so a catalog from before it can pass. Its revision is then too high.
func TestARestorePassesOverAnImageOfClaimsThatARollForwardHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		c.acknowledgeInChain(false)
		old, stale := catalogtest.Copy(t, c.catalog), c.listingAsOfNow()
		for range 100 {
			c.acknowledgeInChain(false)
		}
		must(c.node.copyEntries(c.ctx, 0))

		started := must(c.startOn(old, stale))
		era, _ := started.cfg.Cluster.CurrentEra()
		// No band gets a claim in an era before this.
		must(0, started.Record(c.ctx))
		c.wantTip(old)
		found := c.find()
		anchor, _, err := found.Entries(c.ctx, EntryVisitor{OfBand: func(*lane.BandEntry) {}, HasAll: func() bool { return false }})
		if err != nil || len(found.Damaged) > 0 {
			t.Fatal(err, found.Damaged)
		}
		if head := anchor.Heads[c.band].Position; anchor.Era != era || head != c.tip.Position {
			t.Errorf("the restore follows the claims of era %d from %d, and the cluster writes in era %d from %d", anchor.Era, head, era, c.tip.Position)
		}
	})
}

func TestAStaleListingHidesNoChangeWhoseNumberedStampIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.ctx))
		old, stale := catalogtest.Copy(t, s.catalog), s.listingAsOfNow()
		for range 600 {
			s.change(n.member)
			must(n.step(s.ctx))
		}
		must(n.deleteNotes(s.ctx, 0))
		if _, err := s.startOn(old, stale); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}

func TestAStaleListingHidesNoCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first := s.rolledForward(s.catalog)
		s.commitOffset(first, 10)
		old, stale := catalogtest.Copy(t, s.catalog), s.listingAsOfNow()
		s.commitOffset(first, 20)
		must(0, CatchUp(s.ctx, must(Visit(s.ctx, old, stale)), stale, quiet))

		if got, _ := must(groupstore.Read(s.ctx, old, "g")).Offsets.Get(notedPartition); got.At != 20 {
			t.Errorf("the group is at %d, though 20 was confirmed", got.At)
		}
	})
}

// Numbered stamps tell only of a catalog that is behind.
func TestOnlyTheRecordersMarksGiveAwayABucketThatLacksTheLastHalfMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		s.run(n)
		changeForHalfAMinute := func() {
			for range 30 {
				s.change(n.member)
				time.Sleep(time.Second)
			}
		}
		changeForHalfAMinute()
		old := objstore.NewMemory()
		for _, object := range s.store.Objects("") {
			// The node may be deleting it.
			if data, err := s.store.Get(s.ctx, object.Name, objstore.Whole); err == nil {
				must(0, old.Put(s.ctx, object.Name, data))
			}
		}
		changeForHalfAMinute()

		if _, err := Visit(s.ctx, catalogtest.Copy(t, s.catalog), old); !errors.Is(err, cluster.ErrOldBucket) {
			t.Errorf("the old bucket gets %v", err)
		}
	})
}
