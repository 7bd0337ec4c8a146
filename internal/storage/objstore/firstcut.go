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
	// retrialAnswers is how many answers the second cut is judged by. Among so many, an uneven store has a quick one.
	retrialAnswers = 8
)

// A firstCut is an experiment that a Window makes anyway. When a healthy store turns slow, the
// Window halves its calls. That shortens a queue, so a store that stays as slow as it was is late.
// A delayGauge alone finds that too, but only after tables have stood for minutes.
//
// It is judged once in each slow spell, and again only if it has found a delay. Otherwise each
// compactor could cut while others grow, and take an ever longer queue for the delay.
type firstCut struct {
	at     time.Time // zero until the cut
	limit  float64   // the Window's, before it
	before slowCalls // that began before it, and came in a row
	judged bool

	// A burst in a queue looks like a store that is unevenly late, so one cut cannot tell them apart. If
	// it did not make calls quicker, the second cut is judged too. Under that a queue is a quarter as long.
	undecided bool
	secondAt  time.Time
	after     slowCalls // that began after the second cut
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
	} else if c.secondAt.IsZero() {
		c.secondAt = time.Now()
	}
}

// showsDelay learns from a call that was answered, and returns the delay once the cut has proved needless.
// slow is what the Window takes for slow.
func (c *firstCut) showsDelay(began time.Time, took, slow time.Duration) (delay time.Duration, shown bool) {
	isCut := !c.at.IsZero()
	switch {
	case took < slowCall/4: // the spell is over
		*c = firstCut{}
	case c.undecided && !c.secondAt.IsZero() && began.After(c.secondAt):
		c.after.add(took)
		c.undecided = c.after.count < retrialAnswers
		quickest := c.after.quickest
		return c.before.quickest, !c.undecided && quickest <= maxDelay && c.before.beginAt(quickest)
	case c.judged:
	case isCut && began.After(c.at):
		c.judged = true
		c.undecided = c.before.count > 0 && !c.before.relievedBy(took)
		return c.before.quickest, took <= maxDelay && c.before.resemble(took)
	case took > slow:
		c.before.add(took)
	case isCut:
		// It was sent under the full load, after those that were slow, and is on time.
		return took, true
	default:
		c.before = slowCalls{}
	}
	return 0, false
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
	steady := s.sum.Seconds()/float64(s.count) <= maxSpread*s.quickest.Seconds()
	return steady && s.beginAt(took)
}

// beginAt reports whether the quickest of the calls took about as long as another.
func (s *slowCalls) beginAt(took time.Duration) bool {
	grows := took.Seconds() > maxSpread*s.quickest.Seconds()
	return !grows && !s.relievedBy(took)
}

// relievedBy reports whether a later call was clearly quicker than all of these.
func (s *slowCalls) relievedBy(took time.Duration) bool {
	return took.Seconds() < (1-minRelief)*s.quickest.Seconds()
}
