package chain

// The first segment of a generation waits for its link. That costs nothing while both go to one bucket, side by side.
// But links stay in the main bucket, which takes ten times as long as log buckets. So a busy writer there stores the link
// beforehand. To a walk, a place that is linked and never used is a segment whose PUT has failed.

import (
	"context"
	"time"
)

const (
	// aheadGap is how many numbers are left for the segments until the next generation. Numbers need not be dense.
	aheadGap = 1024
	// aheadTimeout ends a link that would be too late. The segment that needs it then stores it.
	aheadTimeout = 5 * time.Second
)

// LinkAhead links each generation's first segment before it is needed, until ctx ends.
func (w *Writer) LinkAhead(ctx context.Context) {
	due := make(chan *sequence, 1)
	w.setAheadDue(due)
	defer w.setAheadDue(nil)
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-due:
			linking, cancel := context.WithTimeout(ctx, aheadTimeout)
			_ = w.linkUntil(linking, s, func() bool { return s.coverOrWant(s.ahead) })
			cancel()
		}
	}
}

func (w *Writer) setAheadDue(due chan *sequence) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.aheadDue = due
}

// planAhead chooses the place of the first segment of the next generation. The caller holds mu.
func (w *Writer) planAhead(s *sequence, next uint64) {
	if w.aheadDue == nil || s.ahead.Generation == next || next > s.id.lastGeneration() {
		return
	}
	s.ahead = place{Generation: next, Number: s.last.Number + aheadGap}
	select {
	case w.aheadDue <- s:
	default:
	}
}
