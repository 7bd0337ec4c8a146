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

// newClaimer returns one whose term is open, and is in an image.
func (s *scene) newClaimer(band lane.Band) *claimer {
	c := &claimer{scene: s, node: s.node(false), band: band}
	must(0, c.node.Record(s.ctx))
	must(0, c.node.turn.mirror.Sync(s.ctx))
	must(0, c.node.entriesTurn.mirror.Sync(s.ctx))
	c.era = must(c.node.member.Era(s.ctx))
	c.open()
	must(0, c.node.Record(s.ctx))
	return c
}

func (c *claimer) open() { c.commit(c.band.Opener(c.tip, 0, 0)) }

func (c *claimer) commit(e *lane.BandEntry) {
	part := c.band.Append(e.Position-1, [][]byte{e.Encode()})
	must(c.node.member.CommitIn(c.ctx, c.era, cluster.NoObjects, catalog.Txn{If: part.If, Then: part.Then}))
	c.tip = e
	c.committed = e.Position
}

// claim stores the next one, in the second copy of a segment.
func (c *claimer) claim() *lane.BandEntry {
	e := must(c.tip.Claim(uint64(c.era), segment.Name(c.member.NewName()), 0, nil)).Witnessing(c.committed)
	c.tip = e.WithCopy(1)
	must(0, c.store.Put(c.ctx, c.tip.Object(), segment.AppendTrailer(nil, [][]byte{e.Encode()})))
	return c.tip
}

// acknowledge commits more claims than one transaction holds, and returns the catalog as it was before.
func (c *claimer) acknowledge() *catalog.Memory {
	old := catalogtest.Copy(c.t, c.catalog)
	for range 2 * catalog.MaxOps {
		c.commit(c.claim())
	}
	return old
}

func (c *claimer) wantTip(cat catalog.Reader) {
	c.t.Helper()
	newest := must(cat.Read(c.ctx, catalog.Latest, c.band.NewestEntry())).First(0)
	if string(newest.Value) != string(c.tip.Encode()) {
		c.t.Errorf("the band ends with %q, and not with the claim for position %d", newest.Key, c.tip.Position)
	}
}

func TestANodeThatStartsGivesACatalogBackTheEntriesThatNoImageHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old := c.acknowledge()
		started := must(c.startOn(old, c.store)).cfg.Cluster
		c.wantTip(old)
		if era, _ := started.CurrentEra(); era <= c.era {
			t.Errorf("era %d follows %d", era, c.era)
		}
		if recorded := c.recorded(c.band); recorded != c.tip.Position {
			t.Errorf("the images have %d entries of %d", recorded, c.tip.Position)
		}
	})
}

func TestANodeThatWasPausedGivesACatalogBackTheEntriesThatNoImageHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.restart(s.catalog)
		address := &swappable{s.catalog}
		paused := must(s.startOn(address, s.store)).cfg.Cluster
		c := s.newClaimer(0)
		address.Catalog = c.acknowledge()
		s.restart(address)
		c.wantTip(paused.Catalog())
	})
}

func TestAToolThatAppendsRollsForwardFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old := c.acknowledge()
		must(0, CatchUp(c.ctx, must(Visit(c.ctx, old, c.store)), c.store, quiet))
		c.wantTip(old)
	})
}

func TestNeitherABackupNorAMoveCoversUpLostEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old := c.acknowledge()
		must(0, c.moveTo(old, c.store))
		must(c.startOn(old, c.store))
		c.wantTip(old)
	})
}

func TestOneShortListingHidesNoClaim(t *testing.T) {
	for which, listings := int64(1), int64(1); which <= listings; which++ {
		synctest.Test(t, func(t *testing.T) {
			c := newScene(t).newClaimer(0)
			old := c.acknowledge()
			store := &shortOnce{Store: c.store, which: which, after: 1}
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
		if _, err := c.startOn(old, c.store); !errors.Is(err, cluster.ErrLacksEntries) {
			t.Errorf("a node got %v", err)
		}
		if _, err := Visit(c.ctx, old, c.store); !errors.Is(err, cluster.ErrMismatch) {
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
			must(c.startOn(c.catalog, c.store))
			committed := c.tip
			c.claim()
			c.tip = committed
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newScene(t).newClaimer(0)
				outdate(c)
				must(c.startOn(c.catalog, c.store))
				c.wantTip(c.catalog)
			})
		})
	}
}

func TestWhatIsDeletedOrDamagedKeepsNoNodeFromRollingForward(t *testing.T) {
	for name, happen := range map[string]func(*claimer, *topic.Registry){
		"a band is dropped": func(c *claimer, topics *topic.Registry) {
			must(0, topics.Delete(c.ctx, topics.Current().ByName("t").ID))
			c.write(c.member, catalog.Delete(c.band.After(0)))
		},
		"its newest entry is damaged": func(c *claimer, _ *topic.Registry) {
			c.write(c.member, catalog.Put(c.band.Key(c.tip.Position), []byte("damaged")))
		},
		"a topic is damaged": func(c *claimer, _ *topic.Registry) {
			c.write(c.member, catalog.Put(topic.Key("t").Start, []byte("damaged")))
		},
		"a trailer is damaged": func(c *claimer, _ *topic.Registry) {
			must(0, c.store.Put(c.ctx, c.tip.Object(), []byte("damaged")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				topics := must(topic.Open(s.ctx, s.catalog, s.member, quiet))
				c := s.newClaimer(1)
				c.acknowledge()
				happen(c, topics)
				must(s.startOn(s.catalog, s.store))
			})
		})
	}
}

func TestABucketThatIsPutBackToItsLastImageIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		copied := objstore.NewMemory()
		for _, name := range c.names() {
			must(0, copied.Put(c.ctx, name, must(c.store.Get(c.ctx, name, objstore.Whole))))
		}
		c.commit(c.claim())
		c.open()
		if _, err := c.startOn(c.catalog, behind{copied, c.store}); !errors.Is(err, cluster.ErrOldBucket) {
			t.Errorf("a node got %v", err)
		}
		must(c.startOn(c.catalog, c.store))
	})
}
