package compactor

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// mendPause comes after each repair, which reads minutes of the transcript, or a table's whole index.
const mendPause = 30 * time.Second

// mendSpills writes again the spills that folding cannot read.
func (c *Compactor) mendSpills(ctx context.Context, damaged *repair.Suspects[lane.ID]) {
	log := c.cfg.Logger
	damaged.Serve(ctx, mendPause, func(lanes []lane.ID) {
		report, err := repair.Spills(ctx, repair.Config{Catalog: c.cfg.RawCatalog, Store: c.cfg.Store, Logger: log}, lanes)
		if err != nil && ctx.Err() == nil {
			log.Warn("cannot repair a damaged spill; will try again", "error", err)
		} else if len(report.Mended)+report.Violations > 0 {
			log.Error("a lane's spill was damaged; see docs/operate/repair.md", "report", report.Summary())
		}
	})
}

// mendIndexes rebuilds the indexes that committing or scrubbing cannot read.
func (c *Compactor) mendIndexes(ctx context.Context, damaged *repair.Suspects[string]) {
	log := c.cfg.Logger
	damaged.Serve(ctx, mendPause, func(topics []string) {
		cfg := repair.Config{Catalog: c.cfg.RawCatalog, Store: c.cfg.Store, Bucket: c.cfg.Bucket, Topics: topics, Logger: log}
		report, err := repair.Indexes(ctx, cfg, int(c.cfg.share(5)))
		if err != nil && ctx.Err() == nil {
			log.Warn("cannot repair a damaged index; will try again", "error", err)
		}
		if len(report.Mended)+report.Violations > 0 {
			log.Error("a table's index was damaged; see docs/operate/repair.md", "report", report.Summary())
		}
	})
}
