package stream

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The broker has room for 12 MiB of compressed page groups, and the table has three times that.
func TestAReplayOfMorePageGroupsThanABrokerCanHold(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{
		Brokers: 1, Compactors: 1, Grace: 2 * time.Second,
		Flags: map[up.Role][]string{up.Broker: {"--memory-mib", "192"}},
	})
	feed := c.Feed("orders", 40)
	c.Kill("compactor-0") // so that one fold takes it all
	for range 6 {
		harness.Must(t, feed.Send(20_000))
	}
	c.Restart("compactor-0")
	c.ForgetSegments("broker-0")

	var got harness.Digest
	c.Stream("orders", func(r *kgo.Record) { got.Add(r) })
	if _, acked := feed.Acked(); got != acked {
		t.Errorf("read %+v of %+v", got, acked)
	}
}
