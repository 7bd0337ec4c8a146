package restore

import (
	"os"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestARestoreKeepsQuotas(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1})
	want := c.Run("quota", "set", "--client-id", "backfill", "--produce", "1MB")
	// This is acknowledged only once the bucket has it, and so all that came before.
	harness.Must(t, c.Feed("orders", 1, "ack.after.transcript=true").Send(1))

	c.Kill("catalog-0")
	harness.Must(t, os.RemoveAll(c.Node("catalog-0").Dir))
	harness.Must(t, c.Up.Release("catalog-0"))
	awaitRefusal(t, c, "broker-0")
	_, accept := restore(t, c)
	accept()
	if got := c.Run("quota", "list"); got != want {
		t.Errorf("the quotas are:\n%s\nand were:\n%s", got, want)
	}
}
