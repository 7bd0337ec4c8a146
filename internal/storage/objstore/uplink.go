package objstore

import (
	"slices"
	"sync"
	"time"
)

// Eager hedges double what a node sends. On a link without room for that, each second of them leaves
// a queue that takes many to drain, and hedges then join that queue. strain needs seconds to be sure.
// So two slow PUTs in a row stop the extra copies at once, though at first only briefly.
// See journal/copies-of-a-segment.md.
const (
	minUplinkRest = time.Second
	// The rest is four times as long, up to strainRest, if the link fills again within trialHedges, or stays full.
	trialHedges = 30
	standstill  = 500 * time.Millisecond
)

// uplink judges from foreground PUTs whether the way to the store is full.
type uplink struct {
	mu sync.Mutex
	// line has the PUTs under way, oldest first, but for those that a later one has overtaken.
	// Those hang in the store, and stand in no queue.
	line                 []*call
	moved                time.Time // when one last succeeded
	lateInOrder          bool      // that one was slow, and the oldest
	rest                 time.Duration
	eagerHedges          int // since it was last full
	fullSince, fullUntil time.Time
}

// begin notes a PUT, and reports whether it gets an eager hedge.
func (u *uplink) begin(c *call, wantsEager bool) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.line = append(u.line, c)
	if u.isFull() || !wantsEager {
		return false
	}
	u.eagerHedges++
	return true
}

func (u *uplink) end(c *call, succeeded bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	at := slices.Index(u.line, c)
	if succeeded {
		u.moved = time.Now()
		u.lateInOrder = at == 0 && c.isSlow() && c.winner != whyHedge
		u.line = slices.Delete(u.line, 0, at+1)
	} else if at >= 0 {
		u.line = slices.Delete(u.line, at, at+1)
	}
}

func (u *uplink) wasFullLately() bool {
	return u.eagerHedges < trialHedges && time.Since(u.fullUntil) < 2*strainRest
}

// hasBeenClear reports whether the link has not been full for a long while.
func (u *uplink) hasBeenClear() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return time.Since(u.fullUntil) > 2*strainRest
}

// isOnTrial reports whether the link has been full twice in a row or for long, and has not carried many eager hedges since.
func (u *uplink) isOnTrial() bool { return u.wasFullLately() && u.rest > minUplinkRest }

// isFull also begins or prolongs a rest, if PUTs queue now.
func (u *uplink) isFull() bool {
	now := time.Now()
	// A queue lets PUTs out late and in order, whereas in the store's bad second none comes out.
	// A link on trial needs no such proof.
	suspect := u.lateInOrder || u.isOnTrial()
	if !suspect || len(u.line) == 0 || !u.line[0].isSlow() {
		return now.Before(u.fullUntil)
	}
	if !u.wasFullLately() {
		u.rest = minUplinkRest
		u.fullSince = now
	} else if u.eagerHedges > 0 || now.Sub(u.fullSince) > 2*u.rest {
		u.fullSince = now
		u.rest = min(4*u.rest, strainRest)
	}
	u.eagerHedges = 0
	u.fullUntil = now.Add(u.rest)
	return true
}

// explains reports whether a PUT is probably slow because it waits its turn on a full link.
// If none has succeeded for long, the store hangs, and only a hedge can find the end of that.
func (u *uplink) explains(c *call) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	crowded := u.isFull() || c.eager && u.isOnTrial()
	return crowded && time.Since(u.moved) < standstill && slices.Contains(u.line, c)
}
