package compactor

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/health"
)

func TestACompactorThatWaitsBesideBusyNeighboursIsNotSlow(t *testing.T) {
	nodes := []health.Node{{Name: "waiting"}, {Name: "idle"}}
	for wait, want := range map[time.Duration]bool{3 * time.Second: false, 5 * time.Second: true} {
		slow, _ := health.NewPolicy(foldSignal).Compare(nodes, []health.Sample{
			{Signal: foldSignal.Name, Subject: "waiting", Delay: wait}, {Signal: foldSignal.Name, Subject: "idle"},
		})
		if _, got := slow["waiting"]; got != want {
			t.Errorf("after a wait of %v it is slow: %v", wait, got)
		}
	}
}
