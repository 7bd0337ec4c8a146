package vitals

// A healthy broker's own bursts of work, such as a few logins, make its timers as late as a sick machine does.
// But they pass. So a wait for CPU counts against a seat only as far as its requests have kept meeting it.

import (
	"slices"
	"time"
)

const (
	// lastingWait is how long requests must have kept waiting. It leaves two of the five seconds in which a seat is to move.
	lastingWait = 3 * time.Second
	// calmLooks in a row, with requests that did not wait, end that. A process that is stopped now and then has fewer.
	calmLooks = 4
	// fewestWaits keeps two hiccups of a seat with a trickle of requests from counting as one long wait.
	fewestWaits = 3
)

// waitSignals are those that go by timers, which are late whether or not a request is there to suffer.
var waitSignals = []Signal{CPU, Stalls}

// keptReaching returns the highest delay that the readings have kept reaching for lastingWait, and still do.
// They must be only of looks in which the broker had requests in hand.
func (s series) keptReaching() (highest time.Duration) {
	for _, r := range s {
		if r.delay > highest && s.keepsReaching(r.delay) {
			highest = r.delay
		}
	}
	return highest
}

func (s series) keepsReaching(delay time.Duration) bool {
	var newest time.Time
	waits, calm := 0, 0
	for _, r := range slices.Backward(s) {
		if r.delay < delay {
			if calm++; calm == calmLooks {
				return false
			}
			continue
		}
		if waits == 0 {
			newest = r.at
		}
		waits++
		calm = 0
		// A reading is of the look that ends at its time.
		if waits >= fewestWaits && newest.Sub(r.at)+lookEvery >= lastingWait {
			return true
		}
	}
	return false
}

// noteWaits is for a look in which the broker had requests in hand, once its signals have been read.
func (h *history) noteWaits(now time.Time) {
	for _, signal := range waitSignals {
		h.waits[signal] = h.waits[signal].with(now, h.signals[signal].last(1)[0].delay)
	}
}

// waitsMs returns Vitals.WaitsMs.
func (h *history) waitsMs(now time.Time) map[Signal]int {
	waits := map[Signal]int{}
	for _, signal := range waitSignals {
		waits[signal] = int(h.waits[signal].within(now, callRule.peakSpan).keptReaching().Milliseconds())
	}
	return waits
}
