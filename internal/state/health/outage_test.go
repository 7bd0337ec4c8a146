package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/knownbug"
)

func TestNobodyIsAvoidedForWhatIsLeftOfAnOutage(t *testing.T) {
	const (
		quick  = 90 * time.Millisecond
		failed = 3 * time.Second
	)
	policy := NewPolicy(Signal{Name: "store", Ratio: 1.5, Floor: 80 * time.Millisecond})
	nodes := []Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	var state State
	now := time.Unix(1_000_000, 0)
	measure := func(length time.Duration, delays ...time.Duration) {
		var samples []Sample
		for i, delay := range delays {
			samples = append(samples, Sample{Signal: "store", Subject: nodes[i].Name, Delay: delay})
		}
		for end := now.Add(length); now.Before(end); now = now.Add(250 * time.Millisecond) {
			next := policy.Judge(state, now, nodes, samples)
			state = state.Pending(next).Adopt(next.Verdicts, now)
		}
	}

	measure(20*time.Second, failed, failed, failed)
	// A probe that began just before the store returned fails after 3 s, and then counts for 1.5 s.
	measure(4500*time.Millisecond, quick, quick, failed)
	var verdict error
	if len(state.Verdicts) > 0 {
		verdict = fmt.Errorf("just after the outage: %v", state.Verdicts)
	}
	knownbug.Shows(t, verdict)
}
