package clients

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestOtherClientsReplayACompactedTopic(t *testing.T) {
	tier.Outside(t)
	for name, client := range otherHoleClients(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: 2 * time.Second})
			want := compactedEvents(t, c)
			if got := client.start(t, c).awaitAll(t, want); !slices.Equal(got, want) {
				t.Errorf("the client read\n%v, want\n%v", got, want)
			}
		})
	}
}

// compactedEvents fills a compacted topic, and returns the last event of each key once only those are left.
func compactedEvents(t *testing.T, c *harness.Cluster) (left []event) {
	c.CreateTopic(topic, 1, "cleanup.policy=compact", "max.compaction.lag.ms=1")
	var records []*kgo.Record
	last := map[int]*kgo.Record{}
	for i := range 5000 {
		key := i * i / 500_000 // ever shorter gaps
		last[key] = &kgo.Record{Topic: topic, Key: fmt.Append(nil, key), Value: fmt.Append(nil, "event-", i)}
		records = append(records, last[key])
	}
	harness.Must(t, c.Client().ProduceSync(withTimeout(t), records...).FirstErr())
	for _, r := range last {
		left = append(left, event{place{0, r.Offset}, string(r.Value)})
	}
	slices.SortFunc(left, func(a, b event) int { return cmp.Compare(a.offset, b.offset) })
	harness.Eventually(t, func() error {
		events := 0
		c.Stream(topic, func(*kgo.Record) { events++ })
		if events != len(left) {
			return fmt.Errorf("the topic has %d events of %d keys", events, len(left))
		}
		return nil
	})
	return left
}
