package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAnOffsetFetchThatFailsGetsAnErrorAfterWhichItsClientAsksAgain(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		library, version string
		want             *kerr.Error
	}{
		{"librdkafka", "2.16.1", kerr.KafkaStorageError},
		{"confluent-kafka-python", "2.6.1-rdkafka-2.6.1", kerr.KafkaStorageError},
		{"billing-service", "1", kerr.CoordinatorLoadInProgress}, // it may be librdkafka under another name
		{"apache-kafka-java", "4.4.0", kerr.CoordinatorNotAvailable},
	} {
		t.Run(test.library, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			c := f.dialWith(test.library, test.version)
			f.catalog.CutOff(true)
			resp := ask[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{
				Version: 7, Group: "g", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "t", Partitions: []int32{0}}},
			})
			expect(t, "the request's code", resp.ErrorCode, test.want.Code)
			expect(t, "the offset", resp.Topics[0].Partitions[0].Offset, -1)
		})
	}
}
