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
		member, admin    *kerr.Error
	}{
		{"librdkafka", "2.16.1", kerr.KafkaStorageError, kerr.CoordinatorLoadInProgress},
		{"confluent-kafka-python", "2.6.1-rdkafka-2.6.1", kerr.KafkaStorageError, kerr.CoordinatorLoadInProgress},
		{"billing-service", "1", kerr.CoordinatorLoadInProgress, kerr.CoordinatorLoadInProgress}, // it may be librdkafka under another name
		{"apache-kafka-java", "4.4.0", kerr.CoordinatorNotAvailable, kerr.CoordinatorNotAvailable},
	} {
		t.Run(test.library, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			classic, incremental, admin := f.dialWith(test.library, test.version), f.dialWith(test.library, test.version), f.dialWith(test.library, test.version)
			ask[kmsg.Response](classic, &kmsg.HeartbeatRequest{Group: "other", MemberID: "m"})
			ask[kmsg.Response](incremental, &kmsg.ConsumerGroupHeartbeatRequest{Group: "other", MemberID: "m", MemberEpoch: 1})
			f.catalog.CutOff(true)
			wants := map[*client]*kerr.Error{classic: test.member, incremental: test.member, admin: test.admin}
			for c := range wants {
				c.send(&kmsg.OffsetFetchRequest{Version: 7, Group: "g", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "t", Partitions: []int32{0}}}})
			}
			for c, want := range wants {
				resp := c.receive().(*kmsg.OffsetFetchResponse)
				expect(t, "the request's code", resp.ErrorCode, want.Code)
				expect(t, "the offset", resp.Topics[0].Partitions[0].Offset, -1)
			}
			if test.admin != test.member {
				admin.expectClosed() // or a consumer that is no member would ask this broker for ever
			}
		})
	}
}
