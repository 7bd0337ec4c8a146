package upkeep

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/node/clock"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const day = 24 * time.Hour

// Each clock jumps while its node runs, and the node is then restarted with it.
func TestOneClockADayAheadOrBehindExpiresNothingEarly(t *testing.T) {
	tier.Slow(t)
	for _, node := range []string{"broker-0", "compactor-0", "catalog-0", "store-0", "store-1"} {
		t.Run(node, func(t *testing.T) {
			t.Parallel()
			options := harness.Options{Brokers: 1, Compactors: 1, Grace: 4 * time.Second, WrongClocks: true}
			if node == "store-1" {
				options.Stores = 2 // so that one endpoint answers with two clocks
			}
			c := harness.Start(t, options)
			began, admin := time.Now(), kadm.NewClient(c.Client())
			feeds := map[string]*harness.Feed{}
			// A lane's time never falls, so only a new lane could show one that is behind.
			write := func(topic string) {
				feeds[topic] = c.Feed(topic, lane.Slots, "retention.ms=3600000")
				for _, feed := range feeds {
					harness.Must(t, feed.Send(100))
				}
			}
			write("before")
			for name, shift := range map[string]time.Duration{"ahead": day, "behind": -day} {
				c.SetClock(node, shift)
				write(name + "_jumped")
				awaitExpiry(t, c, admin, name+"_canary1")
				c.Restart(node)
				write(name + "_restarted")
				awaitExpiry(t, c, admin, name+"_canary2")
				awaitAlarm(t, c, node, shift)
			}
			for topic, feed := range feeds {
				if moved := starts(t, admin, topic); len(moved) > 0 {
					t.Fatalf("%s has expired up to %v", topic, moved)
				}
				expectDatedSince(t, c, feed, topic, began)
				expectStream(t, c, feed, topic)
			}
			_, err := c.Check()
			harness.Must(t, err)
		})
	}
}

// awaitExpiry shows that retention is at work, so that it was not idleness that
// spared the other topics.
func awaitExpiry(t *testing.T, c *harness.Cluster, admin *kadm.Client, topic string) {
	t.Helper()
	feed := c.Feed(topic, lane.Slots, "retention.ms=1000")
	harness.Must(t, feed.Send(10))
	harness.Eventually(t, func() error {
		if ends, _ := feed.Acked(); !maps.Equal(starts(t, admin, topic), ends) {
			return fmt.Errorf("%s has not expired", topic)
		}
		return nil
	})
}

func awaitAlarm(t *testing.T, c *harness.Cluster, node string, shift time.Duration) {
	t.Helper()
	witness := "broker-0"
	if node == "compactor-0" {
		witness = node
	}
	harness.Eventually(t, func() error {
		if skew := c.Metrics(witness).Sum("tarn_clock_skew_seconds"); math.Abs(skew-shift.Seconds()) > clock.Slack.Seconds() {
			return fmt.Errorf("%s reports a skew of %v s, not %v", witness, skew, shift)
		}
		return nil
	})
}

func expectDatedSince(t *testing.T, c *harness.Cluster, feed *harness.Feed, topic string, began time.Time) {
	t.Helper()
	expect := func(what string, at time.Time) {
		if at.Before(began.Add(-clock.Slack)) || time.Until(at) > clock.Slack {
			t.Errorf("%s of %s is dated %v", what, topic, at)
		}
	}
	for _, file := range awaitTable(t, c, feed, topic).Files {
		for _, stats := range file.Stats {
			if stats.ID == column.CommitTimeID {
				expect("an event", time.UnixMicro(int64(binary.LittleEndian.Uint64(stats.Lower))))
				expect("an event", time.UnixMicro(int64(binary.LittleEndian.Uint64(stats.Upper))))
			}
		}
	}
	table, err := c.Tables().Load(t.Context(), "tables."+topic)
	harness.Must(t, err)
	expect("the snapshot", time.UnixMilli(table.Metadata.Current().TimeMs))
}

// Here every clock moves, so a day has really passed.
func TestQuietLaneForgetsItsProducersAfterADay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{
		Brokers: 1, Compactors: 1, Grace: 4 * time.Second, WrongClocks: true, Flags: brokerFlags("--checkpoint-entries=4"),
	})
	feed, store, cat := c.Feed("orders", 5), c.Store(), dialCatalog(t, c)
	for len(keys(t, cat, lane.CheckpointPrefix)) == 0 {
		harness.Must(t, feed.Send(10))
	}
	awaitTable(t, c, feed, "orders")

	for _, node := range c.Info().Nodes {
		c.SetClock(node.Name, lane.ForgetAfter+time.Minute)
	}
	harness.Eventually(t, func() error {
		if objects, entries := list(t, store, lane.Folder), keys(t, cat, lane.BandPrefix); len(objects) > 0 || len(entries) != 1 {
			return fmt.Errorf("the lane has %d objects and %d entries", len(objects), len(entries))
		}
		return nil
	})
	expectStream(t, c, feed, "orders")

	// The broker still has the producer in its memory, and its successor must be
	// able to follow what it writes.
	harness.Must(t, feed.Send(10))
	c.Restart("broker-0")
	harness.Must(t, feed.Send(10))
	awaitTable(t, c, feed, "orders")
	expectStream(t, c, feed, "orders")
	_, err := c.Check()
	harness.Must(t, err)
}
