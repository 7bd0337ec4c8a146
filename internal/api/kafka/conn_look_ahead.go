package kafka

// Letting the commits that are queued on a connection share one wait for the bucket.
//
// One after the other, those of a client that commits each event in the background would time out,
// however quick the bucket is. So while one waits, the requests behind it are looked at in order.
// A commit is carried out. An OffsetFetch is too, since it must not see the commits that follow it.
// A request that has nothing to do with offsets is passed over, and any other ends the look.

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// maxOffsetsAhead bounds the offsets that one connection has read ahead of their turn.
	maxOffsetsAhead = 32 << 10
	// lookAheadTimeout bounds a wait for memory, which the requests before may be holding.
	lookAheadTimeout = 100 * time.Millisecond
)

// canLookAhead reports whether there is a request to look at, and none before it that has ended the look.
func (c *conn) canLookAhead() bool {
	ended := len(c.ahead) > 0 && !c.ahead[len(c.ahead)-1].passed
	return !ended && len(c.queue) > 0 && !c.groups.old
}

// lookAhead takes the next request from the queue. One that fails here fails again in its turn.
func (c *conn) lookAhead() {
	if len(c.ahead) == 0 {
		c.offsetsAhead = 0
	}
	r := <-c.queue
	c.ahead = append(c.ahead, r)
	switch r.api.key {
	case kmsg.OffsetCommit:
		r.passed = r.isSmallWork() && c.begin(r) == nil && c.beginCommit(r) == nil
	case kmsg.OffsetFetch:
		r.passed = c.begin(r) == nil && c.fetchOffsetsAhead(r)
	case kmsg.Heartbeat, kmsg.ConsumerGroupHeartbeat, kmsg.FindCoordinator, kmsg.Metadata, kmsg.ListOffsets, kmsg.Fetch, kmsg.Produce:
		r.passed = true
	}
}

// fetchOffsetsAhead reports whether it has set r.offsets.
func (c *conn) fetchOffsetsAhead(r *request) bool {
	things, err := r.countThings()
	if err != nil || c.offsetsAhead+things >= maxOffsetsAhead {
		return false
	}
	ctx, cancel := context.WithTimeout(c.working, lookAheadTimeout)
	defer cancel()
	working, err := c.claim(ctx, c.server.working, r.workCost(things)+listingBytes)
	if err != nil {
		return false
	}
	defer working.release()
	req, err := r.decode()
	if err != nil {
		return false
	}
	r.offsets = c.offsetFetch(r.who, req.(*kmsg.OffsetFetchRequest))

	count := 0
	for _, t := range r.offsets.Topics {
		count += len(t.Partitions)
	}
	for _, g := range r.offsets.Groups {
		for _, t := range g.Topics {
			count += len(t.Partitions)
		}
	}
	c.offsetsAhead += count
	c.hold(r, count*thingCost)
	return true
}
