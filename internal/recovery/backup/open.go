package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Open is NewRecorder for a node that is starting. It first makes sure that catalog
// and bucket are each other's newest, and keeps trying while either cannot be reached,
// or while the bucket may be a copy.
func Open(ctx context.Context, cfg Config) (*Recorder, error) {
	verifyWhenInDoubt(cfg.Cluster, cfg.Store)
	retry := backoff.Backoff{Min: 100 * time.Millisecond, Max: 2 * time.Second}
	var unknown error // what the node waits for, which a try that is cut short would not say
	for {
		// No deadline: the listing is long after compactors have been away for hours.
		err := VerifyCatalog(ctx, cfg.Cluster, cfg.Store)
		if err == nil {
			err = verifyBucket(ctx, cfg.Cluster, cfg.Store)
		}
		if errors.Is(err, cluster.ErrOldBucket) && cfg.Cluster.Vouched(ctx) {
			err = nil // it is no copy, but has lost those objects
		}
		if err == nil {
			err = cfg.Cluster.Introduce(ctx)
		}
		if err == nil {
			return NewRecorder(cfg), nil
		}
		if isFatal(err) {
			return nil, err
		}
		if retry.Wait(ctx) != nil {
			return nil, errors.Join(unknown, err)
		}
		if errors.Is(err, cluster.ErrUnknownAddress) {
			unknown = err
			cfg.Logger.Warn("waiting for a running node, or for `tarn move`", "error", err)
			continue
		}
		cfg.Logger.Warn("waiting for the catalog and the object store", "error", err)
	}
}

// VerifyCatalog returns cluster.ErrMismatch if the catalog is older than an Image
// of it. Marks are far rarer than Images. A running node notices a catalog that goes
// back, and whatever starts calls this before it writes.
func VerifyCatalog(ctx context.Context, c *cluster.Cluster, store objstore.Store) error {
	// There are two listings, since the next stamp would cover up for good what a short one has missed.
	var newest [2]catalog.Revision
	var errs [2]error
	var listings sync.WaitGroup
	for i := range newest {
		listings.Go(func() { newest[i], errs[i] = newestOf(ctx, store, c.Identity().Epoch) })
	}
	listings.Wait()
	known := max(newest[0], newest[1])
	if err := cmp.Or(errs[0], errs[1]); err != nil || known == 0 {
		return err
	}
	return c.VerifyReached(ctx, known)
}

// newestOf returns the revision of an epoch's newest Image, or zero.
func newestOf(ctx context.Context, store objstore.Store, epoch uint16) (catalog.Revision, error) {
	all, err := list(ctx, store)
	for _, s := range all {
		if s.epoch == epoch {
			return s.revision, nil
		}
	}
	return 0, err
}

// IsUpToDate reports whether a bucket has one of the catalog's last two Images, or a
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

// verifyBucket returns cluster.ErrOldBucket for a copy that has the newest mark, but not the
// events that were acknowledged after it. A lost Image alone is no such proof, and nor is a
// lost segment: neither may keep a cluster from starting.
func verifyBucket(ctx context.Context, c *cluster.Cluster, store objstore.Store) error {
	item, err := catalog.Get(ctx, c.Catalog(), entriesCursorKey)
	if err != nil {
		return err
	}
	stored, err := decodeEntriesCursor(item.Value)
	if err != nil {
		return nil // it is absent or damaged, and will be written anew
	}
	all, err := list(ctx, store)
	if err != nil || len(all) == 0 || all[0].revision >= stored.newest {
		return err
	}
	var last []catalog.Range
	for band, head := range stored.Heads {
		last = append(last, catalog.Key(band.Key(head.Position)))
	}
	view, err := c.Catalog().Read(ctx, catalog.Latest, last...)
	if err != nil {
		return err
	}
	for _, item := range slices.Concat(view.Ranges...) {
		e, err := decodeBandEntry(item)
		if err != nil || item.Revision <= all[0].revision || e.Object() == "" {
			continue
		}
		err = Insist(ctx, func() error {
			_, err := store.Get(ctx, e.Object(), objstore.Range{Length: 1})
			return err
		})
		if errors.Is(err, objstore.ErrNotFound) {
			// The segment may have been swept long ago, and the listing been short.
			if again, err := list(ctx, store); err != nil || len(again) > 0 && again[0].revision >= item.Revision {
				return err
			}
			return fmt.Errorf("%s is missing, and so is the image that tells of it (if this is the right bucket, run `tarn backup` and then `tarn repair`): %w", e.Object(), cluster.ErrOldBucket)
		} else if err != nil {
			return err
		}
	}
	return nil
}
