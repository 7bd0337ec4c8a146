package check

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// catalogTimeout bounds a read, which would otherwise wait for a quorum for ever.
const catalogTimeout = time.Minute

// The audit sorts errors where they enter. One that is neither of these two
// comes from decoding what was read, and is damage.
type (
	missingError     struct{ object string }
	unreachableError struct{ error }
)

func (e missingError) Error() string     { return e.object + " is not in the bucket" }
func (e missingError) Unwrap() error     { return objstore.ErrNotFound }
func (e unreachableError) Unwrap() error { return e.error }

func unreachable(err error) bool {
	_, ok := errors.AsType[unreachableError](err)
	return ok || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}

var errNoCluster = unreachableError{errors.New("this catalog and bucket hold no cluster yet")}

type readOnlyCatalog struct{ catalog.Catalog }

func (c readOnlyCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	view, err := c.Catalog.Read(ctx, at, ranges...)
	if err != nil {
		return view, unreachableError{fmt.Errorf("reading the catalog: %w", err)}
	}
	return view, nil
}

// Commit is called only by cluster.Join, to found a cluster.
func (readOnlyCatalog) Commit(context.Context, catalog.Txn) (catalog.Result, error) {
	return catalog.Result{}, errNoCluster
}

type readOnlyStore struct{ objstore.Store }

func (readOnlyStore) Put(context.Context, string, []byte) error { return errNoCluster }

func (s readOnlyStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, r)
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		return nil, missingError{name}
	case err != nil && !errors.Is(err, objstore.ErrRange):
		return nil, unreachableError{err}
	}
	return data, err
}

func (s readOnlyStore) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for object, err := range s.Store.List(ctx, prefix) {
			if err != nil {
				err = unreachableError{err}
			}
			if !yield(object, err) {
				return
			}
		}
	}
}
