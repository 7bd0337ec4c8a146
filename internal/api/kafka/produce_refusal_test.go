package kafka

import (
	"encoding/binary"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/steering"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// overtaking returns a fixture that refuses every batch.
func overtaking(t *testing.T) *fixture {
	f := newFixture(t)
	f.log.judge = func(*ingest.Batch) error { return ingest.ErrOvertaken }
	return f
}

func codeOf(c *client, request *kmsg.ProduceRequest) int16 {
	return produced(ask[*kmsg.ProduceResponse](c, request))[0].ErrorCode
}

// With retries=0 it fails the events after this error, and looks for the leader after the close.
func TestALibrdkafkaThatIsVeryOldIsNotMadeToSendAnOvertakenBatchAgain(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"1.4.4", "1.5.0", "1.5.3"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			f := overtaking(t)
			c := f.dialWith("librdkafka", version)
			expect(t, "the refusal", codeOf(c, f.produce(batchOf("x"))), kerr.NotEnoughReplicas.Code)
			c.expectClosed()
		})
	}
}

func TestOnlyALibrdkafkaWithoutANameIsTakenForOne(t *testing.T) {
	t.Parallel()
	f := overtaking(t)
	for leaderEpoch, want := range map[int32]*kerr.Error{0: kerr.NotEnoughReplicas, -1: kerr.NotLeaderForPartition} {
		c := f.dial()
		ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 0})
		batch := batchOf("x")
		const leaderEpochAt = 12 // it is outside the checksum
		binary.BigEndian.PutUint32(batch[leaderEpochAt:], uint32(leaderEpoch))
		request := f.produce(batch)
		request.Version = 3
		expect(t, "the refusal", codeOf(c, request), want.Code)
	}
}

// This goes round the socket, so that no close can come between a refusal and what follows it.
func TestAProducerIsSentToTheLeaderOnlyOnceItHasRetried(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]struct {
		topic     string
		partition int32
		batch     []byte
		want      *kerr.Error
	}{
		"the same event":        {"t", 0, batchOf("x"), kerr.NotLeaderForPartition},
		"with another behind":   {"t", 0, batchOf("x", "y"), kerr.NotLeaderForPartition},
		"another of that time":  {"t", 0, batchOf("y"), kerr.NotEnoughReplicas},
		"for another partition": {"t", 1, batchOf("x"), kerr.NotEnoughReplicas},
		"for another topic":     {"u", 0, batchOf("x"), kerr.NotEnoughReplicas},
	} {
		c := &conn{}
		c.client.NoticeAPIVersions(3, "librdkafka", "1.5.0")
		c.retryWatch.noteRefused(batchStart{}) // the first starts the timer
		refuse := func(name string, partition int32, wire []byte) *kerr.Error {
			p := &produceCall{acks: -1, topics: []produceTopic{{topicRef{name: name}, 1}}}
			p.Batches = []ingest.Batch{{Partition: partition, Batch: must(record.Parse(wire, len(wire)))}}
			r, b := &request{produce: p}, &p.Batches[0]
			c.watchRetries(r)
			b.Err = ingest.ErrOvertaken
			c.countRetry(r, b, p.startOf(0))
			return errorKind(b.Err)
		}
		expect(t, "the first refusal", refuse("t", 0, batchOf("x")), kerr.NotEnoughReplicas)
		expect(t, name, refuse(next.topic, next.partition, next.batch), next.want)
		if next.want == kerr.NotLeaderForPartition {
			c.closeUnlessRetrying() // it has no socket to close
			expect(t, "a new event after "+name, refuse("t", 2, batchOf("z")), kerr.NotLeaderForPartition)
		}
	}
}

func TestTheRetryOfABatchThatWasNotParsedIsRecognised(t *testing.T) {
	t.Parallel()
	wire := batchOf("x")
	unparsed := ingest.Batch{Batch: record.Batch{Records: wire}, Err: steering.ErrMoved}
	noteUnsequenced(&unparsed, wire)
	got, _ := firstEvent(&unparsed)
	want, ok := firstEvent(&ingest.Batch{Batch: must(record.Parse(wire, len(wire)))})
	expect(t, "it has a first event", ok, true)
	expect(t, "its first event", got, want)
}

func TestAVeryOldLibrdkafkaIsToldOfOtherErrorsAsTheyAre(t *testing.T) {
	t.Parallel()
	expect(t, "in doubt", failureCode(t, "librdkafka", "1.5.0", ingest.ErrUnknown), kerr.RequestTimedOut.Code)
	expect(t, "a deleted topic", failureCode(t, "librdkafka", "1.5.0", topic.ErrNotFound), kerr.UnknownTopicOrPartition.Code)
}
