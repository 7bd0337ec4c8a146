package snapshot

import (
	"github.com/tarnhq/tarn/internal/format/iceberg"
)

// markHistory moves iceberg.History on, if the commit that follows prev gives names to columns which older files may lack.
//
// Expiring those snapshots would be simpler, but would end every streaming read that is a moment behind.
// See journal/whole-history.md.
func (d *draft) markHistory(prev State) {
	snapshots, history := d.metadata.Snapshots, &d.metadata.Properties.History
	settled := min(prev.LayoutVersion(), prev.Backfill.SettledVersion())
	// An earlier release has marked nothing, and has not said which of its snapshots were backfills.
	upgraded := prev.Edition < markingEdition && len(d.metadata.Schemas) > 1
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
	for _, s := range snapshots[:d.metadata.CountBefore(history.WholeFrom)] {
		appends := s.Summary.Operation == iceberg.Append && s.Summary.AddedFiles > 0
		if appends && layoutVersionOf(s.SchemaID)-s.Summary.LayoutsBehind < d.schema.Filled {
			history.AppendsFrom = max(history.AppendsFrom, s.Sequence+1)
		}
	}
}

// forgetHistory clears the marks that no snapshot comes before any longer.
func (d *draft) forgetHistory() {
	history := &d.metadata.Properties.History
	for _, mark := range []*int64{&history.WholeFrom, &history.AppendsFrom} {
		if d.metadata.CountBefore(*mark) == 0 {
			*mark = 0
		}
	}
}

// markingEdition is the first shred.Edition whose releases marked a table's history.
const markingEdition = 2
