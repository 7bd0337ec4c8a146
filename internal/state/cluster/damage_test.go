package cluster

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

func TestTheGenerationsFormatIsUnchanged(t *testing.T) {
	golden.Equal(t, "generation.golden", sealGenerations(300, 240))
}

func FuzzOnlyABareOrASealedGenerationOpens(f *testing.F) {
	f.Add(sealGenerations(300, 240))
	f.Add(append(Generation(1).encode(), generationsFormat.Seal([]byte("[]"))...))
	f.Fuzz(func(t *testing.T, value []byte) {
		if all, err := openGenerations(value); err == nil && string(all[0].encode()) != string(value[:generationBytes]) {
			t.Errorf("%x opens as %v", value, all)
		}
	})
}

func TestNoFlippedBitMovesTheFenceOrStopsAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
		c := must(Join(ctx, cat, store))
		for range 6 {
			must(c.Advance(ctx, must(c.Fence(ctx)), 3))
		}
		for _, key := range []string{generationKey, horizonKey} {
			for bit := range 8 * len(sealGenerations(7, 3)) {
				cat.FlipBit(key, bit)
				node := must(Join(ctx, cat, store))
				if fence := must(node.Fence(ctx)); node.Generation() != 7 || fence.Generation != 7 || fence.Horizon != 3 {
					t.Fatalf("bit %d of %s gives generation %d and %+v", bit, key, node.Generation(), fence)
				}
				if _, err := node.Commit(ctx, 3, catalog.Txn{Then: []catalog.Op{catalog.Put("k", nil)}}); err != nil {
					t.Fatalf("bit %d of %s: %v", bit, key, err)
				}
				must(0, must(node.PlanRepair(ctx, key))(ctx))
			}
		}
	})
}

func TestNoNodeStartsWithoutASoundGeneration(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	must(Join(ctx, cat, store))
	cat.FlipBit(generationKey, 12)
	cat.FlipBit(horizonKey, 12)
	if _, err := (StartConfig{Catalog: cat, Store: store}).join(ctx); !errors.Is(err, envelope.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestTheGenerationsOfAnEarlierReleaseGetChecksums(t *testing.T) {
	ctx := t.Context()
	cat, store := upgradedFrom(t, level.Newest-1, Upgrade{From: level.Newest - 1, Stage: Finishing})
	must(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(keptKey, Generation(1).encode())}}))
	c := migration(t, cat, store)
	must(0, c.SealGenerations(ctx))
	if kept := must(c.Kept(ctx)); kept != 1 {
		t.Errorf("generation %d is kept", kept)
	}
	for _, key := range GenerationKeys {
		cat.FlipBit(key, 24)
		if CheckValue(must(catalog.Get(ctx, cat, key))) == nil {
			t.Errorf("%s has no checksum", key)
		}
	}
	if kept, err := c.Kept(ctx); err == nil {
		t.Errorf("the sweep would keep only generation %d", kept)
	}
}

func TestADamagedIdentityIsRepairedOnlyInTheBucketsOwnNewestCatalog(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	must(0, must(Join(ctx, cat, store)).Mark(ctx))
	own := must(ReadNewestMark(ctx, store))
	another, later := own, own
	another.ID = newID()
	later.Revision++

	for bit := range 8 * len(encodeIdentity(own.Identity, own.Level)) {
		cat.FlipBit(IdentityKey, bit)
		for _, newest := range []NewestMark{own, another, later} {
			repair, err := PlanIdentityRepair(ctx, cat, func() (NewestMark, error) { return newest, nil })
			if (repair != nil) != (newest == own) || errors.Is(err, ErrMismatch) == (newest == own) {
				t.Fatalf("bit %d, by %+v: %v", bit, newest, err)
			}
		}
		cat.FlipBit(IdentityKey, bit)
	}
}
