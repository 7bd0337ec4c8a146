package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/knownbug"
)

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
