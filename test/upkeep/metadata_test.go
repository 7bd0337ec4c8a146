package upkeep

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestIdleTableWithDamagedManifestsRepairsItself(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: time.Hour})
	c.SetStoreProfile("none") // or a late PUT could undo the damage
	feed, store := c.Feed("orders", 30), c.Store()
	harness.Must(t, feed.Send(3000))
	for _, object := range awaitTable(t, c, feed, "orders").Objects {
		if strings.HasSuffix(object, "-m0.avro") {
			data, err := store.Get(t.Context(), object, objstore.Whole)
			harness.Must(t, err)
			data[len(data)-40] ^= 4
			harness.Must(t, store.Put(t.Context(), object, data))
		}
	}

	harness.Eventually(t, func() error {
		if c.Sum(up.Compactor, "tarn_commit_metadata_rebuilds_total") == 0 {
			return errors.New("nothing was rebuilt")
		}
		return nil
	})
	awaitTable(t, c, feed, "orders")
	harness.Must(t, feed.Send(500))
	live, err := c.Tables().Read(t.Context(), "live.orders")
	if _, acked := feed.Acked(); err == nil && live.Digest != acked {
		err = fmt.Errorf("live holds %+v of %+v", live.Digest, acked)
	}
	harness.Must(t, err)
	awaitTable(t, c, feed, "orders")
	_, err = c.Check()
	harness.Must(t, err)
}
