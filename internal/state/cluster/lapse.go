package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
)

// Marks and images show a catalog that was put back to before the last of them (doubt.go). What was
// acknowledged since is only in the claims of segments. A lapse is a doubt of that too. A node has one
//
//   - when it starts,
//   - when none of its connections to the catalog has lasted (catalog.Breaks), and
//   - when the catalog has restarted, or has been silent for longSilence.
//
// A break and a silence are all that shows of machines that are put back with their memory.
// The node serves nothing until the lapse is cleared. See rollforward.go for how.

var errLapsed = errors.New("the catalog has restarted or been silent, and has yet to be checked against the newest segments")

// mayServe reports whether no lapse stands in the way of reads and ordinary commits.
func (c *Cluster) mayServe() bool {
	t := c.doubts.current()
	now := time.Now()
	return !t.hasLapsed(now) || t.isExcused(now) && c.acceptsExcuse()
}

// acceptsExcuse reports whether the node may use a catalog that takes no writes, and so cannot be rolled forward.
// A read-only one has confirmed nothing that it could lack. Any other may, so no client must hear of it.
func (c *Cluster) acceptsExcuse() bool { return c.makesRoom || c.ReadOnly() }

type despiteLapseKey struct{}

// despiteLapse returns a context for the reads and commits that clear a lapse, and so cannot wait for that.
func despiteLapse(ctx context.Context) context.Context {
	return context.WithValue(ctx, despiteLapseKey{}, true)
}

// unlessLapsed returns a context for the commits that even an excused lapse holds back.
func (c *Cluster) unlessLapsed(outer context.Context) context.Context {
	return WithVeto(outer, func(context.Context) error {
		if c.doubts.hasLapsed() {
			return errLapsed
		}
		return nil
	})
}

// settleLapses returns nil once no lapse stands in the way of reads and ordinary commits.
func (c *Cluster) settleLapses(ctx context.Context) error {
	for {
		changed := c.doubts.nextChange()
		free := c.mayServe() || ctx.Value(despiteLapseKey{}) != nil
		switch {
		case c.void.Load():
			return c.whyVoid() // also if free, since a seal of loss makes the cluster read-only
		case free:
			return nil
		case changed == nil:
			return c.secureEra(ctx, c.mayServe)
		}
		// As with doubts, a caller's deadline may be too short for the work.
		wake.Notify(c.doubts.lapsed)
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", errLapsed, ctx.Err())
		}
	}
}

// keepClearOfLapses runs until ctx ends.
func (c *Cluster) keepClearOfLapses(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.doubts.lapsed:
		}
		if c.secureEra(ctx, func() bool { return !c.doubts.hasLapsed() }) != nil {
			_ = backoff.Sleep(ctx, backoff.Jitter(maxEvidencePause))
			wake.Notify(c.doubts.lapsed)
		}
	}
}
