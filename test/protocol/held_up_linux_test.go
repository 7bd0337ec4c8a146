package protocol

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/harness"
)

// KafkaJS knows the versions already, so a change can be the first request of a connection.
func TestAChangeOverAConnectionThatWasOpenedDuringAPauseIsNotMade(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{StoreProfile: "none"})
	c.CreateTopic("orders", 1)
	harness.Eventually(t, func() error { return countBrokers(t, c, 2) })

	c.Pause("broker-0")
	conn, err := net.Dial("tcp", c.Node("broker-0").Address)
	harness.Must(t, err)
	defer conn.Close()
	deletion := &kmsg.DeleteTopicsRequest{Version: 1, TopicNames: []string{"orders"}}
	_, err = conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, deletion, 1))
	harness.Must(t, err)
	time.Sleep(1500 * time.Millisecond) // a younger request is not in doubt
	harness.Eventually(t, func() error { return countBrokers(t, c, 1) })

	_, err = conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, &kmsg.MetadataRequest{Version: 1}, 2))
	harness.Must(t, err)
	c.Resume("broker-0")
	harness.Must(t, conn.SetReadDeadline(time.Now().Add(harness.Timeout)))
	if _, err := io.ReadFull(conn, make([]byte, 4)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the request was neither answered nor dropped")
	}
	topics, err := kadm.NewClient(c.Client()).ListTopics(t.Context())
	harness.Must(t, err)
	if !topics.Has("orders") {
		t.Error("the topic is deleted")
	}
}

// countBrokers asks broker-1 how many are in the routing.
func countBrokers(t *testing.T, c *harness.Cluster, want int) error {
	client, err := kgo.NewClient(kgo.SeedBrokers(c.Node("broker-1").Address))
	harness.Must(t, err)
	defer client.Close()
	request := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{}}
	reply, err := request.RequestWith(t.Context(), client.SeedBrokers()[0])
	if err == nil && len(reply.Brokers) != want {
		err = fmt.Errorf("%d brokers are in the routing, and not %d", len(reply.Brokers), want)
	}
	return err
}

// It has sent nothing but its greeting, and some clients give up for good on a broker that hangs up at that.
func TestAClientThatWaitedForItsVersionsThroughAPauseIsServed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{StoreProfile: "none"})
	harness.Eventually(t, func() error { return countBrokers(t, c, 2) })

	c.Pause("broker-0")
	conn, err := net.Dial("tcp", c.Node("broker-0").Address)
	harness.Must(t, err)
	defer conn.Close()
	_, err = conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, &kmsg.ApiVersionsRequest{}, 1))
	harness.Must(t, err)
	time.Sleep(1500 * time.Millisecond) // a younger connection is not in doubt
	harness.Eventually(t, func() error { return countBrokers(t, c, 1) })

	c.Resume("broker-0")
	harness.Must(t, conn.SetReadDeadline(time.Now().Add(harness.Timeout)))
	_, err = io.ReadFull(conn, make([]byte, 4))
	harness.Must(t, err)
}
