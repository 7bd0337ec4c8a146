package cataloglog

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// CopySpills copies each spill that a table lacks, unless it has a copy. Earlier releases made none.
func CopySpills(ctx context.Context, c *cluster.Cluster, store objstore.Store) error {
	r := &Recorder{cfg: Config{Store: store, Cluster: c}}
	copies, err := r.listCopies(ctx)
	if err != nil {
		return err
	}
	view, err := c.Catalog().Read(ctx, catalog.Latest, checkpointKeys, tableKeys, topic.Keys)
	if err != nil {
		return err
	}
	return r.copySpills(ctx, &LogObject{Items: slices.Concat(view.Ranges...)}, copies)
}
