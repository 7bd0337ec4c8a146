package interop

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// These show what goes wrong without the settings in the documents' snippets.

// The cache hides new events for as long as the table is queried. That must end in an error that says what to set.
func TestSparkWithItsDefaultCacheIsToldThatLiveIsStale(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	feeds := map[string]*harness.Feed{"orders": c.Feed("orders", 1), "empty": c.Feed("empty", 1)}
	harness.Must(t, feeds["orders"].Send(10))
	spark := startEngine(t, c, "SparkWithItsCache")
	spark.expect(harness.Digest{Rows: 10}, "count", "live.orders")
	spark.expect(harness.Digest{}, "count", "live.empty")

	harness.Must(t, feeds["orders"].Send(10), feeds["empty"].Send(20))
	harness.Eventually(t, func() (stale error) {
		for name := range feeds {
			got, err := spark.try("count", "live."+name)
			switch {
			case err != nil && !strings.Contains(err.Error(), "cache-enabled=false"):
				t.Fatal(err)
			// The cache does expire if the machine is so busy that 30 s pass between two queries.
			case err == nil && got.Rows != 20:
				stale = fmt.Errorf("live.%s has %d rows of 20 acknowledged events", name, got.Rows)
			}
		}
		return stale
	})
}

// Whether DuckDB renews its keys in time is a race within DuckDB. Either way its answer must not be wrong.
func TestDuckDBWithItsDefaultsGivesNoWrongAnswerAfterItsKeysHaveExpired(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	const keyLife = 20 * time.Second
	c := harness.Start(t, harness.Options{Secure: true, Compactors: 1, Flags: map[up.Role][]string{up.Broker: {"--engine-key-life", keyLife.String()}}})
	orders := c.Feed("orders", 3)
	harness.Must(t, orders.Send(100))
	awaitCommit(t, c, orders)
	c.Run("acl", "allow", "ana", "read", "--topic", "orders")
	ana := c.AddUser("ana")
	duck := startEngine(t, c, "DuckDB", "TARN_PASSWORD="+ana.Password, "TARN_CA="+ana.CA)
	_, want := orders.Acked()
	duck.expect(want, "scan", "live.orders")

	time.Sleep(keyLife) // for all keys so far to expire
	got, err := duck.try("scan_with_own_renewal", "tables.orders", "10")
	if err == nil && got.Digest != want {
		t.Errorf("got %+v, want %+v or an error", got.Digest, want)
	}
}

func TestSparkWithItsDefaultCacheSeesTheNewestEvent(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	harness.Must(t, c.Feed("orders", 1).Send(1)) // the engine queries it as it starts
	spark := startEngine(t, c, "SparkWithItsCache")
	topics := 0
	// On a machine so busy that the cache expires between two queries, the scene is set again.
	harness.Eventually(t, func() error {
		topics++
		name := fmt.Sprint("orders", topics)
		feed := c.Feed(name, 1)
		harness.Must(t, feed.Send(10))
		spark.expect(harness.Digest{Rows: 10}, "count", "live."+name)
		harness.Must(t, feed.Send(10))
		got, err := spark.try("count", "live."+name)
		if err == nil && got.Rows == 20 {
			err = errors.New("the new events show: if they always do, this limit has ended")
		}
		if err == nil {
			knownbug.Shows(t, fmt.Errorf("live.%s has %d rows of 20 acknowledged events", name, got.Rows))
		}
		return err
	})
}
