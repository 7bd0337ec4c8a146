package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/knownbug"
)

// listPersistently asks a broker for its groups as Java and franz-go do, which repeat
// the request for as long as its error allows. The greeting may be nil.
func (w *world) listPersistently(t *testing.T, host string, greeting *kmsg.ApiVersionsRequest) (listed int, _ error) {
	conn := must(w.dial(t.Context(), "tcp", host+":"+kafkaPort))
	defer conn.Close()
	if greeting != nil {
		must(askOver[*kmsg.ApiVersionsResponse](conn, greeting))
	}
	for {
		reply := must(askOver[*kmsg.ListGroupsResponse](conn, &kmsg.ListGroupsRequest{Version: 2}))
		if err := kerr.ErrorForCode(reply.ErrorCode); !kerr.IsRetriable(err) {
			return len(reply.Groups), err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// oldestBroker returns the broker that lists all groups.
func (w *world) oldestBroker(t *testing.T) *node {
	return w.brokers()[slices.IndexFunc(w.brokers(), func(n *node) bool { return w.countGroups(t, n.name) > 0 })]
}

func TestNoGroupIsListedTwiceJustAfterAHandover(t *testing.T) {
	greetings := map[string]*kmsg.ApiVersionsRequest{
		"librdkafka":            {Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2.16.1"},
		"Java":                  {Version: 3, ClientSoftwareName: "apache-kafka-java", ClientSoftwareVersion: "4.4.0"},
		"kafka-go":              {},
		"one that says nothing": nil,
	}
	script(t, calm, func(t *testing.T, w *world) {
		w.makeGroups(t)
		w.drainByHand(t, w.oldestBroker(t).name)
		time.Sleep(2 * time.Second)
		for _, wantFailures := range []int{1, 0} {
			for client, greeting := range greetings {
				listed, failures := 0, 0
				for _, n := range w.brokers() {
					more, err := w.listPersistently(t, n.name, greeting)
					listed += more
					if err != nil {
						failures++
					}
				}
				if listed != listedGroups || failures != wantFailures {
					t.Errorf("for %s the brokers list %d groups of %d, and %d fail, want %d", client, listed, listedGroups, failures, wantFailures)
				}
			}
			time.Sleep(15 * time.Second)
		}
	})
}

// The client has heard "none" from the others, and asks the oldest until its next process answers.
func TestAListingIsCompleteThoughItsBrokerDiesInTheMiddleAndRestarts(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.makeGroups(t)
		oldest := w.oldestBroker(t)
		listed := 0
		for _, n := range w.brokers() {
			if n != oldest {
				listed += w.countGroups(t, n.name)
			}
		}
		dead := oldest.process()
		dead.kill()
		time.Sleep(5 * time.Second)
		w.revive(oldest, dead)
		time.Sleep(time.Second)

		var verdict error
		if more, err := w.listPersistently(t, oldest.name, nil); err == nil && listed+more != listedGroups {
			verdict = fmt.Errorf("the brokers list %d groups of %d, with no error", listed+more, listedGroups)
		}
		knownbug.Shows(t, verdict)
	})
}

// That is how kafka_exporter asks.
func TestABrokerDescribesEveryGroupThatItLists(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.makeGroups(t)
		host := w.oldestBroker(t).name
		describe := &kmsg.DescribeGroupsRequest{Version: 2}
		for _, g := range ask[*kmsg.ListGroupsResponse](t, w, host, &kmsg.ListGroupsRequest{Version: 2}).Groups {
			describe.Groups = append(describe.Groups, g.Group)
		}
		described := 0
		for _, g := range ask[*kmsg.DescribeGroupsResponse](t, w, host, describe).Groups {
			if g.ErrorCode == 0 && g.State == "Empty" {
				described++
			}
		}
		if described != listedGroups {
			t.Errorf("it describes %d groups of %d", described, listedGroups)
		}
	})
}
