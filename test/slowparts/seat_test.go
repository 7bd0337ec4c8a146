package slowparts

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const writtenEvents = "tarn_ingest_records_total"

// stall stops a node for half of the time, in pauses too short to lose its lease, until stop is called.
func stall(t *testing.T, c *harness.Cluster, name string) (stop func()) {
	const pause = 200 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	var stalling sync.WaitGroup
	stalling.Go(func() {
		for backoff.Sleep(ctx, pause) == nil {
			stopped := c.Up.Signal(name, syscall.SIGSTOP)
			time.Sleep(pause)
			if resumed := c.Up.Signal(name, syscall.SIGCONT); stopped != nil || resumed != nil {
				t.Errorf("stalling %s: %v, %v", name, stopped, resumed)
			}
		}
	})
	stop = func() {
		cancel()
		stalling.Wait()
	}
	t.Cleanup(stop)
	return stop
}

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

	stopStalls := stall(t, c, seat)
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
