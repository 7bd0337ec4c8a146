package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
)

// Marks and log objects show a catalog that was rolled back to before the last of them (unverified.go). What was
// acknowledged since is only in the claims of segments. A disconnect is a time in which a node may have
// missed the loss of that too. A node counts one
//
//   - when it starts,
//   - when none of its connections to the catalog has lasted (catalog.Breaks), and
//   - when the catalog has restarted, or has been silent for longSilence.
//
// A break and a silence are all that shows of machines that are rolled back with their memory.
// The node serves nothing until the disconnect is cleared. See rollforward.go for how.

var errUnverified = errors.New("the catalog has restarted or been silent, and has yet to be checked against the newest segments")

// mayServe reports whether no disconnect stands in the way of reads and ordinary commits.
func (c *Cluster) mayServe() bool {
	t := c.verifier.current()
	now := time.Now()
	return !t.isUnverified(now) || t.isExcused(now) && c.acceptsExcuse()
}

// acceptsExcuse reports whether the node may use a catalog that takes no writes, and so cannot be rolled forward.
// A read-only one has confirmed nothing that it could lack. Any other may, so no client must hear of it.
func (c *Cluster) acceptsExcuse() bool { return c.makesRoom || c.ReadOnly() }

type whileUnverifiedKey struct{}

// whileUnverified returns a context for the reads and commits that clear a disconnect, and so cannot wait for that.
func whileUnverified(ctx context.Context) context.Context {
	return context.WithValue(ctx, whileUnverifiedKey{}, true)
}

// onlyIfVerified returns a context for the commits that even an excused disconnect holds back.
func (c *Cluster) onlyIfVerified(outer context.Context) context.Context {
	return WithVeto(outer, func(context.Context) error {
		if c.verifier.isUnverified() {
			return errUnverified
		}
		return nil
	})
}

// awaitCleared returns nil once no disconnect stands in the way of reads and ordinary commits.
func (c *Cluster) awaitCleared(ctx context.Context) error {
	for {
		changed := c.verifier.nextChange()
		free := c.mayServe() || ctx.Value(whileUnverifiedKey{}) != nil
		switch {
		case c.void.Load():
			return c.whyVoid() // also if free, since a seal of loss makes the cluster read-only
		case free:
			return nil
		case changed == nil:
			return c.secureEra(ctx, c.mayServe)
		}
		// As in settle, a caller's deadline may be too short for the work.
		wake.Notify(c.verifier.disconnected)
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", errUnverified, ctx.Err())
		}
	}
}

// clearDisconnects runs until ctx ends.
func (c *Cluster) clearDisconnects(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.verifier.disconnected:
		}
		if c.secureEra(ctx, func() bool { return !c.verifier.isUnverified() }) != nil {
			_ = backoff.Sleep(ctx, backoff.Jitter(maxEvidencePause))
			wake.Notify(c.verifier.disconnected)
		}
	}
}
