package live

import (
	"sync"
	"time"
)

const (
	// A load's parts are of about one size. So once all but one in stragglerShare are done, the rest
	// have met a slow machine. They get that share of the time more, and then a second broker.
	stragglerShare = 4
	// minStragglerWait keeps a quick load from being hedged for the noise of scheduling.
	minStragglerWait = 50 * time.Millisecond
)

// A field is one load's parts, which all begin together. A load is as slow as the last of them.
type field struct {
	// straggling is closed when the parts that are still under way are late.
	straggling chan struct{}
	began      time.Time

	mu    sync.Mutex
	due   int // parts that must finish before any can be late
	timer *time.Timer
}

// newField returns one in which nothing ever straggles, if the parts are too few to compare or must take turns.
func newField(parts, atOnce int) *field {
	f := &field{straggling: make(chan struct{}), began: time.Now()}
	if parts >= stragglerShare && parts <= atOnce {
		f.due = parts - parts/stragglerShare
	}
	return f
}

func (f *field) finishOne() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.due--
	if f.due == 0 {
		wait := max(time.Since(f.began)/stragglerShare, minStragglerWait)
		f.timer = time.AfterFunc(wait, func() { close(f.straggling) })
	}
}

func (f *field) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.timer != nil {
		f.timer.Stop()
	}
}
