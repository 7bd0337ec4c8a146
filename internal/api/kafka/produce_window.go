package kafka

// Noticing a producer that waits for its answers.
//
// A client keeps only a few requests in flight on a connection, and does not say how many. Its window is
// taken to be the most that it has had lately. It is stalled if it fills the window again as soon as there is room.
// See journal/stalled-producers.md.

import (
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/api/kafka/habit"
)

const (
	// windowMemory is how long the most requests in flight stand for the window, at least.
	windowMemory = 2 * time.Second
	// A producer that fills its window within promptRefill was waiting, however short the wait was.
	promptRefill = 10 * time.Millisecond
)

// A produceWindow watches one connection. It reads no clock, and its times are the connection's ages.
type produceWindow struct {
	answered atomic.Int64 // the first answer since the last request, or zero

	// The rest is the reading goroutine's.
	peak, earlierPeak int32
	peakSince         time.Duration
	full              bool          // the last request filled it
	filled, freed     time.Duration // when it last was
	waited            time.Duration // from the one to the other, until it is filled again
}

// answer takes in a reply to a Produce.
func (w *produceWindow) answer(now time.Duration) { w.answered.CompareAndSwap(0, int64(now)) }

func (w *produceWindow) size() int32 { return max(w.peak, w.earlierPeak) }

// request takes in a Produce, which is one of inFlight. If it fills the window, request returns how long that was full before.
func (w *produceWindow) request(now time.Duration, inFlight int32) (waited time.Duration, stalls bool) {
	answered := time.Duration(w.answered.Swap(0))
	if w.full && answered > 0 {
		w.freed = answered
		w.waited = answered - w.filled
	}
	if now-w.peakSince >= windowMemory {
		w.earlierPeak = w.peak
		w.peak = 0
		w.peakSince = now
	}
	w.peak = max(w.peak, inFlight)

	w.full = inFlight >= w.size()
	if !w.full {
		return 0, false
	}
	waited = w.waited
	w.waited = 0
	w.filled = now
	return waited, waited > 0 && now-w.freed <= max(waited/2, promptRefill)
}

// watchWindow is for a request whose batches have been parsed.
func (c *conn) watchWindow(r *request) {
	p := r.produce
	p.Stalls = false
	if p.acks == 0 {
		return
	}
	waited, stalls := c.sent.request(r.arrived.Sub(c.opened), c.unanswered.Load()+1)
	// One that is read in a turn has lain in its socket for any time, and its flush has come anyway.
	p.Stalls = stalls && r.turn == nil

	largest := c.tally.add(r, waited)
	if largest == nil {
		return
	}
	c.paced.bulky = len(largest.Records) >= habit.BulkyBytes
	c.judgeSending(r, largest)
}
