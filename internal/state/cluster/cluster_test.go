package cluster

import (
	"errors"
	"sync"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestNodesThatStartTogetherJoinOneCluster(t *testing.T) {
	cat, store := catalog.NewMemory(), objstore.NewMemory()
	ids := make([]string, 16)
	var wg sync.WaitGroup
	for i := range ids {
		wg.Go(func() { ids[i] = must(Join(t.Context(), cat, store)).Identity().ID })
	}
	wg.Wait()
	for _, id := range ids {
		if id != ids[0] {
			t.Fatal(ids)
		}
	}
	golden.Equal(t, "identity.golden", encodeIdentity(Identity{ID: "0123456789abcdef", Epoch: 2, Bound: true}, 1))
	golden.Equal(t, "identity-2.golden", encodeIdentity(Identity{ID: "0123456789abcdef", Epoch: 2, Bound: true}, 2))
}

func TestACatalogThatIsNotTheBucketsIsRefused(t *testing.T) {
	ctx := t.Context()
	cat, store := catalog.NewMemory(), objstore.NewMemory()
	otherCat, otherStore := catalog.NewMemory(), objstore.NewMemory()
	c := must(Join(ctx, cat, store))
	must(Join(ctx, otherCat, otherStore))

	old := catalog.NewMemory()
	for _, item := range must(cat.Read(ctx, catalog.Latest, catalog.Prefix(prefix))).Ranges[0] {
		must(old.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(item.Key, item.Value)}}))
	}
	for range 20 {
		must(c.Advance(ctx, must(c.Fence(ctx)), 0))
		must(0, c.Mark(ctx))
	}

	for name, try := range map[string]struct {
		catalog.Catalog
		objstore.Store
	}{
		"empty catalog":       {catalog.NewMemory(), store},
		"rolled-back catalog": {old, store},
		"foreign catalog":     {otherCat, store},
		"empty bucket":        {cat, objstore.NewMemory()},
	} {
		if _, err := Join(ctx, try.Catalog, try.Store); !errors.Is(err, ErrMismatch) {
			t.Errorf("%s: %v", name, err)
		}
	}
	must(Join(ctx, cat, store))
}

func TestAnObjectBelowTheHorizonCannotBeNamed(t *testing.T) {
	ctx, cat := t.Context(), catalog.NewMemory()
	c := must(Join(ctx, cat, objstore.NewMemory()))
	name := func(object string) error {
		generation, ok := GenerationOf(object)
		if !ok {
			t.Fatalf("%s has no generation", object)
		}
		_, err := c.Commit(ctx, generation, catalog.Txn{Then: []catalog.Op{catalog.Put("k", nil)}})
		return err
	}
	stalled := "log/" + c.NewName()
	fence := must(c.Advance(ctx, must(c.Fence(ctx)), c.Generation()))
	must(0, name(stalled))

	must(c.Advance(ctx, fence, fence.Generation))
	if err := name(stalled); !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("naming a sweepable object: %v", err)
	}
	must(0, c.Sync(ctx))
	must(0, name("tables/x/00012-"+c.NewName()+".metadata.json"))
}

func TestProducerIDsAreUniqueWhateverTheCatalogLoses(t *testing.T) {
	cat, store := catalog.NewMemory(), objstore.NewMemory()
	var wg sync.WaitGroup
	var seen sync.Map
	for node := range uint64(4) {
		faulty := catalog.NewFaulty(cat, node, catalog.Faults{})
		ids := NewProducerIDs(must(Join(t.Context(), faulty, store)))
		faulty.SetFaults(catalog.Faults{LoseReply: 0.3, FailBefore: 0.1})
		wg.Go(func() {
			for got := 0; got < 300; {
				if id, err := ids.Next(t.Context()); err == nil {
					if _, again := seen.LoadOrStore(id, true); again || id == record.NoProducer {
						t.Errorf("id %d was given twice", id)
					}
					got++
				}
			}
		})
	}
	wg.Wait()
}
