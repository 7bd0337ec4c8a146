package health

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnOverwhelmedNodeKeepsItsWorkAndASickOneBesideItDoesNot(t *testing.T) {
	withFleet(t, 30, func(t *testing.T, f *fleet) {
		f.afflict(condition{toStore: 500 * ms, toCatalog: 300 * ms, throttled: true, overwhelmed: true}, 0, perMachine)
		f.afflict(condition{toStore: 500 * ms}, perMachine, 2*perMachine)
		time.Sleep(14 * time.Second)
		f.wantAvoided(t, perMachine, 2*perMachine)
	})
}

func TestANodeIsStarvedByLastingStallsAndNotByOnePause(t *testing.T) {
	for name, c := range map[string]struct {
		usual, last time.Duration
		starved     bool
	}{
		"well":           {ms, ms, false},
		"one pause":      {ms, time.Second, false},
		"starved":        {50 * ms, 50 * ms, true},
		"hardly running": {time.Second, time.Second, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := NewActivity()
			stall := func(length time.Duration) {
				time.Sleep(busyTick + length)
				a.stalls.end(a.stalls.begin(time.Now()), length)
			}
			for range 50 {
				stall(c.usual)
			}
			stall(c.last)
			if a.Starved() != c.starved {
				t.Errorf("%s: it is starved: %v", name, !c.starved)
			}
		})
	}
}
