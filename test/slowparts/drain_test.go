package slowparts

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
)

func TestADrainedBrokerGetsNoWorkUntilItIsUndrained(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 2})
	feed := c.Feed("orders", 40)
	stop := feed.Flow(20)
	awaitBrokers := func(want ...int32) {
		t.Helper()
		harness.Eventually(t, func() error {
			client := c.Client()
			defer client.Close()
			brokers, err := kadm.NewClient(client).ListBrokers(t.Context())
			if err != nil || !slices.Equal(brokers.NodeIDs(), want) {
				return fmt.Errorf("Metadata lists %v, not %v: %v", brokers.NodeIDs(), want, err)
			}
			return nil
		})
	}
	awaitBrokers(0, 1)

	c.Run("node", "drain", "broker-0")
	awaitBrokers(1)
	harness.Eventually(t, func() error {
		before := c.Metrics("broker-0").Sum("tarn_kafka_request_seconds", "request", "Produce")
		harness.Must(t, feed.Send(200))
		if n := c.Metrics("broker-0").Sum("tarn_kafka_request_seconds", "request", "Produce") - before; n > 0 {
			return fmt.Errorf("the drained broker got %v Produce requests", n)
		}
		if n := c.Sum(up.Broker, "tarn_node_avoided", "reason", "drained"); n != 1 {
			return fmt.Errorf("the metric counts %v drained nodes", n)
		}
		return nil
	})
	if out, err := c.Command("node", "drain", "broker-1").CombinedOutput(); err == nil || !strings.Contains(string(out), "the last") {
		t.Errorf("draining the last broker gave %v: %s", err, out)
	}

	c.Restart("broker-0")
	if list := c.Run("node", "list"); !strings.Contains(list, "drained by an operator") {
		t.Errorf("after a restart the nodes are:\n%s", list)
	}
	c.Run("node", "undrain", "broker-0")
	awaitBrokers(0, 1)

	stop()
	var read harness.Digest
	c.Stream("orders", func(r *kgo.Record) { read.Add(r) })
	if _, acked := feed.Acked(); read != acked {
		t.Errorf("read %+v of %+v", read, acked)
	}
}
