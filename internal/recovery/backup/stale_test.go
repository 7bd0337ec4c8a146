package backup

import (
	"errors"
	"hash/crc32"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cataloglog/logtest"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
)

// acknowledgeInChain commits one claim, whose segment is stored as a broker's is.
func (c *claimer) acknowledgeInChain(late bool) { c.commit(c.claimInChain(late)) }

func (c *claimer) claimInChain(late bool) *lane.BandEntry {
	name := c.node.member.NewSegmentName(late)
	e := must(c.tip.Claim(uint64(c.era), name, 0, nil)).Witnessing(c.committed)
	data := segment.AppendTrailer(nil, [][]byte{e.Encode()})
	return e.WithCopy(must(c.node.member.PutSegment(c.Ctx, c.Store, name, data, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))))
}

func TestARollForwardFindsTheSegmentsThatAStaleListingHides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		c.acknowledgeInChain(false)
		old, stale := catalogtest.Copy(t, c.Catalog), c.ListingAsOfNow()
		for i := range 30 {
			if i%10 == 0 {
				c.Tick(0)
				must(0, c.node.member.Sync(c.Ctx))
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
		beforeWriter, stale := catalogtest.Copy(t, c.Catalog), c.ListingAsOfNow()
		c.acknowledgeInChain(false)
		afterWriter := catalogtest.Copy(t, c.Catalog)
		c.acknowledgeInChain(false)

		if _, err := c.startOn(beforeWriter, stale); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("on a catalog from before the writer, a node got %v", err)
		}
		if _, err := c.startOn(afterWriter, stale); err == nil || errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("with a listing from before the writer, a node should wait, and got %v", err)
		}
		must(c.startOn(afterWriter, c.Store))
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
			c.Tick(0)
		}
		must(0, member.Sync(c.Ctx))
		must(0, c.node.Record(c.Ctx))
		stale := c.ListingAsOfNow()

		claim := c.claimInChain(false)
		spent := must(member.SpentLinks(c.Ctx, c.Store, must(member.Fence(c.Ctx)).Horizon))
		must(0, c.node.Record(c.Ctx))
		must(0, c.Store.Delete(c.Ctx, spent...))
		old := catalogtest.Copy(t, c.Catalog)
		c.commit(claim)

		// To wait for a newer listing is right too.
		if _, err := c.startOn(old, stale); err != nil {
			must(c.startOn(old, c.Store))
		}
		c.wantTip(old)
	})
}

func TestAStaleListingHidesNoTermThatALogObjectHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old, stale := catalogtest.Copy(t, c.Catalog), c.ListingAsOfNow()
		c.open()
		must(0, c.node.RecordEntries(c.Ctx))
		if _, err := c.startOn(old, stale); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the old catalog passes: %v", err)
		}
	})
}

// A log object that has only claims gets no numbered stamp, so a catalog from before it can pass. Its revision is then too high.
func TestARestorePassesOverALogObjectOfClaimsThatARollForwardHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		c.acknowledgeInChain(false)
		old, stale := catalogtest.Copy(t, c.Catalog), c.ListingAsOfNow()
		for range 100 {
			c.acknowledgeInChain(false)
		}
		must(0, c.node.RecordEntries(c.Ctx))

		started := must(c.startOn(old, stale))
		era, _ := started.member.CurrentEra()
		// No band gets a claim in an era before this.
		must(0, started.Record(c.Ctx))
		c.wantTip(old)
		found := c.find()
		anchor, _, err := found.Entries(c.Ctx, cataloglog.EntryVisitor{OfBand: func(*lane.BandEntry) {}, HasAll: func() bool { return false }})
		if err != nil || len(found.Damaged) > 0 {
			t.Fatal(err, found.Damaged)
		}
		if head := anchor.Heads[c.band].Position; anchor.Era != era || head != c.tip.Position {
			t.Errorf("the restore follows the claims of era %d from %d, and the cluster writes in era %d from %d", anchor.Era, head, era, c.tip.Position)
		}
	})
}

func TestAStaleListingHidesNoCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first := s.rolledForward(s.Catalog)
		s.CommitOffset(first, 10)
		old, stale := catalogtest.Copy(t, s.Catalog), s.ListingAsOfNow()
		s.CommitOffset(first, 20)
		must(0, CatchUp(s.Ctx, must(Visit(s.Ctx, old, stale)), stale, quiet))

		if got, _ := must(groupstore.Read(s.Ctx, old, "g")).Offsets.Get(logtest.RecordedPartition); got.At != 20 {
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
				s.Change(n.member)
				time.Sleep(time.Second)
			}
		}
		changeForHalfAMinute()
		old := objstore.NewMemory()
		for _, object := range s.Store.Objects("") {
			// The node may be deleting it.
			if data, err := s.Store.Get(s.Ctx, object.Name, objstore.Whole); err == nil {
				must(0, old.Put(s.Ctx, object.Name, data))
			}
		}
		changeForHalfAMinute()

		if _, err := Visit(s.Ctx, catalogtest.Copy(t, s.Catalog), old); !errors.Is(err, cluster.ErrOldBucket) {
			t.Errorf("the old bucket gets %v", err)
		}
	})
}
