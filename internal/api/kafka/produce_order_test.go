package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// overtakenCode returns what a client is told of a batch that a later one has overtaken.
func overtakenCode(t *testing.T, software, version string) int16 {
	f := newFixture(t)
	f.log.judge = func(*ingest.Batch) error { return ingest.ErrOvertaken }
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
