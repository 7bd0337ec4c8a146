package health

import (
	"testing"
	"time"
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
	if len(state.Verdicts) > 0 {
		t.Fatalf("just after the outage: %v", state.Verdicts)
	}

	measure(2*time.Second, quick, quick, failed)
	if len(state.Verdicts) != 1 || state.Verdicts["c"].Phase != Avoided {
		t.Errorf("when c has stayed slow: %v", state.Verdicts)
	}
}

// Only verdicts are stored, so this judge knows of no outage. See journal/bug-a-broker-is-avoided-when-the-store-returns.md.
func TestAJudgeThatStartsJustAfterAnOutageAvoidsNobodyForIt(t *testing.T) {
	policy := NewPolicy(Signal{Name: "store", Ratio: 1.5, Floor: 80 * time.Millisecond})
	nodes := []Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	// These are the readings that follow the outage in TestNobodyIsAvoidedForWhatIsLeftOfAnOutage.
	samples := []Sample{
		{Signal: "store", Subject: "a", Delay: 90 * time.Millisecond},
		{Signal: "store", Subject: "b", Delay: 90 * time.Millisecond},
		{Signal: "store", Subject: "c", Delay: 3 * time.Second},
	}
	var state State
	now := time.Unix(1_000_000, 0)
	for end := now.Add(4500 * time.Millisecond); now.Before(end); now = now.Add(250 * time.Millisecond) {
		next := policy.Judge(state, now, nodes, samples)
		state = state.Pending(next).Adopt(next.Verdicts, now)
	}

	if c := state.Verdicts["c"]; c.Phase == Avoided {
		t.Fatalf("a healthy node is avoided (%s)", c.Reason())
	}

	for end := now.Add(2 * time.Second); now.Before(end); now = now.Add(250 * time.Millisecond) {
		next := policy.Judge(state, now, nodes, samples)
		state = state.Pending(next).Adopt(next.Verdicts, now)
	}
	if state.Verdicts["c"].Phase != Avoided {
		t.Errorf("when c has stayed slow: %v", state.Verdicts)
	}
}

func TestANodeThatIsWellBetweenOutagesIsExcusedAfterEach(t *testing.T) {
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

	for outage := range 20 {
		measure(3*time.Second, failed, failed, failed)
		measure(2*time.Second, quick, quick, failed)
		measure(2*time.Second, quick, quick, quick)
		if len(state.Verdicts) > 0 {
			t.Fatalf("after %d outages: %v", outage+1, state.Verdicts)
		}
	}
}
