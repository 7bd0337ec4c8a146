package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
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

const listedGroups = 30

// makeGroups gives each of listedGroups groups an offset.
func (w *world) makeGroups(t *testing.T) {
	w.create(topic.Spec{Name: "t", Partitions: 1})
	time.Sleep(5 * time.Second)
	for i := range listedGroups {
		group := fmt.Sprint("g", i)
		found := ask[*kmsg.FindCoordinatorResponse](t, w, anyBroker, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: group})
		reply := ask[*kmsg.OffsetCommitResponse](t, w, found.Host, &kmsg.OffsetCommitRequest{
			Version: 7, Group: group, Generation: -1,
			Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "t", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{}}}},
		})
		if code := reply.Topics[0].Partitions[0].ErrorCode; code != 0 {
			t.Fatalf("the commit of %s got error %d", group, code)
		}
	}
}

// brokersBesides returns the hosts in Metadata, as another broker than n tells them.
func (w *world) brokersBesides(t *testing.T, n *node) (hosts []string) {
	other := w.brokers()[(int(n.id)+1)%len(w.brokers())]
	for _, b := range ask[*kmsg.MetadataResponse](t, w, other.name, &kmsg.MetadataRequest{Version: 4}).Brokers {
		hosts = append(hosts, b.Host)
	}
	return hosts
}

// countGroups asks each host for its groups, and adds the answers up.
func (w *world) countGroups(t *testing.T, hosts ...string) (listed int) {
	for _, host := range hosts {
		reply := ask[*kmsg.ListGroupsResponse](t, w, host, &kmsg.ListGroupsRequest{Version: 2})
		if reply.ErrorCode != 0 {
			t.Fatalf("%s answers with error %d", host, reply.ErrorCode)
		}
		listed += len(reply.Groups)
	}
	return listed
}

// It is a rolling restart, and the client learns the brokers anew at each step.
func TestAClientThatLearnedTheBrokersWhileOneWasAwayListsEveryGroup(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.makeGroups(t)
		for _, n := range w.brokers() {
			start := w.stopBroker(n)
			known := w.brokersBesides(t, n)
			during := w.countGroups(t, known...)
			start()
			time.Sleep(30 * time.Second)
			if after := w.countGroups(t, known...); during != listedGroups || after != listedGroups {
				t.Errorf("of %d groups, it lists %d while %s is away, and %d afterwards", listedGroups, during, n.name, after)
			}
		}
	})
}

// The client asks the others before the handover, and the broker that had all groups after it.
func TestNoGroupIsLeftOutOfAListingThatSpansAHandover(t *testing.T) {
	for name, leave := range map[string]func(*testing.T, *world, *node){
		"a stop":  func(_ *testing.T, _ *world, n *node) { n.process().stop(); time.Sleep(200 * time.Millisecond) },
		"a drain": func(t *testing.T, w *world, n *node) { w.drainByHand(t, n.name); time.Sleep(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, calm, func(t *testing.T, w *world) {
				w.makeGroups(t)
				var oldest *node
				var others []string
				for _, n := range w.brokers() {
					if w.countGroups(t, n.name) > 0 {
						oldest = n
					} else {
						others = append(others, n.name)
					}
				}
				leave(t, w, oldest)
				// It cannot know whether the client has them from its successor too, so it refuses for good.
				if listed, err := w.listPersistently(t, oldest.name, nil); listed != 0 || !errors.Is(err, kerr.UnknownServerError) {
					t.Errorf("the broker that leaves lists %d groups of %d, with the error %v", listed, listedGroups, err)
				}
				if listed := w.countGroups(t, others...); listed != listedGroups {
					t.Errorf("the others list %d groups of %d", listed, listedGroups)
				}
			})
		})
	}
}
