package objstore

import (
	"cmp"
	"time"
)

const (
	// minRelief is how much quicker calls get by a cut, if a queue is to blame. A cut aims at
	// half, so this also finds a queue of which those who cut have only a fifth.
	minRelief = 0.1
	// maxSpread is how far the mean of a late store's calls lies above its quickest. With more,
	// a queue may have grown meanwhile, and the cut only have taken it back to where it began.
	maxSpread = 1.35
)

// A firstCut is an experiment that a Window makes anyway. When a healthy store turns slow, the
// Window halves its calls. That shortens a queue, so a store that stays as slow as it was is late.
// A delayGauge alone finds that too, but only after tables have stood for minutes.
//
// It is judged once in each slow spell. Otherwise each compactor could cut while
// others grow, and take an ever longer queue for the delay.
type firstCut struct {
	at     time.Time // zero until the cut
	limit  float64   // the Window's, before it
	before slowCalls // that began before it, and came in a row
	judged bool
}

type slowCalls struct {
	count         int
	sum, quickest time.Duration
}

// note is told of each cut, with the limit until then.
func (c *firstCut) note(limit float64) {
	if c.at.IsZero() {
		c.at = time.Now()
		c.limit = limit
	}
}

// showsDelay learns from a call that was answered. It can be true only for the first that began after the cut.
func (c *firstCut) showsDelay(began time.Time, took time.Duration) bool {
	isCut := !c.at.IsZero()
	switch {
	case took < slowCall/4: // the spell is over
		*c = firstCut{}
	case c.judged:
	case isCut && began.After(c.at):
		c.judged = true
		return took <= maxDelay && c.before.resemble(took)
	case took > slowCall:
		c.before.add(took)
	default:
		c.before = slowCalls{}
	}
	return false
}

func (s *slowCalls) add(took time.Duration) {
	s.count++
	s.sum += took
	s.quickest = min(cmp.Or(s.quickest, took), took)
}

// resemble reports whether the calls took about as long as each other, and as one more.
func (s *slowCalls) resemble(took time.Duration) bool {
	if s.count == 0 {
		return false
	}
	quickest := s.quickest.Seconds()
	steady := s.sum.Seconds()/float64(s.count) <= maxSpread*quickest
	shrinks := took.Seconds() < (1-minRelief)*quickest
	grows := took.Seconds() > maxSpread*quickest
	return steady && !shrinks && !grows
}
