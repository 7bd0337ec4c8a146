package peer

import (
	"sync"
	"time"
)

const (
	// A sequencer is silent after minPatience, or up to maxPatience while round trips are long.
	// To replace one costs a load of its bands, which a cluster that is merely busy cannot afford.
	minPatience = 300 * time.Millisecond
	maxPatience = 4 * time.Second
	// connectTrips is how many round trips the first answer takes, with TCP's and TLS's.
	connectTrips = 3

	// As in TCP, a round trip is long beyond its mean and some deviations. Each sample has one part in
	// tripMemory of both, so that one pause of a sequencer does not excuse the next.
	tripMemory     = 32
	tripDeviations = 4
	longTrips      = 3
)

// A patience follows one broker's round trips to all of its sequencers.
type patience struct {
	mu              sync.Mutex
	mean, deviation time.Duration
}

func (p *patience) observe(roundTrip time.Duration) {
	roundTrip = min(roundTrip, 2*p.current())
	p.mu.Lock()
	defer p.mu.Unlock()
	p.deviation += ((roundTrip - p.mean).Abs() - p.deviation) / tripMemory
	p.mean += (roundTrip - p.mean) / tripMemory
}

// current returns how long a ping may go unanswered.
func (p *patience) current() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(max(longTrips*(p.mean+tripDeviations*p.deviation), minPatience), maxPatience)
}
