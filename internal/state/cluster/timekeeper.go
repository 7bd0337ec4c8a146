package cluster

// Rolling forward reads every segment that may have a lost commit, and everybody waits for it. The horizon bounds those
// only while a compactor moves it. So a segment is also committed within segmentLife generations or never, and brokers keep
// the generations going when no compactor does. They leave the horizon alone: nobody would delete what it passes, and
// union reads would have to fold their tails again. See journal/segment-life.md.

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// segmentLife is more than a compactor lets the horizon trail.
	segmentLife Generation = 60
	// standstill is about how long a generation lasts before a broker ends it.
	standstill = time.Minute
	// standInTick leaves a compactor the whole Tick that it needs to take over again.
	standInTick = 2 * Tick
)

// OldestSegment returns the generation below which no commit can newly name a segment.
func (f Fence) OldestSegment() Generation {
	return max(f.Horizon, max(f.Generation, segmentLife)-segmentLife)
}

// SegmentsAreFresh is the condition of a commit that names segments from oldest on, which is not NoObjects.
func SegmentsAreFresh(oldest Generation) catalog.Cond {
	return catalog.Below(generationKey, (oldest + segmentLife + 1).encode())
}

// KeepTime advances the generation for as long as nobody else does, until ctx ends. It calls the catalog only then.
func (c *Cluster) KeepTime(ctx context.Context) {
	known, wait := c.Generation(), backoff.Jitter(standstill)
	for backoff.Sleep(ctx, wait) == nil {
		if c.Generation() <= known && c.endGeneration(ctx, known) {
			known++
			wait = standInTick
		} else {
			known = c.Generation()
			wait = backoff.Jitter(standstill)
		}
	}
}

// endGeneration reports whether it was this call that ended g.
func (c *Cluster) endGeneration(ctx context.Context, g Generation) bool {
	ctx, cancel := context.WithTimeout(ctx, standstill)
	defer cancel()
	fence, err := c.Fence(ctx)
	if err != nil || fence.Generation != g || c.ReadOnly() {
		return false
	}
	_, err = c.Advance(ctx, fence, fence.Horizon)
	return err == nil
}
