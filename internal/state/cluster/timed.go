package cluster

import (
	"context"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A timedCatalog tells when each read and commit begins and ends.
type timedCatalog struct {
	catalog.Catalog
	begin func() (done func())
}

func (c timedCatalog) Breaks() int64 { return catalog.Breaks(c.Catalog) }

func (c timedCatalog) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	done := c.begin()
	defer done()
	return c.Catalog.Commit(ctx, txn)
}

func (c timedCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	done := c.begin()
	defer done()
	return c.Catalog.Read(ctx, at, ranges...)
}
