package group

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/state/ledger"
	"github.com/tarnhq/tarn/internal/state/roster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	defaultRetention = 7 * 24 * time.Hour
	maxPatrolPeriod  = 10 * time.Minute
)

// nowMs returns the time by the clock that retention runs by, or zero.
func (c *Coordinator) nowMs() int64 {
	if c.cfg.Now == nil {
		return 0
	}
	return max(0, c.cfg.Now().UnixMilli())
}

// expired reports whether a group has had no member and no commit for the
// whole of the retention period.
func (c *Coordinator) expired(head ledger.Head) bool { return c.idleFor(head, c.cfg.Retention) }

func (c *Coordinator) idleFor(head ledger.Head, d time.Duration) bool {
	return head.Summary.Phase == roster.Empty && head.ActiveMs > 0 && c.nowMs()-head.ActiveMs > d.Milliseconds()
}

// idleFor reports whether the group has had no member and no commit for so long.
func (g *group) idleFor(d time.Duration) bool {
	// The head does not yet tell of the calls before this one in its batch.
	return g.c.idleFor(g.Head, d) && g.Roster.Len() == 0 && !g.Offsets.Touched()
}

// patrol looks after the groups that nobody asks about, until ctx ends.
func (c *Coordinator) patrol(ctx context.Context) {
	period := min(max(c.cfg.Retention/4, time.Second), maxPatrolPeriod)
	for pause := (catalog.Backoff{Min: period, Max: period}); pause.Wait(ctx) == nil; {
		heads, _ := c.myHeads(ctx) // what fails now is done next time
		for name, head := range heads {
			// Loading a group starts its members' sessions, so that it empties
			// even if they all died together with their coordinator.
			if head.Summary.Phase != roster.Empty || c.expired(head) {
				_ = c.do(ctx, name, &call{run: (*group).expire})
			}
		}
	}
}

func (g *group) expire(time.Time) error {
	if g.idleFor(g.c.cfg.Retention) {
		g.c.cfg.Logger.Info("deleting a group that has been idle", "group", g.name, "for", g.c.cfg.Retention)
		g.deleting = true
	}
	return nil
}
