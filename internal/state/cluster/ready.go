package cluster

import (
	"context"
	"fmt"
)

// An obstacle is why this node's last try to check the catalog, or to roll it forward from an era, has failed.
type obstacle struct {
	era Era
	err error
}

func (c *Cluster) noteObstacle(ctx context.Context, err error) {
	if ctx.Err() != nil || c.void.Load() || isFinal(err) {
		return // there will be no other try
	}
	era, _ := c.CurrentEra()
	c.obstacle.Store(&obstacle{era, err})
	c.complaints.Do(func() {
		c.log.Warn("cannot check the catalog against the newest segments, so nothing is served; will retry", "error", err)
	})
}

// Ready returns why the node's reads and commits fail or are held back, or nil if they are not. It never blocks.
// A check that hangs has no error to show, so the answer must not depend on one.
func (c *Cluster) Ready() error {
	if c.void.Load() {
		return c.whyVoid()
	}
	if !c.verifier.needsCheck(toServe) && c.mayServe() {
		return nil
	}
	era, _ := c.CurrentEra()
	if last := c.obstacle.Load(); last != nil && last.era == era {
		return fmt.Errorf("%w: %w", errUnverified, last.err)
	}
	return errUnverified
}
