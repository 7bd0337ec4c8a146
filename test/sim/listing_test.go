package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/knownbug"
)

func TestAClientThatKeepsRepeatsIsToldOfAHandoverAndGetsNoGroupTwice(t *testing.T) {
	listThroughAHandover(t, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2.16.1"})
}

func TestKafkaGoIsToldOfAHandoverAndGetsNoGroupTwice(t *testing.T) {
	listThroughAHandover(t, &kmsg.ApiVersionsRequest{})
}

func listThroughAHandover(t *testing.T, greeting *kmsg.ApiVersionsRequest) {
	script(t, calm, func(t *testing.T, w *world) {
		w.makeGroups(t)
		list := func() (listed, failures int) {
			for _, n := range w.brokers() {
				conn := must(w.dial(t.Context(), "tcp", n.name+":"+kafkaPort))
				must(askOver[*kmsg.ApiVersionsResponse](conn, greeting))
				reply := must(askOver[*kmsg.ListGroupsResponse](conn, &kmsg.ListGroupsRequest{Version: 2}))
				_ = conn.Close()
				listed += len(reply.Groups)
				if reply.ErrorCode != 0 {
					failures++
				}
			}
			return listed, failures
		}
		senior := slices.IndexFunc(w.brokers(), func(n *node) bool { return w.countGroups(t, n.name) > 0 })
		w.drainByHand(t, w.brokers()[senior].name)
		time.Sleep(2 * time.Second)
		for _, want := range []int{1, 0} {
			if listed, failures := list(); listed != listedGroups || failures != want {
				t.Errorf("the brokers list %d groups of %d, and %d fail, want %d", listed, listedGroups, failures, want)
			}
			time.Sleep(15 * time.Second)
		}
	})
}

// This client does not say who it is.
func TestNoGroupIsListedTwiceJustAfterAHandover(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.makeGroups(t)
		var hosts []string
		var senior string
		for _, n := range w.brokers() {
			hosts = append(hosts, n.name)
			if w.countGroups(t, n.name) > 0 {
				senior = n.name
			}
		}
		w.drainByHand(t, senior)
		time.Sleep(2 * time.Second)

		var verdict error
		if listed := w.countGroups(t, hosts...); listed != listedGroups {
			verdict = fmt.Errorf("the brokers list %d groups, and there are %d", listed, listedGroups)
		}
		knownbug.Shows(t, verdict)
	})
}
