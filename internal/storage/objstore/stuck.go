package objstore

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// An object's name decides which part of the store holds it. If that part hangs, so does every
// attempt, and only the caller can help: with another name, or another source. So it is told
// when its call is stuck, which means late while the store answers others. See journal/stuck-objects.md.
const (
	// A call may be stuck from stuckAfter, plus stuckPerMiB for its size, and from stuckPatiences times the wait for a hedge.
	stuckAfter     = 800 * time.Millisecond
	stuckPerMiB    = 100 * time.Millisecond
	stuckPatiences = 4
	// One stuck call may be chance. For hangMemory after the second, a part of the store is taken
	// to hang, and a call is stuck once its first hedge is late too. Such calls prolong nothing.
	hangMemory    = 20 * time.Second
	hangAfter     = 300 * time.Millisecond
	hangPatiences = 2
	hangRatio     = 2
	// The last call that succeeded must have been this many times as quick.
	stuckRatio = 4
	// A node with no other calls cannot tell. After loneStuckAfter it may guess, once in guessEvery.
	// Work begins again for maxGuesses of those at most, or it would outlast many timeouts in an outage.
	maxGuesses     = 2
	loneStuckAfter = 3 * time.Second
	guessEvery     = time.Second
	// A success pays for this much of a report, so that what callers do about them is bounded too.
	stuckEarned = 0.1

	// maxFreshStarts is how often Afresh gives up on a try. A commit's may fail one time in five.
	maxFreshStarts = 10
)

type stuckKey struct{}

// A stuckWatcher travels in the context, so it passes through every Store that wraps another.
type stuckWatcher struct {
	tell      func(Op)
	tries     int  // that Afresh has given up before
	afterRead bool // one of them for a read
}

// WhenStuck returns a context whose PUTs and GETs call tell, once each, if they are stuck. They go on all the same.
func WhenStuck(ctx context.Context, tell func()) context.Context {
	return context.WithValue(ctx, stuckKey{}, &stuckWatcher{tell: func(Op) { tell() }})
}

// stuckWatcherOf returns nil if nobody wants to know. No other name helps a listing or a deletion.
func stuckWatcherOf(ctx context.Context, op Op) *stuckWatcher {
	if op != OpPut && op != OpGet {
		return nil
	}
	watcher, _ := ctx.Value(stuckKey{}).(*stuckWatcher)
	return watcher
}

var errStuck = errors.New("a part of the store does not answer")

// Afresh calls work, and cancels it and calls it again if one of its requests is stuck.
// Each call must give new names to what it writes. Those of earlier ones are left to the sweep.
func Afresh(ctx context.Context, work func(context.Context) error) error {
	var stuckReading atomic.Bool
	for tries := range maxFreshStarts {
		try, cancel := context.WithCancelCause(ctx)
		giveUp := func(op Op) {
			if op == OpGet {
				stuckReading.Store(true)
			}
			cancel(errStuck)
		}
		err := work(context.WithValue(try, stuckKey{}, &stuckWatcher{tell: giveUp, tries: tries, afterRead: stuckReading.Load()}))
		cancel(nil)
		if err == nil || !errors.Is(context.Cause(try), errStuck) {
			return err
		}
	}
	return work(ctx)
}

// WasStuckReading reports whether Afresh has given up an earlier try of this work for a read. No
// new name helps that, so the work should leave out whatever reading it can.
func WasStuckReading(ctx context.Context) bool {
	watcher := stuckWatcherOf(ctx, OpGet)
	return watcher != nil && watcher.afterRead
}

// stuckness judges a store's calls by its last success.
type stuckness struct {
	last    atomic.Pointer[success]
	reports budget
	guesses *rate.Limiter
	// found is when a call was last found stuck, and foundAgain when that was not the first in hangMemory.
	found, foundAgain atomic.Pointer[time.Time]
}

type success struct {
	at   time.Time
	took time.Duration
}

func newStuckness() *stuckness {
	return &stuckness{guesses: rate.NewLimiter(rate.Every(guessEvery), 1)}
}

func (s *stuckness) succeeded(c *call) {
	s.last.Store(&success{at: time.Now(), took: time.Since(c.began)})
	s.reports.earn(stuckEarned)
}

func (s *stuckness) noteFinding() {
	now := time.Now()
	previous := s.found.Swap(&now)
	if isRecent(previous) {
		s.foundAgain.Store(&now)
	}
}

func isRecent(at *time.Time) bool { return at != nil && time.Since(*at) < hangMemory }

// finds reports whether c is stuck. patience is how long it waits for each hedge.
func (s *stuckness) finds(c *call, patience time.Duration, watcher *stuckWatcher) bool {
	age, last := time.Since(c.began), s.last.Load()
	// A large call may be late for a narrow link, so each try allows three times as long for its bytes.
	transfer := time.Duration(float64(perMiB(stuckPerMiB, c.bytes)) * math.Pow(3, float64(watcher.tries)))
	lateFrom, quick := max(stuckAfter+transfer, stuckPatiences*patience), age/stuckRatio
	hangs := isRecent(s.foundAgain.Load())
	if hangs {
		lateFrom, quick = max(hangAfter+transfer, hangPatiences*patience), age/hangRatio
	}
	if age < lateFrom || last == nil || last.took > min(quick, stuckAfter) {
		return false
	}
	if last.at.After(c.began) && s.reports.spend(0) {
		if !hangs {
			s.noteFinding()
		}
		return true
	}
	return age >= loneStuckAfter && watcher.tries < maxGuesses && s.guesses.Allow()
}
