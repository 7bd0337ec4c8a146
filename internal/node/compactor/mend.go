package compactor

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// mendPause comes after each repair, which reads minutes of the transcript.
const mendPause = 30 * time.Second

// mendSpills writes again the spills that folding cannot read.
func (c *Compactor) mendSpills(ctx context.Context, damaged *repair.Suspects) {
	log := c.cfg.Logger
	damaged.Serve(ctx, mendPause, func(lanes []lane.ID) {
		report, err := repair.Spills(ctx, repair.Config{Catalog: c.cfg.RawCatalog, Store: c.cfg.Store, Logger: log}, lanes)
		if err != nil && ctx.Err() == nil {
			log.Warn("cannot repair a damaged spill; will try again", "error", err)
		} else if len(report.Mended)+report.Violations > 0 {
			log.Error("a lane's spill was damaged; see docs/repair.md", "report", report.Summary())
		}
	})
}
