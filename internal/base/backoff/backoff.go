// Package backoff is how a loop waits between its tries.
package backoff

import (
	"context"
	"math/rand/v2"
	"time"
)

// A Backoff spaces out the tries of one loop. Its waits double from Min to Max
// and are jittered, so that writers who collided once do not collide again.
type Backoff struct {
	Min, Max time.Duration
	last     time.Duration
}

// Wait sleeps before the next try. It returns an error only if ctx has ended.
func (b *Backoff) Wait(ctx context.Context) error {
	b.last = min(max(2*b.last, b.Min), b.Max)
	return Sleep(ctx, Jitter(b.last))
}

// Reset makes the next wait the shortest again.
func (b *Backoff) Reset() { b.last = 0 }

// Jitter returns between a half and the whole of d.
func Jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2+1) }

// Sleep waits for d. It returns an error, and early, only if ctx has ended.
func Sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-ctx.Done():
		case <-timer.C:
		}
	}
	return ctx.Err()
}
