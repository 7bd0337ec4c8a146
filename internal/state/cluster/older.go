package cluster

import (
	"context"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A cluster of an earlier release takes no nodes, but an upgrade or a restore must still
// hold its catalog against its bucket. These are the levels from which each kind of evidence exists.
const (
	// firstWithStamps is the first level with stamps, and with a level in the names of marks.
	firstWithStamps level.Level = 2
	// firstWithConfirmations is the first level at which a stamp counts only once it is confirmed.
	firstWithConfirmations level.Level = 3
	// firstWithDeeds has them in the log buckets, where an earlier release would take one for another cluster's mark.
	firstWithDeeds level.Level = 7
)

// VisitAnyLevel is Visit for a tool that also works on a cluster which has yet to be upgraded.
func VisitAnyLevel(ctx context.Context, cat catalog.Catalog, store objstore.Store) (*Cluster, error) {
	if _, err := ReadNewestMark(ctx, store); err != nil {
		return nil, err
	}
	c, err := joinAnyLevel(ctx, cat, store)
	if err != nil {
		return nil, err
	}
	c.visitor = true
	c.upgrading.anyLevel = true
	return c, nil
}

// reached returns the revision up to which a catalog of some level is known to have had its bucket's history.
func (e evidence) reached(l level.Level) catalog.Revision {
	// Writing the identity, as an upgrade does, stamps all that came before.
	switch {
	case l < firstWithStamps:
		return e.revision
	case l < firstWithConfirmations:
		return max(e.stamp, e.identity.Revision)
	}
	return max(decodeConfirmed(e.confirmed), e.identity.Revision)
}
