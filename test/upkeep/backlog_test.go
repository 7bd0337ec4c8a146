package upkeep

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestWithoutCompactorsTheCatalogStaysSmallAndOnlyTopicsThatAreBehindAreRefused(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const checkpointEntries, maxBacklog = 4, 12
	c := harness.Start(t, harness.Options{Compactors: 1, Grace: 4 * time.Second, Flags: brokerFlags(
		fmt.Sprint("--checkpoint-entries=", checkpointEntries), fmt.Sprint("--max-backlog=", maxBacklog))})
	busy, neighbour, far := c.Feed("busy", 5), c.Feed("neighbour", 5), c.Feed("far", lane.Slots) // the first two share a lane
	cat := dialCatalog(t, c)
	c.Kill("compactor-0")

	refusals := func() float64 { return c.Sum(up.Broker, "tarn_ingest_failed_batches_total", "reason", "backlog") }
	stop, most := busy.Flow(20), 0
	harness.Eventually(t, func() error {
		if most = max(most, len(keys(t, cat, lane.BandPrefix))); refusals() == 0 {
			return errors.New("nothing is refused")
		}
		return nil
	})
	_, atRefusal := busy.Acked()
	if written := int(atRefusal.Rows / 20); most > written/2 {
		t.Errorf("the catalog held %d of %d entries at once", most, written)
	}

	harness.Must(t, errors.Join(neighbour.Send(20), far.Send(20)))
	for seen := refusals(); refusals() < seen+2; time.Sleep(50 * time.Millisecond) {
		if _, acked := busy.Acked(); acked.Rows > atRefusal.Rows+20 {
			t.Fatalf("the topic that is behind went on from %d events to %d", atRefusal.Rows, acked.Rows)
		}
	}
	report, err := c.Check()
	harness.Must(t, err)
	if report.TailEvents < atRefusal.Rows {
		t.Errorf("of %d events, the audit found:\n%s", atRefusal.Rows, report.Summary())
	}

	c.Restart("compactor-0")
	harness.Eventually(t, func() error {
		if _, acked := busy.Acked(); acked.Rows < atRefusal.Rows+200 {
			return errors.New("the topic is still refused")
		}
		return nil
	})
	stop()
	for topic, feed := range map[string]*harness.Feed{"busy": busy, "neighbour": neighbour, "far": far} {
		awaitTable(t, c, feed, topic)
		expectStream(t, c, feed, topic)
	}
}
