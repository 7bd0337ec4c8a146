package backup

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
)

// A claimer does to a band what a sequencer and its writers would.
type claimer struct {
	*scene
	node *node
	band lane.Band
	era  cluster.Era
	tip  *lane.BandEntry

	committed lane.Position
}

// newClaimer returns one whose term is open, and is in a log object.
func (s *scene) newClaimer(band lane.Band) *claimer {
	c := &claimer{scene: s, node: s.node(false), band: band}
	must(0, c.node.Record(s.Ctx))
	must(0, c.node.Sync(s.Ctx))
	c.era = must(c.node.member.Era(s.Ctx))
	c.open()
	must(0, c.node.Record(s.Ctx))
	return c
}

func (c *claimer) open() { c.commit(c.band.Opener(c.tip, 0, 0)) }

func (c *claimer) commit(e *lane.BandEntry) {
	part := c.band.Append(e.Position-1, [][]byte{e.Encode()})
	must(c.node.member.CommitIn(c.Ctx, c.era, cluster.NoObjects, catalog.Txn{If: part.If, Then: part.Then}))
	c.tip = e
	c.committed = e.Position
}

// claim stores the next one, in the second copy of a segment.
func (c *claimer) claim() *lane.BandEntry {
	e := must(c.tip.Claim(uint64(c.era), segment.Name(c.Member.NewName()), 0, nil)).Witnessing(c.committed)
	c.tip = e.WithCopy(1)
	must(0, c.Store.Put(c.Ctx, c.tip.Object(), segment.AppendTrailer(nil, [][]byte{e.Encode()})))
	return c.tip
}

// acknowledge commits more claims than one transaction holds, and returns the catalog as it was before.
func (c *claimer) acknowledge() *catalog.Memory {
	old := catalogtest.Copy(c.T, c.Catalog)
	for range 2 * catalog.MaxOps {
		c.commit(c.claim())
	}
	return old
}

func (c *claimer) wantTip(cat catalog.Reader) {
	c.T.Helper()
	newest := must(cat.Read(c.Ctx, catalog.Latest, c.band.NewestEntry())).First(0)
	if string(newest.Value) != string(c.tip.Encode()) {
		c.T.Errorf("the band ends with %q, and not with the claim for position %d", newest.Key, c.tip.Position)
	}
}

func TestANodeThatStartsGivesACatalogBackTheEntriesThatNoLogObjectHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old := c.acknowledge()
		started := must(c.startOn(old, c.Store)).member
		c.wantTip(old)
		if era, _ := started.CurrentEra(); era <= c.era {
			t.Errorf("era %d follows %d", era, c.era)
		}
		if recorded := c.recorded(c.band); recorded != c.tip.Position {
			t.Errorf("the log objects have %d entries of %d", recorded, c.tip.Position)
		}
	})
}

func TestANodeThatWasPausedGivesACatalogBackTheEntriesThatNoLogObjectHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Restart(s.Catalog)
		address := &swappable{s.Catalog}
		paused := must(s.startOn(address, s.Store)).member
		c := s.newClaimer(0)
		address.Catalog = c.acknowledge()
		s.Restart(address)
		c.wantTip(paused.Catalog())
	})
}

func TestAToolThatAppendsRollsForwardFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old := c.acknowledge()
		must(0, CatchUp(c.Ctx, must(Visit(c.Ctx, old, c.Store)), c.Store, quiet))
		c.wantTip(old)
	})
}

func TestNeitherABackupNorAMoveCoversUpLostEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old := c.acknowledge()
		must(0, c.moveTo(old, c.Store))
		must(c.startOn(old, c.Store))
		c.wantTip(old)
	})
}

func TestOneShortListingHidesNoClaim(t *testing.T) {
	for which, listings := int64(1), int64(1); which <= listings; which++ {
		synctest.Test(t, func(t *testing.T) {
			c := newScene(t).newClaimer(0)
			old := c.acknowledge()
			store := &shortOnce{Store: c.Store, which: which, after: 1}
			must(c.startOn(old, store))
			c.wantTip(old)
			listings = store.listings.Load()
		})
	}
}

func TestACatalogThatLacksAWholeTermIsSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old := c.acknowledge()
		c.open()
		c.commit(c.claim())
		if _, err := c.startOn(old, c.Store); !errors.Is(err, cluster.ErrLacksEntries) {
			t.Errorf("a node got %v", err)
		}
		if _, err := Visit(c.Ctx, old, c.Store); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("a tool got %v", err)
		}
	})
}

func TestAClaimThatWasCutOrIsOfAnEarlierEraIsNotRolledForward(t *testing.T) {
	for name, outdate := range map[string]func(*claimer){
		"cut": func(c *claimer) {
			opener := c.band.Opener(c.tip, 0, 0)
			c.claim()
			c.claim()
			c.commit(opener)
		},
		"landed late": func(c *claimer) {
			must(c.startOn(c.Catalog, c.Store))
			committed := c.tip
			c.claim()
			c.tip = committed
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newScene(t).newClaimer(0)
				outdate(c)
				must(c.startOn(c.Catalog, c.Store))
				c.wantTip(c.Catalog)
			})
		})
	}
}

func TestWhatIsDeletedOrDamagedKeepsNoNodeFromRollingForward(t *testing.T) {
	for name, happen := range map[string]func(*claimer, *topic.Registry){
		"a band is dropped": func(c *claimer, topics *topic.Registry) {
			must(0, topics.Delete(c.Ctx, topics.Current().ByName("t").ID))
			c.Write(c.Member, catalog.Delete(c.band.After(0)))
		},
		"its newest entry is damaged": func(c *claimer, _ *topic.Registry) {
			c.Write(c.Member, catalog.Put(c.band.Key(c.tip.Position), []byte("damaged")))
		},
		"a topic is damaged": func(c *claimer, _ *topic.Registry) {
			c.Write(c.Member, catalog.Put(topic.Key("t").Start, []byte("damaged")))
		},
		"a trailer is damaged": func(c *claimer, _ *topic.Registry) {
			must(0, c.Store.Put(c.Ctx, c.tip.Object(), []byte("damaged")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				topics := must(topic.Open(s.Ctx, s.Catalog, s.Member, quiet))
				c := s.newClaimer(1)
				c.acknowledge()
				happen(c, topics)
				must(s.startOn(s.Catalog, s.Store))
			})
		})
	}
}

func TestABucketThatIsRolledBackToItsLastLogObjectIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		copied := objstore.NewMemory()
		for _, name := range c.Names() {
			must(0, copied.Put(c.Ctx, name, must(c.Store.Get(c.Ctx, name, objstore.Whole))))
		}
		c.commit(c.claim())
		c.open()
		if _, err := c.startOn(c.Catalog, behind{copied, c.Store}); !errors.Is(err, cluster.ErrOldBucket) {
			t.Errorf("a node got %v", err)
		}
		must(c.startOn(c.Catalog, c.Store))
	})
}
