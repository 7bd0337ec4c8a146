package cluster

import (
	"context"
	"errors"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A swapped is an address behind which the catalog can change.
type swapped struct{ catalog.Catalog }

func copyOf(ctx context.Context, cat catalog.Catalog) *catalog.Memory {
	old := catalog.NewMemory()
	for _, item := range must(cat.Read(ctx, catalog.Latest, Keys)).Ranges[0] {
		must(old.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(item.Key, item.Value)}}))
	}
	return old
}

func revision(ctx context.Context, cat catalog.Catalog) catalog.Revision {
	return must(cat.Read(ctx, catalog.Latest)).Revision
}

func write(ctx context.Context, c *Cluster) error {
	_, err := c.Commit(ctx, NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put("k", nil)}})
	return err
}

func TestACatalogThatGoesBackWithinAGenerationIsSealed(t *testing.T) {
	ctx, cat, store := t.Context(), &swapped{catalog.NewMemory()}, objstore.NewMemory()
	c, idle := must(Join(ctx, cat, store)), must(Join(ctx, cat, store))
	old := copyOf(ctx, cat)
	// The copy lacks one revision only.
	for revision(ctx, cat) <= revision(ctx, old) {
		must(0, write(ctx, c))
	}
	cat.Catalog = old
	if write(ctx, c) == nil || !errors.Is(c.Run(ctx), ErrMismatch) {
		t.Error("the node carries on")
	}
	if write(ctx, idle) == nil {
		t.Error("a node that saw nothing can write")
	}
	if _, err := Join(ctx, cat, store); !errors.Is(err, ErrMismatch) {
		t.Errorf("a new node: %v", err)
	}
}

func TestACatalogOfAnEarlierGenerationTakesNoWrite(t *testing.T) {
	ctx, cat := t.Context(), &swapped{catalog.NewMemory()}
	c := must(Join(ctx, cat, objstore.NewMemory()))
	old := copyOf(ctx, cat)
	must(c.Advance(ctx, must(c.Fence(ctx)), 0))
	must(0, c.Sync(ctx))
	cat.Catalog = old
	if err := write(ctx, c); !errors.Is(err, catalog.ErrConflict) {
		t.Error(err)
	}
}

// staleReads answers reads from an old copy, and writes as it should.
type staleReads struct {
	catalog.Catalog
	old catalog.Catalog
}

func (s staleReads) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	return s.old.Read(ctx, at, ranges...)
}

func TestOneStaleReadDoesNotStopTheCluster(t *testing.T) {
	ctx, good := t.Context(), catalog.NewMemory()
	cat := &swapped{good}
	c := must(Join(ctx, cat, objstore.NewMemory()))
	cat.Catalog = staleReads{good, copyOf(ctx, good)}
	for range 10 {
		must(0, write(ctx, c))
	}
	if _, err := catalog.Get(ctx, c.Catalog(), "k"); err == nil {
		t.Error("the stale answer was passed on")
	}
	must(0, write(ctx, c))
}
