package gc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A clock advances the generation, at most once a cluster.Tick.
//
// It ends a generation only after it has itself known of it for a whole Tick, by
// a compare-and-swap. So duplicates cannot speed it up, no time of day enters into
// it, and a restart loses one Tick rather than a grace period.
type clock struct {
	cluster *cluster.Cluster
	trail   time.Duration
	known   cluster.Fence // as of the last call
}

// tick must not be called within a cluster.Tick of its last return.
func (c *clock) tick(ctx context.Context) error {
	fence, err := c.cluster.Fence(ctx)
	switch {
	case err != nil:
		return err
	case fence.Generation < c.known.Generation:
		return fmt.Errorf("the catalog went back from generation %d to %d: %w", c.known.Generation, fence.Generation, cluster.ErrMismatch)
	case fence != c.known:
		c.known = fence
		return nil
	}
	trail := cluster.Generation(c.trail / cluster.Tick)
	next, err := c.cluster.Advance(ctx, fence, max(fence.Generation, trail)-trail)
	if err == nil {
		c.known = next
	} else if errors.Is(err, catalog.ErrConflict) {
		return nil
	}
	return err
}
