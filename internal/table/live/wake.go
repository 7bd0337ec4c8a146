package live

// Waking a table that rests. See index/rest.go.

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// wakeTimeout is how long a load waits for a compactor. It then answers with the last commit, as it always does without one.
	wakeTimeout = 20 * time.Second
	// A load looks again after minWakeLook at first, and then ever more seldom.
	minWakeLook, maxWakeLook = 200 * time.Millisecond, time.Second
)

// wake returns once no file waits because of the rest that began at a revision.
func (c *committed) wake(ctx context.Context, since catalog.Revision) error {
	bounded, cancel := context.WithTimeout(ctx, wakeTimeout)
	defer cancel()
	looks := backoff.Backoff{Min: minWakeLook, Max: maxWakeLook}
	for {
		view, err := c.shared.Read(ctx, catalog.Latest, append(index.RestRanges(c.id), index.ProposalKeys(c.id))...)
		if err != nil {
			return err
		}
		rest, waiting := index.DecodeRest(view), view.Ranges[len(view.Ranges)-1]
		if rest.Since != since {
			return nil
		}
		if rest.Wanted == 0 {
			// After any other failure the next look asks again.
			_, err := c.cfg.Cluster.Commit(bounded, cluster.NoObjects, rest.Want(c.id))
			if errors.Is(err, cluster.ErrReadOnly) {
				return nil // so no compactor commits either
			}
		}
		if len(waiting) == 0 || c.waitedInVain == since {
			return nil
		}
		if looks.Wait(bounded) != nil {
			if ctx.Err() == nil {
				c.waitedInVain = since
			}
			return ctx.Err()
		}
	}
}
