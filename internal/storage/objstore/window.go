package objstore

import "time"

// quickGrowth is how many places a quick request adds, so that a Window which
// has shrunk triples in each round trip once the store has recovered.
const quickGrowth = 2

// To a store that is late for no queue's sake, a request is slow once it takes a quarter
// longer than that delay. Each that does not adds lateGrowth places.
const (
	delayMargin = 1.25
	lateGrowth  = 0.25
)

// minSlowRun is how many requests in a row must be slow for a Window to shrink.
const minSlowRun = 4

// A Window bounds the requests that are in flight to a store which is slow for
// everybody. Work that waits in the node can be joined, reordered or refused for
// nothing. Work that waits in the store is done even after its caller has given up.
//
// It follows TCP's congestion window, with delay for the signal. It is not safe
// for concurrent use.
type Window struct {
	least, most float64
	slow        time.Duration
	delay       time.Duration // what a request takes however few are sent, if its owner knows

	limit              float64
	inFlight           int
	lastCut, lastQuick time.Time
	slowRun            int // slow requests since the last one that was answered in time
}

// NewWindow returns an open Window, which shrinks when requests take longer than slow.
func NewWindow(least, most int, slow time.Duration) *Window {
	return &Window{least: float64(least), most: float64(most), slow: slow, limit: float64(most)}
}

// Limit is how many requests may be in flight.
func (w *Window) Limit() int { return int(w.limit) }

// InFlight is how many are.
func (w *Window) InFlight() int { return w.inFlight }

// Room is how many more may begin. It can be negative.
func (w *Window) Room() int { return w.Limit() - w.inFlight }

// Begin counts a request, whether or not there is room.
func (w *Window) Begin() { w.inFlight++ }

// threshold is the time from which a request is slow.
func (w *Window) threshold() time.Duration {
	return max(w.slow, time.Duration(delayMargin*float64(w.delay)))
}

// End learns from a request that began at the given time.
func (w *Window) End(began time.Time, answered bool) {
	now := time.Now()
	took := now.Sub(began)
	slow := w.threshold()
	if answered && took <= slow {
		w.slowRun = 0
	}
	switch {
	case took > slow:
		w.slowRun++
		// A slow request among quicker ones was unlucky, and stood in no common queue.
		allSlow := w.slowRun >= minSlowRun && now.Sub(w.lastQuick) > slow
		// One that began before the last cut says nothing about the new limit.
		current := began.After(w.lastCut)
		crowded := float64(w.inFlight) > w.least
		if allSlow && current && crowded {
			// By Little's law, this many would wait for half of slow.
			fitting := min(w.limit, float64(w.inFlight)) * float64(slow/2) / float64(took)
			w.limit = max(fitting, w.least)
			w.lastCut = now
		}
	case !answered:
	case took < w.slow/4:
		w.lastQuick = now
		w.limit = min(w.limit+quickGrowth, w.most)
	case slow > w.slow:
		w.lastQuick = now // as quick as this store gets
		w.limit = min(w.limit+lateGrowth, w.most)
	default:
		w.limit = min(w.limit+1/w.limit, w.most)
	}
	w.inFlight--
}
