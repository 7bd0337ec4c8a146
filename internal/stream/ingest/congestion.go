package ingest

import (
	"math"
	"time"
)

// A flush costs the catalog a key for each band, however few events it has. Taking in fewer events
// saves none of that. So when transactions queue, every broker flushes less often, until they no longer do.
// journal/fleet-on-one-machine.md has the numbers.
const (
	// keyWeight sets how soon flushes give way. If each broker's flush together writes 200 keys, a
	// queue of 10 ms spaces them 140 ms apart, and one of 100 ms 450. With 20 keys it is 45 and 140 ms.
	keyWeight = 10 * time.Millisecond
	// maxCongestedGap leaves most of a batch's Timeout for its upload and its commit.
	maxCongestedGap = 1500 * time.Millisecond

	// delayMemory is how long a change of the transactions' times takes to show.
	delayMemory = 2 * time.Second
	// floorMemory is how long the quickest transaction stands for the catalog's own speed. One that
	// is far away or has slow disks is not congested, and would gain nothing from fewer flushes.
	floorMemory = 10 * time.Minute
)

// congestion estimates how long the transactions of this broker's offers wait in queues. It reads no clock.
type congestion struct {
	last     time.Time // when a transaction last ended
	previous time.Duration
	usual    time.Duration
	keys     int // that one flush of every broker writes, if theirs are like this one's last

	// The quickest transactions since floorSince, and in the period before. Zero if there was none.
	floor, earlierFloor time.Duration
	floorSince          time.Time
}

// committed takes in the time of one transaction that got an answer, or timed out.
func (c *congestion) committed(now time.Time, took time.Duration) {
	if now.Sub(c.floorSince) > floorMemory {
		c.earlierFloor = c.floor
		c.floor = 0
		c.floorSince = now
	}
	if c.floor == 0 || took < c.floor {
		c.floor = took
	}

	// One slow transaction is a change of leader, or this broker's own pause. Two in a row are a queue.
	sample := min(took, c.previous)
	c.previous = took
	weight := min(float64(now.Sub(c.last))/float64(delayMemory), 1)
	c.usual += time.Duration(weight * float64(sample-c.usual))
	c.last = now
}

// flushed takes in how many offers a flush has, and how many brokers write.
func (c *congestion) flushed(offers, writers int) { c.keys = offers * max(writers, 1) }

// gap returns the least time between flushes that the catalog can bear.
//
// It depends only on what all brokers see alike, so they give way equally. It goes by the square
// root, because a short queue must count already: an overloaded catalog is slow for every
// node. And one hiccup must not make events late.
func (c *congestion) gap() time.Duration {
	floor := c.floor
	if c.earlierFloor != 0 {
		floor = min(floor, c.earlierFloor)
	}
	queue := max(c.usual-floor, 0)
	work := time.Duration(c.keys) * keyWeight
	return min(time.Duration(math.Sqrt(float64(queue)*float64(work))), maxCongestedGap)
}
