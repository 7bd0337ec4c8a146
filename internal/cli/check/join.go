package check

import (
	"context"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
)

// Nodes rule out a stale answer with a commit. An audit makes none, so it asks several times.
const staleReads, stalePause = 4, time.Second

// join fails unless the catalog is the bucket's own, and has all that the bucket's log objects do.
// Unlike a node, it does not seal a catalog that was rolled back.
func (a *audit) join(ctx context.Context) error {
	c, err := cluster.Join(ctx, a.Catalog, a.Store)
	if err != nil {
		return err
	}
	// The log objects come first, or one could be newer than a healthy catalog's answer.
	logged, err := cataloglog.LoggedRevision(ctx, c, a.Store)
	if err != nil {
		return err
	}
	for read := 1; ; read++ {
		reached, err := cluster.Reached(ctx, a.Catalog, c.Level())
		if err != nil || reached >= logged {
			return err
		}
		if read == staleReads {
			return fmt.Errorf("the catalog is at revision %d, but it has been at %d: %w", reached, logged, cluster.ErrMismatch)
		}
		if err := backoff.Sleep(ctx, stalePause); err != nil {
			return err
		}
	}
}
