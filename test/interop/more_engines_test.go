package interop

import (
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestPolarsAndClickHouseReadBothNamespaces(t *testing.T) {
	tier.Outside(t)
	for _, name := range []string{"Polars", "ClickHouse"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Compactors: 1})
			feed := c.Feed("orders", 30)
			harness.Must(t, feed.Send(2000))
			awaitCommit(t, c, feed)
			_, committed := feed.Acked()
			e := startEngine(t, c, name)

			c.Kill("compactor-0")
			for range 2 {
				harness.Must(t, feed.Send(1000))
				_, acked := feed.Acked()
				e.expect(acked, "scan", "live.orders")
				e.expect(committed, "scan", "tables.orders")
			}
		})
	}
}

func TestSparkStreamsATopicAsKafka(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 3, Compactors: 1})
	feed := c.Feed("orders", 50)
	harness.Must(t, feed.Send(2000))
	awaitCommit(t, c, feed)
	spark := startEngine(t, c, "SparkOnKafka")
	spark.do("follow", strings.Join(c.Info().Kafka, ","))
	for _, victim := range []string{"broker-0", "broker-1"} {
		_, acked := feed.Acked()
		spark.expect(acked, "streamed")
		c.Kill(victim)
		harness.Must(t, feed.Send(1000))
	}
	_, acked := feed.Acked()
	spark.expect(acked, "streamed")
}
