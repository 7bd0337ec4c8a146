package intake

import (
	"math"
	"slices"
	"time"
)

const (
	// slowArrival is how long a request takes to come in, with its wait for memory, only if
	// the broker or the client is short of something.
	slowArrival = 500 * time.Millisecond
	// minSlowSources is how many connections must be slow for the broker to be the likelier of the two.
	minSlowSources = 3
	// busyBytes is the least that a full broker has in flight.
	busyBytes = 4 * minWindowBytes
)

// fullness is the evidence, since Full was last called, that producers have more than the broker takes.
type fullness struct {
	since time.Time

	holdingSince time.Time // zero unless the limit holds somebody back now
	held         time.Duration

	// A full link can hold producers back before they reach the limit.
	slowBytes, quickBytes int
	slowSources           []any // up to minSlowSources
}

func (f *fullness) setHolding(now time.Time, holding bool) {
	if !f.holdingSince.IsZero() {
		f.held += now.Sub(f.holdingSince)
	}
	f.holdingSince = time.Time{}
	if holding {
		f.holdingSince = now
	}
}

// Arrived takes in how long a request took from its first bytes to its last. source is its
// connection, and must be comparable.
func (l *Limiter) Arrived(source any, bytes int, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trend.add(time.Now(), bytes)
	f := &l.fullness
	if took < slowArrival {
		f.quickBytes += bytes
		return
	}
	f.slowBytes += bytes
	if len(f.slowSources) < minSlowSources && !slices.Contains(f.slowSources, source) {
		f.slowSources = append(f.slowSources, source)
	}
}

// Full reports whether producers have mostly been waiting for this broker since the last call.
func (l *Limiter) Full() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, f := time.Now(), &l.fullness
	f.setHolding(now, !f.holdingSince.IsZero())
	heldBack := f.held > now.Sub(f.since)/2
	// While nothing is stored, memory fills up however many writers there are.
	storing := now.Sub(l.lastStored) < harmfulDelay
	cannotGetIn := storing && f.slowBytes > f.quickBytes && len(f.slowSources) == minSlowSources
	*f = fullness{since: now, holdingSince: f.holdingSince}
	if cannotGetIn {
		l.window.crowded = now
	}
	return heldBack || cannotGetIn
}

// Strained reports whether the broker's own traffic could explain its delays. It is true
// before there is a limit, and for a while after.
func (l *Limiter) Strained() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	lately := func(t time.Time) bool { return time.Since(t) < calmTime }
	w := &l.window
	// A limit takes some seconds to come. A broker that has fallen sick meanwhile has no surge,
	// or has too little to do to be full, or has found by a probe that the delay is no queue.
	surging := lately(l.lastBehind) && l.trend.rising()
	starving := lately(w.starved) && w.round.peakBytes > busyBytes && time.Now().After(w.base.until)
	return lately(w.heldBack) || lately(w.crowded) || surging || starving
}

// A trend is the bytes a second that arrive, as two moving averages. Those that are committed
// would rise too late, since a surge first holds up the uploads.
type trend struct {
	at            time.Time
	recent, usual float64
}

func (t *trend) add(now time.Time, bytes int) {
	const recentSeconds, usualSeconds = 2, 20
	passed := now.Sub(t.at).Seconds()
	t.at = now
	t.recent = t.recent*math.Exp(-passed/recentSeconds) + float64(bytes)/recentSeconds
	t.usual = t.usual*math.Exp(-passed/usualSeconds) + float64(bytes)/usualSeconds
}

func (t *trend) rising() bool { return t.recent > 1.5*t.usual }
