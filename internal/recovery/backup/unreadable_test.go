package backup

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/test/catalogtest"
)

func TestACatalogThatLacksAnUnreadableSegmentIsSealed(t *testing.T) {
	for _, later := range []int{0, 7} {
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
