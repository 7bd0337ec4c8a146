package kafka

import (
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/route"
	"github.com/tarnhq/tarn/test/knownbug"
)

// The fixture's broker is never given the lane, so later batches may have been stored elsewhere.
func TestAnOvertakenBatchIsRefusedThoughItsClientSpeaksKafka2sProtocol(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.announce(route.Broker{ID: 8})
	f.log.judge = func(b *ingest.Batch) error {
		if id, _ := b.Topic.Place(b.Partition); b.Follows != nil && b.Follows.Left(id, time.Now()) {
			return ingest.ErrOvertaken
		}
		return nil
	}
	isWritten := func(c *client, version int16) bool {
		request := f.produce(batchOf("x"))
		request.Version = version
		return produced(ask[*kmsg.ProduceResponse](c, request))[0].ErrorCode == 0
	}
	expect(t, "whether Java's batch is written", isWritten(f.dialWith("apache-kafka-java", "4.1.0"), 9), false)
	var verdict error
	if isWritten(f.dial(), soleLeaderProduce) {
		verdict = errors.New("it is written behind later ones, with no error")
	}
	knownbug.Shows(t, verdict)
}

func TestAClientThatGoesOnSendingToTheOldBrokerKeepsItsOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	routing := f.cfg.Router.From("")
	id, _ := f.topic.Place(0)
	stop := f.announce(f.cfg.Router.Self())
	stop()
	f.announce(route.Broker{ID: 8})

	var guard orderGuard
	guard.review(&ingest.Batch{Topic: f.topic, Err: ingest.ErrOvertaken}, time.Now().Add(time.Hour))
	var verdict error
	if guard.insists(id, routing) {
		verdict = errors.New("after its refusals, an overtaken batch would be written")
	}
	knownbug.Shows(t, verdict)
}
