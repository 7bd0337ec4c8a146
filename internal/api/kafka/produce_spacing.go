package kafka

// Spacing out the acknowledgements of a producer whose window is full.
//
// A producer has at most five requests in flight, and holds new events back until one
// is answered. Acknowledgements become due in bunches, an image of the transcript at a
// time. Given all five at once, a producer spends them within five of its lingers, and
// then sends nothing for a whole round trip. That wait adds to the time which its events
// take to reach consumers, and the bunch comes round again for ever.
//
// So each such reply follows the one before by a fifth of a round trip. The producer
// sends about as many requests as before, and holds no event for longer than that fifth.

import (
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

const (
	// minSpacedTrip is the round trip from which it matters that events are held back.
	minSpacedTrip = 300 * time.Millisecond
	// maxReplyGap keeps spacing from adding much to a wait that is near the client's timeout.
	maxReplyGap = 300 * time.Millisecond
)

// A spacing belongs to a connection's writing goroutine.
type spacing struct {
	left int       // how many more replies are followed by a gap
	next time.Time // when the gap after the last reply ends
}

// gapAfter returns how long the next reply should wait after this one, whose request took
// trip and is one of so many unanswered.
func (s *spacing) gapAfter(trip time.Duration, unanswered int) time.Duration {
	switch {
	case unanswered == idempotentWindow:
		s.left = idempotentWindow
	case unanswered > idempotentWindow:
		s.left = 0 // its window is wider, so it holds nothing back
	}
	if s.left == 0 {
		return 0
	}
	s.left--
	if trip < minSpacedTrip || unanswered == 1 {
		return 0
	}
	return min(trip/idempotentWindow, maxReplyGap)
}

// spaceOut returns when the reply to a finished Produce is due.
func (c *conn) spaceOut(r *request) {
	p, s := r.produce, &c.spacing
	// A refusal tells a client to go elsewhere or to start again, which it should hear at once.
	refused := slices.ContainsFunc(p.Batches, func(b ingest.Batch) bool { return b.Err != nil })
	// A client that sends one partition in a request needs more requests and not evener
	// ones: see produce_starved.go. A relay's replies are spaced by the broker that asked.
	if refused || p.acks == 0 || r.who.relay() || c.client.Profile().OnePartitionPerRequest {
		*s = spacing{}
		return
	}
	if wait := time.Until(s.next); wait > 0 {
		c.flush()
		_ = backoff.Sleep(c.reading, wait) // a connection that is closing answers at once
	}
	s.next = time.Now().Add(s.gapAfter(p.finished.Sub(r.arrived), int(c.unanswered.Load())))
}
