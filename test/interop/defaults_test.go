package interop

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// These show what goes wrong without the settings in the documents' snippets.

func TestSparkWithItsDefaultCacheSeesNewEventsInLive(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	orders := c.Feed("orders", 1)
	harness.Must(t, orders.Send(10))
	spark := startEngine(t, c, "SparkWithItsCache")
	spark.expect(harness.Digest{Rows: 10}, "count", "live.orders")

	harness.Must(t, orders.Send(10))
	var verdict error
	if rows := spark.do("count", "live.orders").Rows; rows != 20 {
		verdict = fmt.Errorf("live has %d rows of 20 acknowledged events", rows)
	}
	// The cache expires if the machine is so busy that 30 s pass between the two queries.
	knownbug.MayShow(t, verdict)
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
