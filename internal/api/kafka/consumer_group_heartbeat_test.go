package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// Its next heartbeat is the same whether or not it has heard the last reply.
func TestLibrdkafkaIsToldItsPartitionsThoughItHasMissedAReply(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	c := f.dialWith("librdkafka", "2.16.1")
	join := &kmsg.ConsumerGroupHeartbeatRequest{Group: "g", MemberID: "m", RebalanceTimeoutMillis: 60_000, SubscribedTopicNames: []string{"t"}}
	joined := ask[*kmsg.ConsumerGroupHeartbeatResponse](c, join)
	beat := &kmsg.ConsumerGroupHeartbeatRequest{Group: "g", MemberID: "m", RebalanceTimeoutMillis: -1}
	told := func(reply *kmsg.ConsumerGroupHeartbeatResponse) bool {
		expect(t, "the error", reply.ErrorCode, 0)
		beat.MemberEpoch = reply.MemberEpoch
		return reply.Assignment != nil && len(reply.Assignment.Topics) == 1
	}
	if !told(joined) {
		f.await("it is given the topic", func() bool { return told(ask[*kmsg.ConsumerGroupHeartbeatResponse](c, beat)) })
	}
	for _, next := range []*client{c, f.dialWith("librdkafka", "2.16.1")} {
		expect(t, "whether it is told again", told(ask[*kmsg.ConsumerGroupHeartbeatResponse](next, beat)), true)
	}
}
