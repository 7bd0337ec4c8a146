package objstore

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// Background calls are held back once all take slowCall. That is well short of
	// the time that a segment may take, so tables give way to the stream.
	slowCall = 3 * time.Second

	// Calls that begin within sameMoment of each other meet about the same queue.
	sameMoment = 500 * time.Millisecond

	minBackgroundCalls = 4
	maxBackgroundCalls = 4096
)

var errQueued = fmt.Errorf("%w: not sent, because the store answers none of the calls ahead of it", context.DeadlineExceeded)

// A queue holds the background calls for which a Window has no room. It is empty
// while the store is healthy. Its length is bounded by its callers' own limits.
type queue struct {
	mu     sync.Mutex
	window *Window
	delay  delayGauge
	cut    firstCut
	// Reads go last: most of them begin work, whereas a write completes work that is paid for.
	reads, others list.List // of chan struct{}, closed when the call may begin
	answers       uint64
	// lastTimely is when the youngest of the calls that were answered in time began.
	lastTimely time.Time
}

func newQueue() *queue {
	return &queue{window: NewWindow(minBackgroundCalls, maxBackgroundCalls, slowCall)}
}

// enter returns nil once a call may begin, which must then leave. It waits for as
// long as the queue moves.
func (q *queue) enter(ctx context.Context, op Op) error {
	q.mu.Lock()
	if q.window.Room() > 0 {
		q.window.Begin()
		q.mu.Unlock()
		return nil
	}
	line := &q.others
	if op == OpGet {
		line = &q.reads
	}
	turn := make(chan struct{})
	place := line.PushBack(turn)
	answers := q.answers
	q.mu.Unlock()

	check := time.NewTicker(callTimeout)
	defer check.Stop()
	var err error
	for err == nil {
		select {
		case <-turn:
			return nil
		case <-ctx.Done():
			err = ctx.Err()
		case <-check.C:
			q.mu.Lock()
			if q.answers == answers {
				err = errQueued
			}
			answers = q.answers
			q.mu.Unlock()
		}
	}

	q.mu.Lock()
	defer q.mu.Unlock()
	select {
	case <-turn: // it came meanwhile
		return nil
	default:
		line.Remove(place)
		return err
	}
}

// leave ends a call, and lets in as many as there is now room for.
func (q *queue) leave(began time.Time, answered bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	took := time.Since(began)
	if answered {
		q.learnDelay(began, took)
	}
	switch timely := took <= q.window.threshold(); {
	case !timely && q.lastTimely.After(began.Add(-sameMoment)):
		// A call that began no sooner was on time, so they stood in no common queue. The store is only uneven.
		q.window.inFlight--
	default:
		if timely && answered && began.After(q.lastTimely) {
			q.lastTimely = began
		}
		limit := q.window.limit
		q.window.End(began, answered)
		if q.window.limit < limit {
			q.cut.note(limit)
		}
	}
	for _, line := range []*list.List{&q.others, &q.reads} {
		for line.Len() > 0 && q.window.Room() > 0 {
			q.window.Begin()
			close(line.Remove(line.Front()).(chan struct{}))
		}
	}
}

// learnDelay is told of each call that was answered.
func (q *queue) learnDelay(began time.Time, took time.Duration) {
	q.answers++
	if delay, shown := q.cut.showsDelay(began, took, q.window.threshold()); shown {
		q.delay.believe(delay)
		q.window.limit = q.cut.limit  // it gained nothing
		q.window.lastCut = time.Now() // the calls under way must not make it again
		q.cut = firstCut{}            // the delay may rise once more
	}
	q.window.delay = q.delay.observe(took, q.window.InFlight())
}

func (q *queue) length() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.reads.Len() + q.others.Len()
}
