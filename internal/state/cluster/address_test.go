package cluster

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

// proxied is a bucket under another address.
type proxied struct {
	objstore.Store
	address string
}

func (p proxied) Addresses() []string { return []string{p.address} }

func TestACompleteCopyIsRefusedThoughNoNodeRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		must(0, must(Join(t.Context(), cat, store)).Introduce(t.Context()))
		if _, _, err := start(t, cat, copyBucket(t.Context(), store)); !errors.Is(err, ErrUnknownAddress) {
			t.Errorf("with the copy: %v", err)
		}
		if _, _, err := start(t, cat, store); err != nil {
			t.Errorf("with the bucket: %v", err)
		}
	})
}

func TestAnAddressThatANodeHasConfirmedNeedsNoConfirmationLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
		first := must(Join(ctx, cat, store))
		must(0, first.Introduce(ctx))
		life, stop := context.WithCancel(ctx)
		go func() { _ = first.Run(life) }()
		introduce := func(address string) error { return must(Join(ctx, cat, proxied{store, address})).Introduce(ctx) }
		must(0, introduce("proxy"))
		stop()

		must(0, introduce("proxy"))
		if err := introduce("another proxy"); !errors.Is(err, ErrUnknownAddress) {
			t.Errorf("an address that nobody has confirmed: %v", err)
		}
	})
}

func TestDamagedAddressesConfirmNoBucketUntilAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
		c := must(Join(ctx, cat, store))
		must(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(addressesKey, []byte("?"))}}))
		if err := c.Introduce(ctx); !errors.Is(err, ErrUnknownAddress) {
			t.Error(err)
		}
		must(0, must(must(Visit(ctx, cat, store)).BeginMove(ctx, nil)).Finish(ctx))
		must(0, c.Introduce(ctx))
	})
}

func TestStoredAddressesStayReadable(t *testing.T) {
	want := []string{"s3://tarn", "10.0.0.7:9000/tarn"}
	if got := decodeAddresses(catalog.Item{Value: golden.File(t, "addresses.golden", addressesFormat.Marshal(want))}); !slices.Equal(got, want) {
		t.Error(got)
	}
}

func FuzzDecodeAddresses(f *testing.F) {
	f.Add([]byte(`["s3://tarn"]`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		got := decodeAddresses(catalog.Item{Value: addressesFormat.Seal(payload)})
		if again := decodeAddresses(catalog.Item{Value: addressesFormat.Marshal(got)}); !slices.Equal(got, again) {
			t.Errorf("%q became %q", got, again)
		}
	})
}

func TestANodeThatRejoinsAsksForAMarkOnlyIfItsAddressIsNoLongerKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
		introduce := func(p *Process) (markRequested bool, _ error) {
			before := must(catalog.Get(ctx, cat, markRequestKey))
			err := must(StartConfig{Catalog: cat, Store: store, Process: p}.join(ctx)).Introduce(ctx)
			return must(catalog.Get(ctx, cat, markRequestKey)).Revision != before.Revision, err
		}
		process := new(Process)
		must(introduce(process))
		if must(introduce(process)) {
			t.Error("it asks for a mark in its second run")
		}
		if !must(introduce(new(Process))) {
			t.Error("a new process does not ask for a mark")
		}

		must(0, must(must(Visit(ctx, cat, proxied{store, "elsewhere"})).BeginMove(ctx, nil)).Finish(ctx))
		if markRequested, err := introduce(process); !markRequested || !errors.Is(err, ErrUnknownAddress) {
			t.Errorf("after a move it asks for a mark: %v, and gets %v", markRequested, err)
		}
	})
}
