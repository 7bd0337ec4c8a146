package cataloglog

import (
	"context"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// keepOffsetRecordsFew deletes the offset records that the catalog log has had for a while, until ctx ends.
func (r *Recorder) keepOffsetRecordsFew(ctx context.Context) {
	var earlier, tidied catalog.Revision // how far the catalog log was one round ago, and at the last deletion
	var lowest catalog.Revision          // among the ceilings of the offset records that were left then, or zero
	for backoff.Sleep(ctx, markEvery) == nil {
		held, _ := r.entriesTurn.held()
		isOnDuty := held && !r.cfg.Cluster.ReadOnly()
		if isOnDuty && earlier != tidied {
			if left, err := r.deleteOffsetRecords(ctx, earlier); err == nil {
				tidied = earlier
				lowest = left
			}
		}
		earlier = r.turn.current().through
		// Once no key changes, the catalog log stands still below the last offset records' ceiling. To move it takes no log object.
		if isOnDuty && earlier < lowest && lowest <= r.cfg.Cluster.Seen() {
			r.turn.await(lowest)
		}
	}
}

// deleteOffsetRecords returns the lowest ceiling among the records that it leaves, or zero.
func (r *Recorder) deleteOffsetRecords(ctx context.Context, through catalog.Revision) (lowest catalog.Revision, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	own := r.cfg.Cluster.Identity().Epoch
	var overtaken []string
	for object, err := range r.cfg.Store.List(ctx, groupstore.OffsetRecordFolder) {
		if err != nil {
			return 0, err
		}
		epoch, ceiling, ok := groupstore.ParseRecordName(object.Name)
		switch {
		case !ok, chain.IsFence(object), epoch > own:
		case epoch < own, ceiling <= through:
			overtaken = append(overtaken, object.Name)
		case lowest == 0, ceiling < lowest:
			lowest = ceiling
		}
	}
	return lowest, r.cfg.Cluster.SweepKeys(ctx, r.cfg.Store, through, overtaken)
}
