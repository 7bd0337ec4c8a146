package client

import (
	"io"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The first try may have taken effect without being safe yet, and only a broker can tell.
func TestARepeatedChangeOfPartitionsIsConfirmedOnlyByABroker(t *testing.T) {
	for answer, confirmed := range map[*kerr.Error]bool{kerr.InvalidPartitions: true, kerr.RequestTimedOut: false} {
		cluster := kfake.MustCluster(kfake.NumBrokers(1), kfake.SeedTopics(3, "orders"))
		defer cluster.Close()
		cluster.ControlKey(kmsg.CreatePartitions.Int16(), func(req kmsg.Request) (kmsg.Response, error, bool) {
			resp := req.ResponseKind().(*kmsg.CreatePartitionsResponse)
			resp.Topics = []kmsg.CreatePartitionsResponseTopic{{Topic: "orders", ErrorCode: answer.Code}}
			return resp, nil, true
		})
		err := Brokers{Seeds: cluster.ListenAddrs()}.AlterTopic(t.Context(), io.Discard, Alteration{Topic: "orders", Partitions: new(int32(3))})
		if (err == nil) != confirmed {
			t.Errorf("after %s it gave %v", answer.Message, err)
		}
	}
}
