package kafka

// Slowing the fetches of a consumer whose commits are backed up. See journal/braking-fetches.md.
//
// A client that makes commits faster than they are answered queues them without end, and Java fails those that
// have waited for 30 s. Its commits come from its events, so it is given fewer of those. A Fetch names no
// group, so a consumer is known by its user, host, client id and topic.

import (
	"hash/fnv"
	"io"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// Commits are backed up once they have jammed for backedUpAfter, with no gap as long as that.
	backedUpAfter = time.Second
	// brakeGap is how often the brokers are then told.
	brakeGap = 250 * time.Millisecond

	// For brakeStep after that a fetch pauses, and gets brakedBytes. With each further step it gets twice as much.
	brakeStep   = time.Second
	brakePause  = 500 * time.Millisecond
	brakedBytes = 16 << 10
)

// Brakes is the part of peer.Network that a Server uses.
type Brakes interface {
	Brake(brokers []int32, consumers []uint64)
	Braked(consumer uint64) (at time.Time, braked bool)
}

// A commitJam is a run of times at which a connection's client could not send its next commit.
type commitJam struct{ began, last, told time.Time }

func (j *commitJam) note(now time.Time) {
	if now.Sub(j.last) >= backedUpAfter {
		j.began = now
	}
	j.last = now
}

// isDue reports whether the brokers must be told now.
func (j *commitJam) isDue(now time.Time) bool {
	return j.last.Sub(j.began) >= backedUpAfter && j.last.After(j.told) && now.Sub(j.told) >= brakeGap
}

// noteJam looks whether the client has nearly all the commits under way that it allows, or more than the connection reads.
func (c *conn) noteJam() {
	most := c.client.Profile().MaxInFlight
	atLimit := most > 0 && int(c.unanswered.Load()) >= most*9/10
	readerWaits := !c.window.TryAcquire(0)
	if atLimit || readerWaits || c.ahead.bytes >= maxAheadBytes {
		c.groups.jam.note(time.Now())
	}
}

// brakeIfBackedUp follows a commit that is confirmed. Those that fail brake nobody, so consumers read on while the store is away.
func (c *conn) brakeIfBackedUp(r *request) {
	cfg, jam, now := &c.server.cfg, &c.groups.jam, time.Now()
	if cfg.Brakes == nil || !jam.isDue(now) {
		return
	}
	jam.told = now
	var consumers []uint64
	for i, t := range r.commit.resp.Topics {
		if r.commit.denied[i] == nil {
			consumers = append(consumers, c.consumerOf(r.who, t.Topic))
		}
	}
	var brokers []int32
	for _, b := range cfg.Router.Current().Brokers {
		brokers = append(brokers, b.ID)
	}
	cfg.Brakes.Brake(brokers, consumers)
}

// consumerOf is the same on every broker.
func (c *conn) consumerOf(who *caller, topicName string) uint64 {
	hash := fnv.New64a()
	for _, part := range []string{c.tenant.name.user, who.host, topicName, who.clientID} {
		_, _ = io.WriteString(hash, part+"\x00") // a hash takes everything
	}
	return hash.Sum64()
}

// brake slows a fetch, but never empties it: a reply's first batch comes whole.
func (c *conn) brake(r *request, f *fetchCall) {
	last := c.lastBraked(r, f)
	if last.IsZero() {
		return
	}
	steps := time.Since(last) / brakeStep
	f.limits.MaxBytes = min(f.limits.MaxBytes, brakedBytes<<steps)
	f.limits.MinBytes = min(f.limits.MinBytes, f.limits.MaxBytes)
	if steps == 0 {
		pause := min(f.limits.MaxWait, brakePause)
		f.limits.MaxWait -= pause
		_ = backoff.Sleep(c.reading, pause) // the poll finds out too
	}
}

// lastBraked is zero if the consumer has not been lately, in any topic of the fetch.
func (c *conn) lastBraked(r *request, f *fetchCall) (last time.Time) {
	brakes := c.server.cfg.Brakes
	if brakes == nil {
		return last
	}
	var previous *topic.Topic
	for i := range f.wants {
		w := &f.wants[i]
		if w.Err != nil || w.Topic == previous {
			continue
		}
		previous = w.Topic
		if at, braked := brakes.Braked(c.consumerOf(r.who, w.Topic.Name)); braked && at.After(last) {
			last = at
		}
	}
	return last
}
