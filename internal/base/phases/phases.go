// Package phases times the steps of something that users wait for, for one line in the log.
package phases

import (
	"log/slog"
	"slices"
	"time"
)

// A Timer belongs to one goroutine at a time.
type Timer struct {
	began, last time.Time
	phases      []slog.Attr
}

// Start begins the first phase.
func Start() *Timer {
	now := time.Now()
	return &Timer{began: now, last: now}
}

// End gives a name to the time since the last call, and begins the next phase.
func (t *Timer) End(name string) {
	now := time.Now()
	t.phases = append(t.phases, rounded(name, now.Sub(t.last)))
	t.last = now
}

// Took returns the attribute for a logger: the total, and then each phase.
func (t *Timer) Took() slog.Attr {
	return slog.GroupAttrs("took", slices.Concat([]slog.Attr{rounded("total", t.last.Sub(t.began))}, t.phases)...)
}

func rounded(name string, d time.Duration) slog.Attr {
	return slog.Duration(name, d.Round(time.Millisecond))
}
