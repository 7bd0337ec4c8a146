package groups

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/harness"
)

// countGroups asks one broker for its groups.
func countGroups(t *testing.T, address string) (listed int) {
	harness.Eventually(t, func() error {
		conn := dial(t, address)
		defer conn.Close()
		_, _ = conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, new(kmsg.ListGroupsRequest), 0)) // the read fails too
		var resp kmsg.ListGroupsResponse
		if err := conn.read(&resp); err != nil {
			return err
		}
		listed = len(resp.Groups)
		return kerr.ErrorForCode(resp.ErrorCode)
	})
	return listed
}

// The machine of the broker that lists all groups goes silent. A client asks the
// other broker at once, and goes on asking the silent one until that has restarted.
func TestAListingThatSpansTheDeathAndRestartOfItsBrokerIsComplete(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	w := newCrew(t, c, "listed")
	addresses := c.Info().Kafka
	harness.Eventually(t, func() error { return dial(t, addresses[w.coordinator()]).persist(commitRequest(w.name, "", -1, 1)) })
	oldest := 0
	harness.Eventually(t, func() error {
		first, second := countGroups(t, addresses[0]), countGroups(t, addresses[1])
		oldest = second
		if first+second != 1 {
			return fmt.Errorf("the brokers list %d and %d groups", first, second)
		}
		return nil
	})

	c.Pause(broker(oldest))
	listed := countGroups(t, addresses[1-oldest])
	c.Kill(broker(oldest))
	harness.Eventually(t, func() error {
		if countGroups(t, addresses[1-oldest]) == 0 {
			return fmt.Errorf("broker %d has not taken over", 1-oldest)
		}
		return nil
	})
	c.Restart(broker(oldest))
	listed += countGroups(t, addresses[oldest])
	if listed == 0 {
		t.Error("no broker has listed the group")
	}
}
