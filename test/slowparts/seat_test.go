package slowparts

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const writtenEvents = "tarn_ingest_records_total"

func TestAStallingSeatLosesItsWorkUntilItRecovers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 3})
	feed := c.Feed("orders", 4)
	harness.Must(t, feed.Send(200))
	stopFlow := feed.Flow(20)
	var seat string
	for _, b := range c.Info().Role(up.Broker) {
		if seat == "" || c.Metrics(b.Name).Sum(writtenEvents) > c.Metrics(seat).Sum(writtenEvents) {
			seat = b.Name
		}
	}
	awaitState := func(state string) {
		t.Helper()
		line := regexp.MustCompile(seat + ` +broker +` + state)
		harness.Eventually(t, func() error {
			if list := c.Run("node", "list"); !line.MatchString(list) {
				return fmt.Errorf("%s is not %q:\n%s", seat, state, list)
			}
			return nil
		})
	}

	stopStalls := c.Stall(seat)
	awaitState(`0% +avoided for being slow \(\w+: \d+ ms, against \d+ ms for its peers\)`)
	harness.Eventually(t, func() error {
		before := c.Metrics(seat).Sum(writtenEvents)
		harness.Must(t, feed.Send(200))
		if n := c.Metrics(seat).Sum(writtenEvents) - before; n > 0 {
			return fmt.Errorf("the slow broker wrote %v events", n)
		}
		if c.Sum(up.Broker, "tarn_node_avoided", "node", seat) == 0 || c.Metrics(seat).Sum("tarn_node_share_percent") != 0 {
			return fmt.Errorf("the metrics do not say that %s is avoided", seat)
		}
		return nil
	})
	stopStalls()
	awaitState(`100% +healthy`)

	stopFlow()
	var read harness.Digest
	c.Stream("orders", func(r *kgo.Record) { read.Add(r) })
	if _, acked := feed.Acked(); read != acked {
		t.Errorf("read %+v of %+v", read, acked)
	}
}
