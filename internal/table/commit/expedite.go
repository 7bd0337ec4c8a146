package commit

// A table is as late as its latest band. Its commits are Spacing apart, so a late file that
// has just missed one would wait for all of that. It gets the next one early, as far as the table's leeway goes.
// See journal/early-commits.md.

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// MinSpacing is the least time between two commits of a table.
	MinSpacing = time.Second
	// A file is late once its oldest event has used up this much of the table's lag. Healthy ones use half.
	latePercent = 60

	// Commits may be brought forward by a leewayShare of the time that passes, and by maxLeeway at once.
	// So under overload, when all files are late, a table makes only a fifth more snapshots.
	leewayShare = 5
	maxLeeway   = 3 * Spacing
)

// newLeeway counts milliseconds.
func newLeeway() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(time.Second.Milliseconds()/leewayShare), int(maxLeeway.Milliseconds()))
}

// awaitTurn returns when the next commit should begin, or when a new proposal may call for an earlier one. It reports false if ctx has ended.
func (tb *table) awaitTurn(ctx context.Context) bool {
	if backoff.Sleep(ctx, time.Until(tb.earliestAt.Add(-tb.lead))) != nil {
		return false
	}
	if wait := time.Until(tb.readyAt.Add(-tb.lead)); wait > 0 {
		ready := time.NewTimer(wait)
		defer ready.Stop()
		select {
		case <-ctx.Done():
		case <-ready.C:
		case <-tb.wished:
		}
	}
	return ctx.Err() == nil
}

// isReady reports whether it is time to begin a commit of proposals. It first brings that time forward for those that would be late.
func (tb *table) isReady(t *topic.Topic, proposals []*index.Proposal, rest index.Rest) bool {
	dueAt := tb.readyAt
	if now := tb.Now(); !now.IsZero() && rest.Since == 0 {
		for _, p := range proposals {
			age := now.Sub(time.UnixMilli(p.Info.MinCommit))
			// Two seconds make no difference to a backlog.
			if p.IsMerge() || !p.HasObject() || age > t.Config.TableLag() {
				continue
			}
			left := t.Config.TableLag()/100*latePercent - age
			if at := time.Now().Add(max(left, tb.lead)); at.Before(dueAt) {
				dueAt = at
			}
		}
	}
	gain := min(tb.readyAt.Sub(dueAt), tb.readyAt.Sub(tb.earliestAt), time.Duration(tb.leeway.Tokens())*time.Millisecond)
	if gain > 0 && tb.leeway.AllowN(time.Now(), int(gain.Milliseconds())) {
		tb.readyAt = tb.readyAt.Add(-gain)
	}
	return time.Until(tb.readyAt) <= tb.lead
}
