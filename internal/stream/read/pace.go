package read

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

const (
	// catchUp is how much faster than its lanes are written each replay may always
	// go, so that it reaches the tail however busy they are.
	catchUp = 2.25
	// Below busyBytesPerSecond of writes there is less and less to disturb, and
	// the allowance grows in proportion. An idle broker replays at full speed.
	busyBytesPerSecond = 4 << 20
	// paceBurst is how much of an unused allowance is kept.
	paceBurst = 100 * time.Millisecond
	// paceTick is how soon a fetch that was held back looks again.
	paceTick = 20 * time.Millisecond
	// replayLife is how long a lane counts as replayed after it last asked.
	replayLife = 3 * time.Second
)

// A pace limits replay while producers write here: a consumer that reads from table
// files, from then until it reaches the tail.
//
// Left alone, a replay takes all the network and CPU that there is, in this
// broker and in its consumer. No signal here shows that in time: the store's
// latency varies by more than the harm that is allowed. So the limit is a rule.
type pace struct {
	allowance float64 // bytes a second, unless catchUp gives more
	wake      func()

	mu        sync.Mutex
	written   float64 // by this broker: bytes a second, over about the last second
	chased    float64 // by any broker, counting each lane once for each of its replays
	neighbour bool    // a writer shares this broker's network
	credit    float64 // bytes; a load may take it below zero
	at        time.Time
	sleeping  bool
}

// advance brings p up to now, and returns the most credit that it may have.
func (p *pace) advance(now time.Time) (burst float64) {
	seconds := max(now.Sub(p.at).Seconds(), 0)
	if seconds > 0 {
		decay := math.Exp(-seconds)
		p.written, p.chased, p.at = p.written*decay, p.chased*decay, now
	}
	allowance := p.allowance
	if !p.neighbour {
		allowance *= max(1, busyBytesPerSecond/max(p.written, 1))
	}
	rate := max(catchUp*p.chased, allowance)
	burst = rate * paceBurst.Seconds()
	p.credit = min(p.credit+rate*seconds, burst)
	return burst
}

func (p *pace) setNeighbour(neighbour bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.neighbour = neighbour
}

// wrote takes note of bytes that were added to a lane, by this broker if own.
func (p *pace) wrote(bytes int, own bool, replays int, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(now)
	if own {
		p.written += float64(bytes)
	}
	p.chased += float64(bytes * replays)
	p.advance(now) // the credit of an idle time is not kept
}

// take reports whether a load may begin. If not, wake will be called. Loading
// ahead gets only what the needed loads leave.
func (p *pace) take(bytes int, rank rank, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if burst := p.advance(now); p.credit > 0 && rank == needed || p.credit > burst/2 {
		p.credit -= float64(bytes)
		return true
	}
	if !p.sleeping && rank == needed {
		p.sleeping = true
		time.AfterFunc(paceTick, func() {
			p.mu.Lock()
			p.sleeping = false
			p.mu.Unlock()
			p.wake()
		})
	}
	return false
}

// refund gives back what was taken for bytes that did not fit in the reply.
func (p *pace) refund(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.credit += float64(bytes)
}

// replays counts the consumers that replay one lane. They have no names here,
// but one that is held back spends its time waiting in a fetch. So they are as
// many as the paced fetches that were lately open on one partition at once.
type replays struct {
	mu           sync.Mutex
	open         [lane.Slots]int
	peak         int
	peaked, left time.Time
}

func (r *replays) join(slot lane.Slot, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open[slot]++; r.open[slot] >= r.peak || now.Sub(r.peaked) >= replayLife {
		r.peak, r.peaked = r.open[slot], now
	}
}

func (r *replays) leave(slot lane.Slot, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open[slot]--
	r.left = now
}

func (r *replays) count(now time.Time) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if open := slices.Max(r.open[:]); open > 0 || now.Sub(r.left) < replayLife {
		return max(open, r.peak)
	}
	return 0
}
