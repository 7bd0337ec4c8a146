package kafka

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/route"
	"github.com/tarnhq/tarn/test/knownbug"
)

// overtakenCode returns what a client is told of a batch that a later one has overtaken.
func overtakenCode(t *testing.T, software, version string) int16 {
	return failureCode(t, software, version, ingest.ErrOvertaken)
}

// failureCode returns what a client is told of a batch that has no sequence number, and fails with err.
func failureCode(t *testing.T, software, version string, err error) int16 {
	f := newFixture(t)
	f.log.judge = func(*ingest.Batch) error { return err }
	c := f.dial()
	ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: version})
	return produced(ask[*kmsg.ProduceResponse](c, f.produce(batchOf("x"))))[0].ErrorCode
}

// librdkafka does not count a retry after NOT_LEADER_OR_FOLLOWER, so retries=0 does not prevent it.
func TestLibrdkafkaWithoutRetriesIsNotMadeToSendAnOvertakenBatchAgain(t *testing.T) {
	t.Parallel()
	expect(t, "Java's refusal", overtakenCode(t, "apache-kafka-java", "4.1.0"), kerr.NotLeaderForPartition.Code)
	expect(t, "librdkafka's refusal", overtakenCode(t, "librdkafka", "2.16.0"), kerr.KafkaStorageError.Code)
}

func TestLibrdkafkaCountsItsRetryAfterAnyRefusal(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"1.6.0", "2.0.2", "2.16.0"} {
		expect(t, version+" at a move", overtakenCode(t, "librdkafka", version), kerr.KafkaStorageError.Code)
		expect(t, version+" under overload", failureCode(t, "librdkafka", version, ingest.ErrRefused), kerr.KafkaStorageError.Code)
		// It would take a storage error to mean that nothing was written.
		expect(t, version+" in doubt", failureCode(t, "librdkafka", version, ingest.ErrUnknown), kerr.RequestTimedOut.Code)
	}
}

func TestARenamedLibrdkafkaIsNotMadeToSendAnOvertakenBatchAgain(t *testing.T) {
	t.Parallel()
	for software, version := range map[string]string{"renamed": "2.16.0", "an-application": "unknown", "a-binding-of-rdkafka": "0.15.0"} {
		expect(t, software, overtakenCode(t, software, version), kerr.KafkaStorageError.Code)
	}
	for _, software := range []string{"kgo", "sarama", "kafka-python"} {
		expect(t, software, overtakenCode(t, software, "2.16.0"), kerr.NotLeaderForPartition.Code)
	}
}

func TestALibrdkafkaThatIsVeryOldIsNotMadeToSendAnOvertakenBatchAgain(t *testing.T) {
	t.Parallel()
	var verdict error
	if overtakenCode(t, "librdkafka", "1.5.0") == kerr.NotLeaderForPartition.Code {
		verdict = errors.New("librdkafka will send the batch again, behind later ones, and report no error")
	}
	knownbug.Shows(t, verdict)
}

func TestLibrdkafkaCountsItsRetryOfABatchThatWasNotParsed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	c := f.dialWith("librdkafka", "2.16.0")
	large := zstdOf(batchOf(strings.Repeat("x", maxInflatedBytes*2/3)))
	got := produced(ask[*kmsg.ProduceResponse](c, f.produce(large, large)))
	expect(t, "a batch that is not decompressed", got[1].ErrorCode, kerr.KafkaStorageError.Code)

	f.topic = must(f.others.Create(t.Context(), topic.Spec{Name: "new", Partitions: 1}))
	f.catalog.CutOff(true)
	got = produced(ask[*kmsg.ProduceResponse](c, f.produce(batchOf("x"))))
	expect(t, "a batch whose topic cannot be looked up", got[0].ErrorCode, kerr.KafkaStorageError.Code)
	got = produced(ask[*kmsg.ProduceResponse](c, f.sequenced(0, 0)))
	expect(t, "the same with idempotence", got[0].ErrorCode, kerr.LeaderNotAvailable.Code)
}

// From 2.10 on, librdkafka hangs up on a broker that Metadata leaves out, and sends what that
// has not answered to another, even with retries=0. Some of it may have been written.
func TestLibrdkafkaWithoutRetriesIsNotMadeToRepeatWhatAPausedBrokerWrote(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	loseLease := f.announce(route.Broker{ID: 8})
	loseLease()
	f.announce(f.cfg.Router.Self())

	c := f.dialWith("librdkafka", "2.16.0")
	expect(t, "a write with no sequence number", produced(ask[*kmsg.ProduceResponse](c, f.produce(batchOf("x"))))[0].ErrorCode, 0)
	var verdict error
	if len(ask[*kmsg.MetadataResponse](c, metadataFor(12, "t")).Brokers) == 1 {
		verdict = errors.New("librdkafka will hang up on the silent broker, send its batches again, and report no error")
	}
	knownbug.Shows(t, verdict)
}

// The fixture's broker has started after its topic was made, and is never given the lane.
func TestARestartedBrokerRefusesOnlyClientsThatMetadataWillSendElsewhere(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.announce(route.Broker{ID: 8})
	f.log.judge = func(b *ingest.Batch) error {
		if id, _ := b.Topic.Place(b.Partition); b.Follows != nil && b.Follows.Left(id, time.Now()) {
			return ingest.ErrOvertaken
		}
		return nil
	}
	write := func(c *client, version int16) int16 {
		request := f.produce(batchOf("x"))
		request.Version = version
		return produced(ask[*kmsg.ProduceResponse](c, request))[0].ErrorCode
	}
	expect(t, "librdkafka", write(f.dialWith("librdkafka", "2.16.0"), 9), kerr.KafkaStorageError.Code)
	expect(t, "Java", write(f.dialWith("apache-kafka-java", "4.1.0"), 9), kerr.NotLeaderForPartition.Code)
	expect(t, "a client that is shown one leader", write(f.dial(), soleLeaderProduce), 0)
	expect(t, "Tarn's own tools", write(f.dialWith(labSoftware, "1"), 9), 0)
}

func TestARefusalAtOneMoveDoesNotEndTheProtectionAtTheNext(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var guard orderGuard
	routing := f.cfg.Router.From("")
	id, _ := f.topic.Place(0)
	stop := f.announce(f.cfg.Router.Self())
	for range 2 {
		stop()
		stop = f.announce(route.Broker{ID: 8})
		guard.review(&ingest.Batch{Topic: f.topic, Err: ingest.ErrOvertaken}, time.Now())
		expect(t, "the client insists after one refusal", guard.insists(id, routing), false)

		hourAgo := time.Now().Add(-time.Hour)
		guard.refused[id] = refusals{first: hourAgo, latest: hourAgo}

		stop()
		stop = f.announce(f.cfg.Router.Self())
		expect(t, "it insists once the lane is back", guard.insists(id, routing), false)
	}
}

func TestRefusalsAreForgottenThoughNothingWasSentBetweenTwoMoves(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var guard orderGuard
	routing := f.cfg.Router.From("")
	id, _ := f.topic.Place(0)
	stop := f.announce(f.cfg.Router.Self())
	moveTo := func(b route.Broker) {
		stop()
		stop = f.announce(b)
	}

	moveTo(route.Broker{ID: 8})
	guard.review(&ingest.Batch{Topic: f.topic, Err: ingest.ErrOvertaken}, time.Now().Add(time.Hour))
	expect(t, "the client insists after an hour of refusals", guard.insists(id, routing), true)
	moveTo(route.Broker{ID: 9})
	expect(t, "it still does when the lane moves on to a third broker", guard.insists(id, routing), true)

	moveTo(f.cfg.Router.Self())
	moveTo(route.Broker{ID: 8})
	expect(t, "it insists at the next move", guard.insists(id, routing), false)
}
