package restore

import (
	"context"
	"errors"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// unseenSegments is how many a lane is taken to have had in log buckets that are lost, beyond
// what the transcript has. Each counts as full, so that is far more than a lane can take meanwhile.
const unseenSegments = 100

// checkLogBuckets refuses those that are not the cluster's. whole says that they have every segment that was stored.
func checkLogBuckets(ctx context.Context, cfg Config, found backup.Found) (whole bool, _ error) {
	var recorded []byte
	for _, item := range found.Root.In(catalog.Key(cluster.LogBucketsKey)) {
		recorded = item.Value
	}
	differ := cluster.CheckLogBuckets(recorded, cfg.Store)
	if differ != nil && !cfg.OtherLogBuckets {
		return false, differ
	}
	whole, err := cfg.Store.Log().CheckOwner(ctx, found.Root.Cluster.ID)
	return whole && differ == nil, err
}

// judgeLogBuckets makes them the new catalog's. It comes after the claims are read, since a bucket may be emptied at any time.
func (b *builder) judgeLogBuckets(ctx context.Context) error {
	whole, err := checkLogBuckets(ctx, b.cfg, b.Found)
	if err != nil {
		return err
	}
	if !whole {
		b.report(errors.New("the log buckets have been emptied or replaced, so the newest events of any partition may be lost"))
		b.uncounted += unseenSegments
		b.lacksClaims = true
	}
	return b.write(ctx, cluster.PutLogBuckets(b.store))
}
