package check

import (
	"context"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
)

// Nodes rule out a stale answer with a commit. An audit makes none, so it asks several times.
const staleReads, stalePause = 4, time.Second

// join fails unless the catalog is the bucket's own, and has all that the bucket's images do.
// Unlike a node, it does not seal a catalog that was put back.
func (a *audit) join(ctx context.Context) error {
	c, err := cluster.Join(ctx, a.Catalog, a.Store)
	if err != nil {
		return err
	}
	// The images come first, or one could be newer than a healthy catalog's answer.
	imaged, err := backup.ImagedRevision(ctx, c, a.Store)
	if err != nil {
		return err
	}
	for read := 1; ; read++ {
		reached, err := cluster.Reached(ctx, a.Catalog, c.Level())
		if err != nil || reached >= imaged {
			return err
		}
		if read == staleReads {
			return fmt.Errorf("the catalog is at revision %d, but it has been at %d: %w", reached, imaged, cluster.ErrMismatch)
		}
		if err := backoff.Sleep(ctx, stalePause); err != nil {
			return err
		}
	}
}
