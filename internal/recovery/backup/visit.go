package backup

import (
	"context"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Visit is cluster.Visit, and then VerifyCatalog.
func Visit(ctx context.Context, cat catalog.Catalog, store objstore.Store) (*cluster.Cluster, error) {
	c, err := cluster.Visit(ctx, cat, store)
	if err != nil {
		return nil, err
	}
	verifyAfterAbsences(c, store)
	return c, VerifyCatalog(ctx, c, store)
}

// verifyAfterAbsences comes before a node's or a tool's first VerifyCatalog, since
// either may be paused at any time after that.
func verifyAfterAbsences(c *cluster.Cluster, store objstore.Store) {
	c.CheckAfterAbsence(func(ctx context.Context) error { return VerifyCatalog(ctx, c, store) })
}
