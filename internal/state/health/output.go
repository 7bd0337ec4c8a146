package health

import (
	"math"
	"sync"
	"time"
)

const (
	// recentOutput is short enough for a verdict within seconds, and spans several uploads.
	recentOutput = 1500 * time.Millisecond
	// keptOutput is the share of its usual output that a node must keep up to be merely full.
	keptOutput = 0.5
)

// An output is the bytes a second that a node has uploaded, as two moving averages.
type output struct {
	mu            sync.Mutex
	at            time.Time
	recent, usual float64
}

func (o *output) add(bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.decay()
	o.recent += float64(bytes) / recentOutput.Seconds()
	o.usual += float64(bytes) / usualTime.Seconds()
}

// keepsUp reports whether the node gets about as much done as it usually does, or more.
func (o *output) keepsUp() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.decay()
	return o.recent > keptOutput*o.usual
}

func (o *output) decay() {
	now := time.Now()
	passed := now.Sub(o.at).Seconds()
	o.at = now
	o.recent *= math.Exp(-passed / recentOutput.Seconds())
	o.usual *= math.Exp(-passed / usualTime.Seconds())
}
