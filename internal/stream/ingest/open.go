package ingest

import (
	"slices"
	"time"
)

// A flush costs the catalog a key for each band, the store a PUT or two, and this broker and its readers
// some milliseconds, however few events it has. So a path that is slow, whichever part makes it so,
// must get fewer and larger flushes. A bound on those that are unanswered does that, and has no
// estimate to get wrong: the next flush goes as soon as there is room. See journal/open-flushes.md.
const (
	// minOpenFlushes is three times what a healthy broker has. With four, a stall of 250 ms would hold up the next flushes.
	minOpenFlushes = 6
	// roomyPath is the time to an answer below which no flush waits, however short the operator has made them.
	roomyPath = 600 * time.Millisecond
	// A flush stops counting after openFlushLife, or one stuck band would hold up all the others.
	openFlushLife = time.Second
)

// openFlushes are those that have a batch without an answer. It reads no clock.
type openFlushes struct {
	most int
	open []*openFlush // oldest first
}

type openFlush struct {
	began   time.Time
	uploads int // that are not answered
}

func newOpenFlushes(longestGap time.Duration) openFlushes {
	return openFlushes{most: max(minOpenFlushes, int(roomyPath/longestGap))}
}

// begin counts a flush, until end has been called for each of its uploads.
func (o *openFlushes) begin(now time.Time, uploads int) *openFlush {
	f := &openFlush{began: now, uploads: uploads}
	if uploads > 0 {
		o.open = append(o.open, f)
	}
	return f
}

// end reports whether that may have made room.
func (o *openFlushes) end(f *openFlush) bool {
	f.uploads--
	if f.uploads > 0 {
		return false
	}
	wasFull := len(o.open) >= o.most
	o.open = slices.DeleteFunc(o.open, func(other *openFlush) bool { return other == f })
	return wasFull
}

// roomAt returns when there is room for another flush, unless one ends sooner.
func (o *openFlushes) roomAt() time.Time {
	if len(o.open) < o.most {
		return time.Time{}
	}
	return o.open[len(o.open)-o.most].began.Add(openFlushLife)
}
