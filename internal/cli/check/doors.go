package check

import (
	"context"
	"errors"

	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

var errNoCluster = inspect.UnreachableError{Err: errors.New("this catalog and bucket hold no cluster yet")}

type readOnlyCatalog struct{ catalog.Catalog }

func (c readOnlyCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	return inspect.Catalog{Reader: c.Catalog}.Read(ctx, at, ranges...)
}

// Commit is called only by cluster.Join, to found a cluster.
func (readOnlyCatalog) Commit(context.Context, catalog.Txn) (catalog.Result, error) {
	return catalog.Result{}, errNoCluster
}

type readOnlyStore struct{ objstore.Store }

func (readOnlyStore) Put(context.Context, string, []byte) error { return errNoCluster }
