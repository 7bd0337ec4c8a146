package checkup

import (
	"slices"
	"sync"
	"time"
)

const (
	// A window times at most one call in callGap, so windowCalls reach back over six seconds.
	callGap     = 25 * time.Millisecond
	windowCalls = 256
	// youngCall is the age below which a call that has not ended says nothing.
	youngCall = 200 * time.Millisecond
)

// A window remembers how long recent calls took. One that has not ended counts
// for as long as it has waited, or a node whose calls all hang would look idle.
type window struct {
	mu    sync.Mutex
	calls [windowCalls]call
	count int // of all calls so far
}

type call struct {
	began time.Time
	took  time.Duration
	ended bool
}

// untimed is the ticket of a call that the window leaves out.
const untimed = -1

// begin returns a ticket for end.
func (w *window) begin(now time.Time) (ticket int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.count > 0 && now.Sub(w.calls[(w.count-1)%windowCalls].began) < callGap {
		return untimed
	}
	w.calls[w.count%windowCalls] = call{began: now}
	w.count++
	return w.count - 1
}

func (w *window) end(ticket int, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if ticket != untimed && w.count-ticket <= windowCalls {
		c := &w.calls[ticket%windowCalls]
		c.took = took
		c.ended = true
	}
}

// delays returns, in ascending order, those of the calls that began within span or are still waiting.
func (w *window) delays(span time.Duration) (delays []time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	for _, c := range w.calls[:min(w.count, windowCalls)] {
		switch age := now.Sub(c.began); {
		case c.ended && age < span:
			delays = append(delays, c.took)
		case !c.ended && age >= youngCall:
			delays = append(delays, age)
		}
	}
	slices.Sort(delays)
	return delays
}

// typical returns the delay that two thirds of the calls reach. A slow tail does
// not move it, and nor does a slow spell of half the span.
func (w *window) typical(span time.Duration, fewest int) (time.Duration, bool) {
	delays := w.delays(span)
	if len(delays) < fewest {
		return 0, false
	}
	return delays[len(delays)/3], true
}

// typicalProbe is typical for calls that are made at a steady rate, and may outlast the span.
//
// The age of a call that has not ended is only the least that it will take. If young
// ones counted, nodes that are equally slow would differ by how many they have just begun.
func (w *window) typicalProbe(span time.Duration, fewest int) (time.Duration, bool) {
	ended, waiting := w.endedAndWaiting(span)
	if len(ended)+len(waiting) < fewest {
		return 0, false
	}
	if len(ended) == 0 {
		return slices.Max(waiting), true
	}
	fastest := slices.Min(ended)
	waiting = slices.DeleteFunc(waiting, func(age time.Duration) bool { return age < fastest })
	delays := append(ended, waiting...)
	slices.Sort(delays)
	return delays[len(delays)/3], true
}

// endedAndWaiting returns the delays of the calls that ended within span, and the ages of those that have not.
func (w *window) endedAndWaiting(span time.Duration) (ended, waiting []time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	for _, c := range w.calls[:min(w.count, windowCalls)] {
		switch age := now.Sub(c.began); {
		case c.ended && age-c.took < span:
			ended = append(ended, c.took)
		case !c.ended && age >= youngCall:
			waiting = append(waiting, age)
		}
	}
	return ended, waiting
}
