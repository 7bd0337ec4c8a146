package merge

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

const (
	// maxYield is how long a merge stands still for folding, in all, before it asks
	// to go on regardless. That is two rounds, which is enough for a short burst.
	maxYield  = 5 * time.Second
	yieldStep = 250 * time.Millisecond
)

// A yielder makes one merge give way to folding, but not for ever. A compactor can
// stay behind for hours, and unmerged files slow every query and commit meanwhile.
// So merges that have waited for maxYield go on, one at a time.
type yielder struct {
	merger  *Merger
	waited  time.Duration
	overdue bool // it holds merger.overdue
}

// yield returns when the merge may take its next step.
func (y *yielder) yield(ctx context.Context) error {
	for !y.overdue && y.merger.Busy() {
		if y.waited >= maxYield {
			y.overdue = y.awaitTurn(ctx)
			if err := ctx.Err(); err != nil {
				return err
			}
			continue
		}
		if err := backoff.Sleep(ctx, yieldStep); err != nil {
			return err
		}
		y.waited += yieldStep
	}
	return ctx.Err()
}

// awaitTurn waits for one step to become the merge that goes on.
func (y *yielder) awaitTurn(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, yieldStep)
	defer cancel()
	return y.merger.overdue.Acquire(ctx, 1) == nil
}

// done lets the next overdue merge go on.
func (y *yielder) done() {
	if y.overdue {
		y.merger.overdue.Release(1)
	}
}
