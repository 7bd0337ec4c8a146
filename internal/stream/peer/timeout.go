package peer

import (
	"sync"
	"time"
)

const (
	// A sequencer is silent after minTimeout, or up to maxTimeout while round trips are long.
	// To replace one costs a load of its bands, which a cluster that is merely busy cannot afford.
	minTimeout = 300 * time.Millisecond
	maxTimeout = 4 * time.Second
	// connectTrips is how many round trips the first answer takes, with TCP's and TLS's.
	connectTrips = 3

	// As in TCP, a round trip is long beyond its mean and some deviations. Each sample has one part in
	// tripMemory of both, so that one pause of a sequencer does not excuse the next.
	tripMemory     = 32
	tripDeviations = 4
	longTrips      = 3
)

// An adaptiveTimeout follows one broker's round trips to all of its sequencers.
type adaptiveTimeout struct {
	mu              sync.Mutex
	mean, deviation time.Duration
}

func (t *adaptiveTimeout) observe(roundTrip time.Duration) {
	roundTrip = min(roundTrip, 2*t.current())
	t.mu.Lock()
	defer t.mu.Unlock()
	t.deviation += ((roundTrip - t.mean).Abs() - t.deviation) / tripMemory
	t.mean += (roundTrip - t.mean) / tripMemory
}

// current returns how long a ping may go unanswered.
func (t *adaptiveTimeout) current() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(max(longTrips*(t.mean+tripDeviations*t.deviation), minTimeout), maxTimeout)
}
