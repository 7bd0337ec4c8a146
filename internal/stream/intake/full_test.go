package intake

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/test/knownbug"
)

// A verdict takes about two seconds, which is sooner than a limit comes or a surge is committed.
func TestASurgeExplainsDelaysBeforeItIsCommitted(t *testing.T) {
	for name, times := range map[string]int{"twice the traffic": 2, "the usual traffic": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const usual, tick = 500 << 10, 100 * ms
				l := New(Config{})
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

// Its uploads are then slow enough for a verdict, while no producer or consumer is held up yet.
func TestALinkThatHasJustFilledExplainsDelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual, tick = 600 << 10, 100 * ms
		l := New(Config{})
		carry := func(bytes int, took, span time.Duration) {
			for range span / tick {
				l.Arrived("producer", bytes, ms)
				l.Committed(Commit{Bytes: bytes, Submitted: time.Now(), Took: took})
				l.Served(Reply{Source: "consumer", Age: took, Took: took / 2})
				time.Sleep(tick)
			}
		}
		carry(usual, 120*ms, 2*time.Minute)
		carry(usual*13/10, 300*ms, 5*time.Second)
		var verdict error
		if !l.Strained() {
			verdict = errors.New("the broker does not say that its traffic explains its delay")
		}
		knownbug.Shows(t, verdict)
	})
}
