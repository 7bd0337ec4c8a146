package snapshot

import (
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// markHistory moves iceberg.History on, if the commit that follows prev gives names to columns which older files may lack.
//
// Expiring those snapshots would be simpler, but would end every streaming read that is a moment behind.
// See journal/bug-names-and-files-of-two-moments.md.
func (d *draft) markHistory(prev State) {
	snapshots, history := d.metadata.Snapshots, &d.metadata.Properties.History
	settled := min(prev.LayoutVersion(), prev.Backfill.SettledVersion())
	// An earlier release has marked nothing, and has not said which of its snapshots were backfills.
	upgraded := prev.Edition < shred.Edition && len(d.metadata.Schemas) > 1
	if d.schema.Filled <= settled && (!upgraded || d.schema.Filled == 0) {
		return
	}

	// After a refill any older file may lack values, even one whose rows were deleted before the backfill.
	anyFile := upgraded || d.schema.Refilled > settled
	for _, s := range snapshots {
		if s.Summary.Backfill || anyFile && s.Summary.DeletedFiles > 0 {
			history.WholeFrom = max(history.WholeFrom, s.Sequence)
		}
	}
}

// forgetHistory clears the mark once no snapshot comes before it.
func (d *draft) forgetHistory() {
	if d.metadata.CountBefore(d.metadata.Properties.WholeFrom) == 0 {
		d.metadata.Properties.History = iceberg.History{}
	}
}
