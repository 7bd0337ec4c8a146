package steering

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/kafka/quirk"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// Another broker, which has not heard of the return, would make it hang up on this one.
func TestABrokerThatWasJustAwayTakesNothingThatLibrdkafkaWouldRepeat(t *testing.T) {
	t.Parallel()
	c := &Conn{client: new(quirk.Client)}
	refused := func(software string, awayUntil time.Time, producer record.ProducerID) bool {
		c.controller = New(Config{Router: wasAway{until: awayUntil}})
		c.client.NoticeAPIVersions(3, software, "2.16.0")
		batches := []ingest.Batch{{Batch: record.Batch{Producer: producer}}}
		c.refuseWhileUnlisted(batches)
		return batches[0].Err != nil
	}
	still, longAgo := time.Now().Add(time.Hour), time.Now().Add(-time.Minute)
	expect(t, "refused as it returns", refused("librdkafka", still, record.NoProducer), true)
	expect(t, "refused later", refused("librdkafka", longAgo, record.NoProducer), false)
	expect(t, "refused with idempotence", refused("librdkafka", still, 7), false)
	expect(t, "another client is refused", refused("kgo", still, record.NoProducer), false)
}

// wasAway is the Router of a broker that was away until a time, and has another beside it.
type wasAway struct {
	Router
	until time.Time
}

func (r wasAway) AwaySince(moment time.Time) bool { return r.until.After(moment) }
func (wasAway) Self() route.Broker                { return route.Broker{ID: 7} }
func (wasAway) Current() *route.Table             { return &route.Table{Brokers: []route.Broker{{ID: 8}}} }

func expect[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
