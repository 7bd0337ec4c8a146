package cluster

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

// unconditional ignores the condition of a PUT, which travels in the context.
type unconditional struct{ objstore.Store }

func (s unconditional) Put(_ context.Context, name string, data []byte) error {
	return s.Store.Put(context.Background(), name, data)
}

func TestAWriterStopsOnAStoreWithoutConditionalWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := succeeded(Join(t.Context(), catalog.NewMemory(), unconditional{objstore.NewMemory()}))
		c.KeepChain(t.Context())
		if err := c.Run(t.Context()); !errors.Is(err, objstore.ErrUnconditional) {
			t.Errorf("the node got %v", err)
		}
	})
}

func TestNumberedStampsAreFewAndOutliveADamagedKey(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	c := succeeded(Join(ctx, cat, store))
	const stamps = 3 * keptNumbers
	for i := range stamps {
		if i == 2*keptNumbers {
			succeeded(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(numberedKey, []byte("damage"))}}))
		}
		stamp := succeeded(c.stamp(ctx))
		for range 2 {
			succeeded(0, c.NumberStamp(ctx, stamp-1))
		}
		succeeded(0, store.Delete(ctx, succeeded(c.SpentLinks(ctx, store, 0))...))
	}
	left := store.Objects(numberedFolder)
	const milestones = (stamps - keptNumbers) / nearStep
	if highest := c.highestNumber(left); len(left) != keptNumbers+milestones || highest != stamps {
		t.Errorf("%d are left, up to number %d", len(left), highest)
	}
}

func TestACatalogOfAnyAgeFindsALaterNumber(t *testing.T) {
	// These are on each side of every point at which a number comes to be deleted.
	var edges []uint64
	for _, near := range []uint64{0, nearStep, 2 * nearStep, 3 * nearStep, farStep - nearStep} {
		for far := range uint64(6) {
			edges = append(edges, far*farStep+near, far*farStep+near+1, far*farStep+near+nearStep-1)
		}
	}
	for _, highest := range edges {
		ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
		c := succeeded(Join(ctx, cat, store))
		const unreached = 1 << 40
		for number := uint64(1); number <= highest; number++ {
			if !isSpent(number, highest) {
				stamp := numbered{Number: number, Stamp: catalog.Revision(unreached + number)}
				succeeded(0, store.Put(ctx, c.identity.numberedCopies(number)[0], numberedFormat.Marshal(stamp)))
			}
		}
		if kept := len(store.Objects(numberedFolder)); kept > 800 {
			t.Errorf("%d are kept of %d, so a listing soon takes two pages", kept, highest)
		}

		for _, own := range edges {
			succeeded(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(numberedKey, numberedFormat.Marshal(numbered{Number: own}))}}))
			if found := succeeded(c.NumberedRevision(ctx, store)) != 0; found != (own < highest) {
				t.Fatalf("a catalog at %d, of a bucket at %d, finds a later number: %v", own, highest, found)
			}
		}
	}
}

func TestTheStoredFormOfANumberedStampNeverChanges(t *testing.T) {
	golden.Equal(t, "numbered.golden", numberedFormat.Marshal(numbered{Number: 3, Stamp: 70, Turns: 5}))
	if got, want := (Identity{Epoch: 2, Restore: "ab12"}).numberedCopies(0x1f)[7], "chains/stamps/0002.ab12-000000000000001f.7"; got != want {
		t.Errorf("it is named %s, and not %s", got, want)
	}
}

func FuzzAnyNumberedStampCanBeFollowed(f *testing.F) {
	f.Add([]byte(`{"number":1,"stamp":70}`))
	f.Add([]byte(`{"number":18446744073709551615,"stamp":-1}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
		c := succeeded(Join(ctx, cat, store))
		succeeded(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(numberedKey, numberedFormat.Seal(payload))}}))
		succeeded(0, store.Put(ctx, c.identity.numberedCopies(1)[0], numberedFormat.Seal(payload)))
		if stamp := succeeded(c.NumberedRevision(ctx, store)); stamp < 0 {
			t.Errorf("it has stamp %d", stamp)
		}
	})
}
