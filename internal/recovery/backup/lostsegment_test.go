package backup

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/test/catalogtest"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestACatalogThatLacksAnUnreadableSegmentIsSealed(t *testing.T) {
	for _, later := range []int{1, 7} {
		synctest.Test(t, func(t *testing.T) {
			c := newScene(t).newClaimer(0)
			old := catalogtest.Copy(t, c.catalog)
			c.commit(c.claim())
			must(0, c.store.Put(c.ctx, c.tip.Object(), []byte("damaged")))
			for range later {
				c.commit(c.claim())
			}
			if _, err := c.startOn(old, c.store); !errors.Is(err, cluster.ErrLacksEntries) {
				t.Errorf("with %d later claims, a node got %v", later, err)
			}
		})
	}
}

func TestACatalogThatLacksAMissingSegmentIsSealedIfALaterClaimSawItCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old := catalogtest.Copy(t, c.catalog)
		c.commit(c.claim())
		must(0, c.store.Delete(c.ctx, c.tip.Object()))
		c.claim()
		if _, err := c.startOn(old, c.store); !errors.Is(err, cluster.ErrLacksEntries) {
			t.Errorf("a node got %v", err)
		}
	})
}

// eachLoss plays a scene for each way in which a segment's claims can be lost.
func eachLoss(t *testing.T, play func(c *claimer, lose func(object string))) {
	for name, lose := range map[string]func(*claimer, string) error{
		"missing": func(c *claimer, object string) error { return c.store.Delete(c.ctx, object) },
		"damaged": func(c *claimer, object string) error { return c.store.Put(c.ctx, object, []byte("damaged")) },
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
		must(c.startOn(c.catalog, c.store))
		c.tip = committed
		c.wantTip(c.catalog)
	})
}

// Catalog and bucket are the same as after that crash.
func TestAPutBackIsNoticedThoughTheSegmentOfItsLastCommitsIsLost(t *testing.T) {
	eachLoss(t, func(c *claimer, lose func(string)) {
		old := catalogtest.Copy(c.t, c.catalog)
		lost, later := c.claim(), c.claim()
		c.commit(lost)
		c.commit(later)
		lose(lost.Object())
		var verdict error
		if _, err := c.startOn(old, c.store); err == nil {
			verdict = errors.New("a node serves a catalog that lacks two acknowledged segments")
		}
		knownbug.Shows(c.t, verdict)
	})
}
