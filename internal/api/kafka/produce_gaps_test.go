package kafka

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// knowingNobody makes the log refuse each batch that neither is a first one nor resumes.
// The first ones fail too.
func (f *fixture) knowingNobody() {
	f.log.judge = func(b *ingest.Batch) error {
		switch {
		case b.Resumes:
			return nil
		case b.Sequence == 0:
			return ingest.ErrRefused
		}
		return lane.ErrUnknownProducer
	}
}

func (f *fixture) sequenced(sequence, leaderEpoch int32) *kmsg.ProduceRequest {
	return f.produce(edited(batchOf("x"), func(b *kmsg.RecordBatch) {
		b.ProducerID, b.ProducerEpoch, b.FirstSequence, b.PartitionLeaderEpoch = 1, 0, sequence, leaderEpoch
	}))
}

func TestAnUnknownProducerResumesWithTheEarliestBatchThatItRetries(t *testing.T) {
	for _, c := range []struct {
		name, software string
		refused        []int32
		resumed        int32
	}{
		{"one batch", "apache-kafka-java", []int32{7}, 7},
		{"several in flight", "apache-kafka-java", []int32{7, 8, 9, 8, 9}, 7},
		{"a later one first", "apache-kafka-java", []int32{8, 7, 8, 8}, 7},
		{"librdkafka", "librdkafka", []int32{7, 7, 7, 7}, 7},
	} {
		f := newFixture(t)
		f.knowingNobody()
		conn := f.dialWith(c.software, "4.4.0")
		for i, sequence := range c.refused {
			got := produced(ask[*kmsg.ProduceResponse](conn, f.sequenced(sequence, -1)))[0]
			expect(t, fmt.Sprint(c.name, ": the error of attempt ", i), got.ErrorCode, kerr.NotLeaderForPartition.Code)
		}
		got := produced(ask[*kmsg.ProduceResponse](conn, f.sequenced(c.resumed, -1)))[0]
		expect(t, c.name+": the last error", got.ErrorCode, 0)
	}
}

func TestALaterBatchDoesNotOvertakeAFirstOneThatFails(t *testing.T) {
	f := newFixture(t)
	f.knowingNobody()
	c := f.dial()
	expectRefused(t, produced(ask[*kmsg.ProduceResponse](c, f.sequenced(1, -1)))[0], kerr.NotLeaderForPartition)
	for range 3 {
		f.log.pause()
		c.send(f.sequenced(0, -1))
		c.send(f.sequenced(1, -1))
		f.await("both are in flight", func() bool { return f.log.holding() == 2 })
		f.log.resume()
		for range 2 {
			expectRefused(t, produced(c.receive())[0], kerr.NotLeaderForPartition)
		}
	}
}

// KafkaJS sends no ApiVersions, except to its first broker.
func TestKafkaJSIsKnownByItsBatchesAndResumesAtOnce(t *testing.T) {
	f := newFixture(t)
	f.knowingNobody()
	for leaderEpoch, want := range map[int32]int16{0: 0, -1: kerr.NotLeaderForPartition.Code} {
		req := f.sequenced(7, leaderEpoch)
		req.Version = kafkaJSProduce
		expect(t, fmt.Sprint("the error with leader epoch ", leaderEpoch), produced(ask[*kmsg.ProduceResponse](f.dial(), req))[0].ErrorCode, want)
	}
}

// Sarama set to Kafka 2.1 with no ApiVersions sends what KafkaJS does.
func TestAClientThatLooksLikeKafkaJSDoesNotOvertakeItsFirstBatch(t *testing.T) {
	f := newFixture(t)
	f.knowingNobody()
	c := f.dial()
	for sequence := range int32(2) {
		req := f.sequenced(sequence, 0)
		req.Version = kafkaJSProduce
		got := produced(ask[*kmsg.ProduceResponse](c, req))[0]
		expect(t, fmt.Sprint("the error of batch ", sequence), got.ErrorCode, kerr.NotLeaderForPartition.Code)
	}
}
