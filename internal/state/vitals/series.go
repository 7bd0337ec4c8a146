package vitals

import (
	"slices"
	"sync"
	"time"
)

// A rule says how a signal's readings become a Delay.
type rule struct {
	// The lasting delay is taken from the readings of the last least, or from the last fewest if those are more.
	// They must be within span. All but spared of them reach it, and so does one of the newest.
	least, span            time.Duration
	fewest, spared, newest int
	// peakSpan is longer than span, so that peers still show what a seat has not yet got over.
	peakSpan time.Duration
}

var (
	// Stalls come and go, and three in two seconds are harm enough.
	stallRule = rule{fewest: 8, spared: 5, newest: 4, span: 4 * time.Second, peakSpan: 5 * time.Second}
	// Any store has a tail, so nearly all calls must be slow.
	callRule = rule{fewest: 5, spared: 1, newest: 1, span: 6 * time.Second, peakSpan: 8 * time.Second}
	// A peer's only calls to the catalog may be its reports, and it takes two of those to tell of a delay.
	catalogRule = rule{least: 2 * reportEvery, fewest: 3, newest: 1, span: 5 * time.Second, peakSpan: 6 * time.Second}
)

func ruleOf(signal Signal) rule {
	switch signal {
	case CPU, Stalls, Lag: // a consumer that is behind gets few replies, among the others' many
		return stallRule
	case Catalog:
		return catalogRule
	}
	return callRule
}

// A series is a signal's recent readings, oldest first. There is at most one for each look,
// and looks stand still while the process does. So a pause is one reading, however long it is.
type series []reading

type reading struct {
	at    time.Time
	delay time.Duration
}

// with returns s and one more reading, without those that no rule looks back on.
func (s series) with(now time.Time, delay time.Duration) series {
	return append(s.within(now, callRule.peakSpan), reading{now, delay})
}

func (s series) within(now time.Time, span time.Duration) series {
	for len(s) > 0 && now.Sub(s[0].at) > span {
		s = s[1:]
	}
	return s
}

func (s series) last(n int) series { return s[max(len(s)-n, 0):] }

// highest returns the nth highest reading, from 1, or zero if there are fewer.
func (s series) highest(n int) time.Duration {
	if len(s) < n {
		return 0
	}
	delays := make([]time.Duration, len(s))
	for i, r := range s {
		delays[i] = r.delay
	}
	slices.Sort(delays)
	return delays[len(delays)-n]
}

func (s series) mean() time.Duration {
	var sum time.Duration
	for _, r := range s {
		sum += r.delay
	}
	return sum / time.Duration(max(len(s), 1))
}

// quickest returns the lowest reading, if the readings go back for nearly all of span.
func (s series) quickest(now time.Time, span time.Duration) time.Duration {
	s = s.within(now, span)
	if len(s) == 0 || now.Sub(s[0].at) < span-span/8 {
		return 0
	}
	return s.highest(len(s))
}

// median returns zero if there are too few readings to tell.
func (s series) median() time.Duration {
	if len(s) < callRule.fewest {
		return 0
	}
	return s.highest(len(s)/2 + 1)
}

// delay is not known without a recent reading.
func (s series) delay(now time.Time, r rule) (_ Delay, known bool) {
	count := max(r.fewest, len(s.within(now, r.least)))
	recent, longer := s.within(now, r.span).last(count), s.within(now, r.peakSpan)
	if len(recent) == 0 {
		return Delay{}, false
	}
	// It ends with its cause, or it would be set against a witness who came after that.
	// With fewer than count-spared readings it is zero, so a seat is not slow on too little evidence.
	lasting := min(recent.highest(count-r.spared), recent.last(r.newest).highest(1))
	// The second highest leaves out one hiccup. The newest reading counts by itself, since it may be the first of many.
	peak := max(longer.highest(2), longer[len(longer)-1].delay)
	return Delay{LastingMs: int(lasting.Milliseconds()), PeakMs: int(peak.Milliseconds())}, true
}

// maxEnded bounds the calls of one look that are kept.
const maxEnded = 64

// A stopwatch times calls of one kind.
type stopwatch struct {
	mu      sync.Mutex
	ended   []time.Duration // since the last look
	waiting int
	// stuckSince is when a call last ended, or began with none waiting.
	stuckSince time.Time
}

func (w *stopwatch) begin() (began time.Time) {
	began = time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiting == 0 {
		w.stuckSince = began
	}
	w.waiting++
	return began
}

// end takes the delay of a call that begin was told of.
func (w *stopwatch) end(delay time.Duration) {
	w.mu.Lock()
	w.waiting--
	w.stuckSince = time.Now()
	w.mu.Unlock()
	w.add(delay)
}

func (w *stopwatch) add(delay time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.ended) < maxEnded {
		w.ended = append(w.ended, delay)
	}
}

// A lap is what a stopwatch has timed since the last look.
type lap struct {
	ended           int
	fastest, median time.Duration
	// waiting calls have had no end for stuck. Without that, a broker whose calls all hang would look idle.
	waiting int
	stuck   time.Duration
}

func (w *stopwatch) lap(now time.Time) lap {
	w.mu.Lock()
	defer w.mu.Unlock()
	l := lap{ended: len(w.ended), waiting: w.waiting}
	if w.waiting > 0 {
		l.stuck = now.Sub(w.stuckSince)
	}
	if l.ended > 0 {
		slices.Sort(w.ended)
		l.fastest = w.ended[0]
		l.median = w.ended[(l.ended-1)/2]
		w.ended = w.ended[:0]
	}
	return l
}
