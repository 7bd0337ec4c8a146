package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
)

// ask sends one request to a broker, over a connection of its own.
func ask[Resp kmsg.Response](t *testing.T, w *world, host string, req kmsg.Request) Resp {
	conn := must(w.dial(t.Context(), "tcp", host+":"+kafkaPort))
	defer conn.Close()
	return must(askOver[Resp](conn, req))
}

// stopBroker returns once a broker has left, with the way to start it again.
func (w *world) stopBroker(n *node) (start func()) {
	old := n.process()
	old.stop()
	<-old.ended
	return func() { w.revive(n, old) }
}

type slowToAnnounce struct{ catalog.Catalog }

func (c slowToAnnounce) Announce(ctx context.Context, key string, value []byte, ttl time.Duration) {
	if backoff.Sleep(ctx, 300*time.Millisecond) == nil {
		c.Catalog.Announce(ctx, key, value, ttl)
	}
}

// librdkafka would forget the broker, and list none of its groups for five minutes.
func TestARestartedBrokerNamesItselfToAClientThatWaitedAtItsPort(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		n := w.brokers()[0]
		time.Sleep(5 * time.Second)
		start := w.stopBroker(n)
		w.link = slowToAnnounce{w.link}
		start()
		brokers := ask[*kmsg.MetadataResponse](t, w, n.name, &kmsg.MetadataRequest{Version: 4}).Brokers
		if !slices.ContainsFunc(brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == n.id }) {
			t.Errorf("its first answer has only %v", brokers)
		}
	})
}

func TestAClientThatLearnedTheBrokersWhileOneWasAwayListsEveryGroup(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		const groups = 30
		w.create(topic.Spec{Name: "t", Partitions: 1})
		time.Sleep(5 * time.Second)
		other := w.brokers()[1].name
		for i := range groups {
			group := fmt.Sprint("g", i)
			found := ask[*kmsg.FindCoordinatorResponse](t, w, other, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: group})
			reply := ask[*kmsg.OffsetCommitResponse](t, w, found.Host, &kmsg.OffsetCommitRequest{
				Version: 7, Group: group, Generation: -1,
				Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "t", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{}}}},
			})
			if code := reply.Topics[0].Partitions[0].ErrorCode; code != 0 {
				t.Fatalf("the commit of %s got error %d", group, code)
			}
		}
		start := w.stopBroker(w.brokers()[0])
		known := ask[*kmsg.MetadataResponse](t, w, other, &kmsg.MetadataRequest{Version: 4}).Brokers
		start()
		time.Sleep(30 * time.Second)

		listed := 0
		for _, b := range known {
			listed += len(ask[*kmsg.ListGroupsResponse](t, w, b.Host, &kmsg.ListGroupsRequest{Version: 2}).Groups)
		}
		var verdict error
		if listed != groups {
			verdict = fmt.Errorf("it lists %d groups of %d", listed, groups)
		}
		knownbug.Shows(t, verdict)
	})
}
