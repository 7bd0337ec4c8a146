package health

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

// recent returns the calls that have not ended, or ended within probeSpan. Like a probe, each counts as
// ending after probeTimeout at the latest. Otherwise a few objects that hang would outweigh all the others.
func (w *window) recent() (calls []call) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.calls[:min(w.count, windowCalls)] {
		age := time.Since(c.began)
		if !c.ended {
			c.took = age
		}
		if c.took >= probeTimeout {
			c.took = probeTimeout
			c.ended = true
		}
		if !c.ended || age-c.took < probeSpan {
			calls = append(calls, c)
		}
	}
	return calls
}

// begunWithin counts the calls that began within span.
func (w *window) begunWithin(span time.Duration) (count int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.calls[:min(w.count, windowCalls)] {
		if time.Since(c.began) < span {
			count++
		}
	}
	return count
}

// delays returns, in ascending order, those of the calls that began within span. Unless
// most of these have ended, older ones that are still waiting count too.
func (w *window) delays(span time.Duration) (delays []time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var older []time.Duration
	ended := 0
	for _, c := range w.calls[:min(w.count, windowCalls)] {
		switch age := time.Since(c.began); {
		case c.ended && age < span:
			ended++
			delays = append(delays, c.took)
		case c.ended || age < youngCall:
		case age < span:
			delays = append(delays, age)
		default:
			older = append(older, age)
		}
	}
	if 2*ended <= len(delays) {
		delays = append(delays, older...)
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

// current is the delay of a node's ordinary calls. The short span shows a new delay
// at once, and the longer one shows all of a delay that outlasts the short.
func (w *window) current(fewest int) (time.Duration, bool) {
	soon, known := w.typical(workSpan, fewest)
	whole, _ := typicalOf(w.recent())
	return max(soon, whole), known
}

// typicalOf is typical for the calls that recent returns, in a form that can be compared between nodes.
//
// The age of a call that has not ended is only the least that it will take. If young
// ones counted, nodes that are equally slow would differ by how many they have just begun.
func typicalOf(calls []call) (time.Duration, bool) {
	// A slow call stays for longer than a quick one. So where enough are quick, only those of the same span count.
	young := slices.DeleteFunc(slices.Clone(calls), func(c call) bool { return time.Since(c.began) >= probeSpan })
	if ended, _ := splitCalls(young); len(ended) >= fewestProbes {
		calls = young
	}
	ended, waiting := splitCalls(calls)
	if len(ended)+len(waiting) < fewestProbes {
		return 0, false
	}
	if len(ended) == 0 {
		return slices.Max(waiting), true
	}
	fastest := slices.Min(ended)
	waiting = slices.DeleteFunc(waiting, func(age time.Duration) bool { return age < fastest })
	delays := slices.Concat(ended, waiting)
	slices.Sort(delays)
	return delays[len(delays)/3], true
}

// splitCalls returns the delays of the calls that have ended, and the ages of those that have not.
func splitCalls(calls []call) (ended, waiting []time.Duration) {
	for _, c := range calls {
		switch {
		case c.ended:
			ended = append(ended, c.took)
		case c.took >= youngCall:
			waiting = append(waiting, c.took)
		}
	}
	return ended, waiting
}
