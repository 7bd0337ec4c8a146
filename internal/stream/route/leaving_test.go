package route

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStoppingBrokerHasNoLanesButCanStillBeListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, _ := startPeers(t, 3, 0, nil)
		stopping, other := peers[0], peers[1]
		stopping.Leave()
		for range 1000 {
			time.Sleep(time.Millisecond)
			if listed := other.WithLeaving(other.Current().Brokers); len(listed) != 3 {
				t.Fatalf("the list is %v", listed)
			}
		}
		if slices.Contains(other.Current().Brokers, stopping.Self()) {
			t.Error("it is still in the routing")
		}
	})
}
