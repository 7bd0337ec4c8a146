package kafka

// TCP gives a replay all of a link that it can get, and keeps the link's queue full. On a narrow
// one, producers and live consumers then lose packets. So a writer has the kernel pace a replay's
// connection, just below the rate at which its round trips lengthen. See journal/pacing-replay.md.

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

const (
	// A round trip that is queueDelay above the connection's shortest shows a queue.
	queueDelay = 12 * time.Millisecond
	// The rate is in bytes a second. It doubles each scavengeTick until it first meets a queue. At ampleRate it is lifted.
	leastRate, firstRate, ampleRate = 512 << 10, 1 << 20, 256 << 20
	scavengeTick                    = 100 * time.Millisecond
	// After that it is multiplied by one of these in each tick.
	rateCut, rateGrowth = 0.9, 1.03
)

// A scavenger finds the rate that a link has to spare. It does no I/O.
type scavenger struct {
	rate     float64
	metQueue bool
	last     pathInfo
}

func (s *scavenger) tick(path pathInfo) {
	// A client that is slow to read acknowledges late.
	queued := path.roundTrip > path.shortestTrip+queueDelay && path.clientFull == s.last.clientFull
	switch {
	case path.sent == s.last.sent:
	case queued && path.unsent > 0:
		s.rate = max(s.rate*rateCut, leastRate)
		s.metQueue = true
	case path.unsent == 0: // the rate has not been tried
	case s.metQueue:
		s.rate *= rateGrowth
	default:
		s.rate *= 2
	}
	s.last = path
}

// scavenging is one connection's part in this. It belongs to the writing goroutine.
type scavenging struct {
	decided bool   // by its first reply with events
	stop    func() // nil unless it is paced
}

// fitToLink comes before a reply to a consumer whose next event has the given age.
// One that was on time before is no replay, however far it falls behind.
func (c *conn) fitToLink(r *request, age time.Duration) {
	s := &c.scavenging
	if age <= caughtUpAge || s.stop != nil && c.server.cfg.Intake.Limited() {
		s.end()
	}
	if s.decided {
		return
	}
	s.decided = true
	if c.tcp == nil || age < replayAge || !c.server.routes(r.who).Writes(c.server.cfg.Router.Self().ID) {
		return
	}
	ctx, stop := context.WithCancel(c.working)
	s.stop = stop
	limitPace(c.tcp, firstRate)
	go c.scavenge(ctx)
}

func (s *scavenging) end() {
	if s.stop != nil {
		s.stop()
		s.stop = nil
	}
}

func (c *conn) scavenge(ctx context.Context) {
	defer limitPace(c.tcp, 0)
	s := scavenger{rate: firstRate}
	for s.rate < ampleRate && backoff.Sleep(ctx, scavengeTick) == nil {
		path, known := readPathInfo(c.tcp)
		if !known {
			return
		}
		s.tick(path)
		limitPace(c.tcp, int(s.rate))
		if s.metQueue {
			c.server.cfg.Reader.LinkHasRoomFor(s.rate)
		}
	}
}
