package ingest_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriterCannotCheckAGuessAtAnInheritedBatchJustAfterTheClockHasJumped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		votes := r.inheritVote(noFingerprint)
		sequencer := r.start(2, nil)
		var jumped atomic.Bool
		b := r.start(3, func(c *settings) {
			c.Now = func() time.Time {
				if jumped.Load() {
					return time.Time{}
				}
				return time.Now()
			}
		})
		expect(t, sequencer.produce(from("bob", event(votes, 0, 2, 0))), 1, nil)
		time.Sleep(time.Hour)
		expect(t, sequencer.produce(from("bob", event(votes, 0, 2, 1))), 2, nil)
		guess := func() error {
			return toldApart(b.produce(from("eve", vote(votes, "yes"))), b.produce(from("eve", vote(votes, "no"))))
		}
		must(0, guess())

		jumped.Store(true)
		must(0, guess())
	})
}
