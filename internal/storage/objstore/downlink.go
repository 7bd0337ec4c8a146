package objstore

import (
	"sync/atomic"
	"time"
)

// A store is slow before its reply begins. When replies are slow after that, the way to this node is
// full, and a further copy would only lengthen its queue. See journal/hedging.md.
const (
	slowBody, slowBodyPerMiB = 100 * time.Millisecond, 50 * time.Millisecond
	// One slow body may be one bad connection, which a hedge gets round.
	minSlowBodies = 2
)

// downlink judges from the bodies of GETs whether the way from the store is full.
type downlink struct{ slowBodies atomic.Int32 }

// receive times one body, until done is called.
func (d *downlink) receive(bytes int64) (done func()) {
	late := time.AfterFunc(slowBody+perMiB(slowBodyPerMiB, bytes), func() { d.slowBodies.Add(1) })
	return func() {
		if !late.Stop() {
			d.slowBodies.Add(-1)
		}
	}
}

// holdsUp reports whether c is a GET that shares a full link.
func (d *downlink) holdsUp(c *call) bool {
	return c.op == OpGet && d.slowBodies.Load() >= minSlowBodies
}
