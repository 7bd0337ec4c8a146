package backup

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/witness"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/catalogtest"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestACatalogThatLacksAnUnreadableSegmentIsSealed(t *testing.T) {
	for _, later := range []int{1, 7} {
		synctest.Test(t, func(t *testing.T) {
			c := newScene(t).newClaimer(0)
			old := catalogtest.Copy(t, c.Catalog)
			c.commit(c.claim())
			must(0, c.Store.Put(c.Ctx, c.tip.Object(), []byte("damaged")))
			for range later {
				c.commit(c.claim())
			}
			if _, err := c.startOn(old, c.Store); !errors.Is(err, cluster.ErrLacksEntries) {
				t.Errorf("with %d later claims, a node got %v", later, err)
			}
		})
	}
}

func TestACatalogThatLacksAMissingSegmentIsSealedIfALaterClaimSawItCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old := catalogtest.Copy(t, c.Catalog)
		c.commit(c.claim())
		must(0, c.Store.Delete(c.Ctx, c.tip.Object()))
		c.claim()
		if _, err := c.startOn(old, c.Store); !errors.Is(err, cluster.ErrLacksEntries) {
			t.Errorf("a node got %v", err)
		}
	})
}

// eachLoss plays a scene for each way in which a segment's claims can be lost.
func eachLoss(t *testing.T, play func(c *claimer, lose func(object string))) {
	for name, lose := range map[string]func(*claimer, string) error{
		"missing": func(c *claimer, object string) error { return c.Store.Delete(c.Ctx, object) },
		"damaged": func(c *claimer, object string) error { return c.Store.Put(c.Ctx, object, []byte("damaged")) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newScene(t).newClaimer(0)
				c.commit(c.claim())
				play(c, func(object string) { must(0, lose(c, object)) })
			})
		})
	}
}

func TestACrashThatStrandsAClaimLeavesNoHoleAndNeedsNoRestore(t *testing.T) {
	eachLoss(t, func(c *claimer, lose func(string)) {
		committed := c.tip
		lose(c.claim().Object())
		c.claim()
		must(c.startOn(c.Catalog, c.Store))
		c.tip = committed
		c.wantTip(c.Catalog)
	})
}

// rollBackPastALoss commits some claims, loses the first one's segment, and returns the catalog from before.
func (c *claimer) rollBackPastALoss(count int, lose func(string)) (old *catalog.Memory, seen *witness.Log) {
	old = catalogtest.Copy(c.T, c.Catalog)
	seen = witness.NewLog()
	var claims []*lane.BandEntry
	for range count {
		claims = append(claims, c.claim())
	}
	for _, claim := range claims {
		c.commit(claim)
		seen.Committed(claim)
	}
	lose(claims[0].Object())
	return old, seen
}

func (c *claimer) leave(seen *witness.Log) {
	must(0, witness.Put(c.Ctx, c.Store, c.Member.NewName(), seen.Statement(c.era, 0)))
}

func (c *claimer) wantSealed(cat catalog.Catalog, err error) {
	c.T.Helper()
	if !errors.Is(err, cluster.ErrLacksEntries) {
		c.T.Errorf("a node got %v", err)
	}
	if _, err := Visit(c.Ctx, cat, c.Store); !errors.Is(err, cluster.ErrMismatch) {
		c.T.Errorf("a tool got %v", err)
	}
}

func TestARollbackIsNoticedThoughTheSegmentOfItsLastCommitsIsLost(t *testing.T) {
	for name, notice := range map[string]func(*claimer, *catalog.Memory, *witness.Log) error{
		"by a stopped broker's statement": func(c *claimer, old *catalog.Memory, seen *witness.Log) error {
			c.leave(seen)
			_, err := c.startOn(old, c.Store)
			return err
		},
		"by the broker that rolls forward": func(c *claimer, old *catalog.Memory, seen *witness.Log) error {
			member := must(cluster.Join(c.Ctx, old, c.Store))
			_, err := Open(c.Ctx, cataloglog.Config{Catalog: member.Catalog(), Store: c.Store, Cluster: member, Logger: quiet}, Witness{Log: seen})
			return err
		},
		"by a broker after another has rolled forward": func(c *claimer, old *catalog.Memory, seen *witness.Log) error {
			return VerifyWitnessed(c.Ctx, must(c.startOn(old, c.Store)).member, seen)
		},
		"by a broker that has seen the position given out again": func(c *claimer, old *catalog.Memory, seen *witness.Log) error {
			member := must(c.startOn(old, c.Store)).member
			c.era, _ = member.CurrentEra()
			c.tip = must(lane.Log{Catalog: old}.ReadNewest(c.Ctx, c.band))
			opener := c.band.Opener(c.tip, 0, 0)
			c.tip = opener
			c.committed = opener.Position
			for _, e := range []*lane.BandEntry{opener, c.claim(), c.claim()} {
				must(old.Commit(c.Ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(c.band.Key(e.Position), e.Encode())}}))
				seen.Committed(e)
			}
			return VerifyWitnessed(c.Ctx, member, seen)
		},
	} {
		for count := 1; count <= 2; count++ {
			t.Run(name, func(t *testing.T) {
				eachLoss(t, func(c *claimer, lose func(string)) {
					old, seen := c.rollBackPastALoss(count, lose)
					c.wantSealed(old, notice(c, old, seen))
				})
			})
		}
	}
}

func TestWhatABrokerSawSealsNoCatalogThatHasItOrNeedNot(t *testing.T) {
	for name, happen := range map[string]func(*claimer, *catalog.Memory, *topic.Registry) catalog.Catalog{
		"it is rolled forward": func(_ *claimer, old *catalog.Memory, _ *topic.Registry) catalog.Catalog { return old },
		"it is trimmed": func(c *claimer, _ *catalog.Memory, _ *topic.Registry) catalog.Catalog {
			seen := c.tip.Position
			c.open()
			c.Write(c.Member, catalog.Delete(catalog.Key(c.band.Key(seen))))
			return c.Catalog
		},
		"it is damaged": func(c *claimer, _ *catalog.Memory, _ *topic.Registry) catalog.Catalog {
			c.Write(c.Member, catalog.Put(c.band.Key(c.tip.Position), []byte("damaged")))
			return c.Catalog
		},
		"its band is dropped": func(c *claimer, _ *catalog.Memory, topics *topic.Registry) catalog.Catalog {
			must(0, topics.Delete(c.Ctx, topics.Current().ByName("t").ID))
			c.Write(c.Member, catalog.Delete(c.band.After(0)))
			return c.Catalog
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				topics := must(topic.Open(s.Ctx, s.Catalog, s.Member, quiet))
				c := s.newClaimer(1)
				old, seen := c.rollBackPastALoss(2, func(string) {})
				c.leave(seen)
				member := must(c.startOn(happen(c, old, topics), c.Store)).member
				era, _ := member.CurrentEra()
				before := len(seen.Unverified(era))
				must(0, c.verifyAsABroker(member, seen))
				if after := len(seen.Unverified(era)); before != 1 || after != 0 {
					t.Errorf("%d claims were unverified, and %d still are", before, after)
				}
			})
		})
	}
}

// Catalog and bucket are the same as after that crash.
func TestARollbackPastALostSegmentIsNoticedThoughEveryBrokerDied(t *testing.T) {
	eachLoss(t, func(c *claimer, lose func(string)) {
		old := catalogtest.Copy(c.T, c.Catalog)
		lost, later := c.claim(), c.claim()
		c.commit(lost)
		c.commit(later)
		lose(lost.Object())
		var verdict error
		if _, err := c.startOn(old, c.Store); err == nil {
			verdict = errors.New("a node serves a catalog that lacks two acknowledged segments")
		}
		knownbug.Shows(c.T, verdict)
	})
}
