package access

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// changeGap is the least time between two changes, through whichever nodes. Each
	// fails the commits of events that are under way, and those need time to be made again.
	changeGap = 20 * time.Millisecond
	// Where the catalog is far away, that takes longer: some round trips, up to maxChangeGap.
	changeGapRoundTrips = 5
	maxChangeGap        = 500 * time.Millisecond
)

// Revision returns that of the users and ACLs as last seen, and a channel that is closed once there
// are newer ones. Rights that are asked for afterwards are at least as new. An open cluster has zero and nil.
func (r *Registry) Revision() (catalog.Revision, <-chan struct{}) {
	if r == nil {
		return 0, nil
	}
	set := r.Current()
	return set.revision, set.replaced
}

// UnchangedSince holds if no user or ACL has changed after a Revision.
func UnchangedSince(revision catalog.Revision) catalog.Cond {
	return catalog.UnwrittenAfter(catalog.Key(headKey), revision)
}

// awaitChangeGap waits until a change may be committed. If another is made
// meanwhile, that commit conflicts, so the gap holds for the whole cluster.
func (r *Registry) awaitChangeGap(ctx context.Context, roundTrip time.Duration) error {
	changed := r.changed.Load()
	if changed == nil {
		return nil
	}
	gap := min(max(changeGap, changeGapRoundTrips*roundTrip), maxChangeGap)
	return backoff.Sleep(ctx, gap-time.Since(*changed))
}
