package cluster

import (
	"errors"
	"testing"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestALevelThatANodeCannotReadFencesIt(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	paused := must(Join(ctx, cat, store))
	later := catalog.Put(IdentityKey, encodeIdentity(paused.Identity(), level.Newest+1))
	must(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{later}}))

	if err := write(ctx, paused); !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("a write: %v", err)
	}
	if err := paused.Mark(ctx); !errors.Is(err, ErrUnreadable) {
		t.Errorf("the sweep's check: %v", err)
	}
	if err := paused.Run(ctx); !errors.Is(err, ErrUnreadable) {
		t.Errorf("the node stopped with %v", err)
	}
	if _, err := Await(ctx, StartConfig{Catalog: cat, Store: store}); !errors.Is(err, ErrUnreadable) {
		t.Errorf("starting: %v", err)
	}
}
