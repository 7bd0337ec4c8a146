package cataloglog

import (
	"cmp"
	"context"
	"sync"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// VerifyCatalog returns cluster.ErrMismatch if the catalog is older than a log object
// of it. Marks are far rarer than log objects. A running node notices a catalog that goes
// back, and whatever starts calls this before it writes.
func VerifyCatalog(ctx context.Context, c *cluster.Cluster, store objstore.Store) error {
	known, err := LoggedRevision(ctx, c, store)
	if err != nil || known == 0 {
		return err
	}
	return c.VerifyReached(ctx, known)
}

// LoggedRevision returns that of the newest log object of the cluster's epoch, or of a later numbered stamp, or zero.
func LoggedRevision(ctx context.Context, c *cluster.Cluster, store objstore.Store) (catalog.Revision, error) {
	// There are two listings, since the next stamp would cover up for good what a short one has missed.
	var newest [2]catalog.Revision
	var errs [2]error
	var listings sync.WaitGroup
	for i := range newest {
		listings.Go(func() { newest[i], errs[i] = newestOf(ctx, store, c.Identity().Epoch) })
	}
	// Both may be stale.
	numbered, err := c.NumberedRevision(ctx, store)
	listings.Wait()
	return max(newest[0], newest[1], numbered), cmp.Or(errs[0], errs[1], err)
}

// newestOf returns the revision of an epoch's newest log object, or zero.
func newestOf(ctx context.Context, store objstore.Store, epoch uint16) (catalog.Revision, error) {
	all, err := list(ctx, store)
	for _, s := range all {
		if s.epoch == epoch {
			return s.revision, nil
		}
	}
	return 0, err
}

// IsUpToDate reports whether a bucket has one of the catalog's last two log objects, or a
// later one. Then it is no old copy, whatever marks it lacks.
func IsUpToDate(ctx context.Context, cat catalog.Reader, store objstore.Store) (bool, error) {
	item, err := catalog.Get(ctx, cat, cursorKey)
	if err != nil {
		return false, err
	}
	stored, err := decodeCursor(item.Value)
	if err != nil {
		return false, nil
	}
	all, err := list(ctx, store)
	return len(all) > 0 && all[0].revision >= stored.previous, err
}

// SetRollbackCheck comes before a node's or a tool's first VerifyCatalog, since
// either may be paused at any time after that.
func SetRollbackCheck(c *cluster.Cluster, store objstore.Store) {
	c.SetRollbackCheck(func(ctx context.Context) error { return VerifyCatalog(ctx, c, store) })
}
