package intake

import (
	"testing"
	"testing/synctest"
	"time"
)

// A verdict takes about two seconds, which is sooner than a limit comes or a surge is committed.
func TestASurgeExplainsDelaysBeforeItIsCommitted(t *testing.T) {
	for name, times := range map[string]int{"twice the traffic": 2, "the usual traffic": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const usual, tick = 500 << 10, 100 * ms
				l := New(nil, nil)
				for range 2 * time.Minute / tick {
					l.Arrived("producer", usual, ms)
					l.Committed(Commit{Bytes: usual, Submitted: time.Now(), Took: 150 * ms})
					time.Sleep(tick)
				}
				for range 2500 * ms / tick {
					l.Arrived("producer", times*usual, ms)
					l.Committed(Commit{Bytes: usual, Submitted: time.Now(), Took: 700 * ms})
					l.Served(Reply{Source: "consumer", Age: 1500 * ms, Took: time.Second})
					time.Sleep(tick)
				}
				if got, want := l.Strained(), times > 1; got != want {
					t.Errorf("Strained is %v", got)
				}
			})
		})
	}
}
