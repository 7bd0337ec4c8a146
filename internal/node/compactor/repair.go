package compactor

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// repairPause comes after each repair, which reads minutes of the catalog log, or a table's whole index.
const repairPause = 30 * time.Second

// repairSpills writes again the spills that folding cannot read.
func (c *Compactor) repairSpills(ctx context.Context, damaged *repair.Suspects[lane.ID]) {
	log := c.cfg.Logger
	damaged.Serve(ctx, repairPause, func(lanes []lane.ID) {
		report, err := repair.Spills(ctx, repair.Config{Catalog: c.cfg.RawCatalog, Store: c.cfg.Store, Logger: log}, lanes)
		if err != nil && ctx.Err() == nil {
			log.Warn("cannot repair a damaged spill; will try again", "error", err)
		} else if len(report.Repaired)+report.Violations > 0 {
			log.Error("a lane's spill was damaged; see docs/operate/repair.md", "report", report.Summary())
		}
	})
}

// repairIndexes rebuilds the indexes that committing or scrubbing cannot read.
func (c *Compactor) repairIndexes(ctx context.Context, damaged *repair.Suspects[string]) {
	log := c.cfg.Logger
	damaged.Serve(ctx, repairPause, func(topics []string) {
		cfg := repair.Config{Catalog: c.cfg.RawCatalog, Store: c.cfg.Store, Bucket: c.cfg.Bucket, Topics: topics, Logger: log}
		report, err := repair.Indexes(ctx, cfg, int(c.cfg.share(5)))
		if err != nil && ctx.Err() == nil {
			log.Warn("cannot repair a damaged index; will try again", "error", err)
		}
		if len(report.Repaired)+report.Violations > 0 {
			log.Error("a table's index was damaged; see docs/operate/repair.md", "report", report.Summary())
		}
	})
}
