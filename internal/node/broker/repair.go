package broker

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// repairPause comes after each repair.
const repairPause = 5 * time.Second

// repairLanes opens again, without an operator, the lanes whose checkpoints cannot be read.
// It accepts no loss: a producer whose sequence numbers are gone is held.
func (p *parts) repairLanes(ctx context.Context) {
	log := p.cfg.Logger
	p.damaged.Serve(ctx, repairPause, func(lanes []lane.ID) {
		report, err := repair.Lanes(ctx, p.cfg.RawCatalog, p.cfg.Store, lanes, log)
		if err != nil && ctx.Err() == nil {
			log.Warn("cannot repair a damaged checkpoint; will try again at the next write", "error", err)
		} else if len(report.Repaired)+report.Violations > 0 {
			log.Error("a lane's checkpoint or entry was damaged; see docs/operate/repair.md", "report", report.Summary())
		}
	})
}
