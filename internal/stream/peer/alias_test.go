package peer

import (
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/stream/sequence"
)

func TestABrokerThatKnowsTheClusterByItsOtherIDIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t, "as it was shown")
		p.sequencer.cfg.Aliases = []string{"as it was shown"}
		l, in := p.dial(sequencerID)
		l.Send(&sequence.Join{})
		select {
		case <-in.replies:
		case <-in.closed:
			t.Error("the link was refused")
		}
	})
}
