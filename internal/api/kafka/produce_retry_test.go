package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// storedWithOtherTimestamps makes the log take each batch for a retry with new timestamps.
func (f *fixture) storedWithOtherTimestamps() {
	f.log.judge = func(b *ingest.Batch) error {
		if b.Restamping != ingest.KeepsTimestamps {
			return nil
		}
		return ingest.ErrUnknown
	}
}

func TestOnlyKafkaJSAndSaramaMayGiveARetryNewTimestamps(t *testing.T) {
	f := newFixture(t)
	f.storedWithOtherTimestamps()
	unknown := kerr.RequestTimedOut.Code
	for _, c := range []struct {
		software    string
		conn        *client
		leaderEpoch int32
		want        int16
	}{
		{"KafkaJS's first connection", f.dialWith("", ""), 0, 0},
		{"KafkaJS or Sarama without ApiVersions", f.dial(), 0, 0},
		{"Sarama", f.dialWith("sarama", "1.62.0"), 0, 0},
		{"franz-go without ApiVersions", f.dial(), -1, unknown},
		{"Java", f.dialWith("apache-kafka-java", "4.4.0"), -1, unknown},
		{"kafka-python", f.dialWith("kafka-python", "3.0.12"), 0, unknown},
		{"librdkafka", f.dialWith("librdkafka", "2.16.1"), 0, unknown},
	} {
		got := produced(ask[*kmsg.ProduceResponse](c.conn, f.sequenced(0, c.leaderEpoch)))[0]
		expect(t, "the error of "+c.software, got.ErrorCode, c.want)
	}
}

// storedWithVariousTimestamps makes the log take each batch for a retry whose events were each stamped anew.
func (f *fixture) storedWithVariousTimestamps() {
	f.log.judge = func(b *ingest.Batch) error {
		if b.Restamping != ingest.RestampsEach {
			return ingest.ErrUnknown
		}
		return nil
	}
}

// retryStampedApart sends a batch as both Sarama and KafkaJS can, and returns its error code.
func (f *fixture) retryStampedApart(conn *client, timeoutMillis int32, maxTimestamp int64) int16 {
	req := f.produce(edited(batchOf("x"), func(b *kmsg.RecordBatch) {
		b.ProducerID, b.ProducerEpoch, b.FirstSequence, b.PartitionLeaderEpoch = 1, 0, 0, 0
		b.MaxTimestamp = maxTimestamp
	}))
	req.Version, req.TimeoutMillis = kafkaJSProduce, timeoutMillis
	return produced(ask[*kmsg.ProduceResponse](conn, req))[0].ErrorCode
}

// A client without a name may be a KafkaJS that has given the numbers to later events, or a Sarama with a true retry.
func TestARetryWhoseEventsAreEachStampedAnewIsNeverRefused(t *testing.T) {
	f := newFixture(t)
	f.storedWithVariousTimestamps()
	unknown := kerr.RequestTimedOut.Code
	for _, c := range []struct {
		software      string
		conn          *client
		timeoutMillis int32
		maxTimestamp  int64
		want          int16
	}{
		{"KafkaJS", f.dial(), 30_000, 1, unknown},
		{"KafkaJS with Sarama's timeout", f.dial(), 10_000, 1, unknown},
		{"KafkaJS with Sarama's client id", f.dialAs("sarama"), 5_000, 1, unknown},
		{"a Sarama without a name, with its own client id and timeout", f.dialAs("billing"), 5_000, 1, unknown},
		{"an older Sarama, whose batch has no greatest timestamp", f.dial(), 30_000, -1, 0},
		{"a Sarama that names itself", f.dialWith("sarama", "1.62.0"), 30_000, 1, 0},
	} {
		expect(t, "the error of "+c.software, f.retryStampedApart(c.conn, c.timeoutMillis, c.maxTimestamp), c.want)
	}
}

func TestABatchSaysWhoseItIsAndWhetherThatUserMayRead(t *testing.T) {
	s := newSecured(t)
	seen := make(chan ingest.Batch, 1)
	s.log.judge = func(b *ingest.Batch) error {
		seen <- *b
		return nil
	}
	bob := s.bob()
	send := func() ingest.Batch {
		req := s.sequenced(0, -1)
		expect(t, "producing", produced(ask[*kmsg.ProduceResponse](bob, req))[0].ErrorCode, 0)
		return <-seen
	}
	first := send()
	expect(t, "the author", first.Author, record.AuthorOf("bob"))
	expect(t, "whether bob may only write", first.WriteOnly, false)
	s.add(bobs(access.Deny, access.Read, access.Topic("t")))
	s.await("bob may only write", func() bool { return send().WriteOnly })
}

func TestATopicsRulesDoNotRefuseTheRetryOfAStoredBatch(t *testing.T) {
	for refused, config := range map[*kerr.Error]topic.Config{
		kerr.InvalidTimestamp: {"message.timestamp.before.max.ms": "1000"},
		kerr.InvalidRecord:    {topic.CleanupPolicy: "compact"},
		kerr.MessageTooLarge:  {topic.MaxMessageBytes: "10"},
	} {
		f := newFixture(t)
		f.topic = must(f.cfg.Topics.Create(t.Context(), topic.Spec{Name: "strict", Partitions: 1, Config: config}))
		c := f.dial()
		expect(t, "a new batch", produced(ask[kmsg.Response](c, f.sequenced(0, -1)))[0].ErrorCode, refused.Code)
		f.log.locked(func() { f.log.judge = func(*ingest.Batch) error { return nil } })
		expect(t, "a stored one", produced(ask[kmsg.Response](c, f.sequenced(0, -1)))[0].ErrorCode, 0)
	}
}
