package cluster

import (
	"errors"
	"sync"
	"testing"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestALevelThatANodeCannotReadFencesIt(t *testing.T) {
	for _, first := range []level.Level{level.Oldest, level.Newest} {
		ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
		paused := must(JoinAt(ctx, cat, store, first))
		later := catalog.Put(IdentityKey, encodeIdentity(paused.Identity(), level.Newest+1))
		must(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{later}}))

		if err := write(ctx, paused); !errors.Is(err, catalog.ErrConflict) {
			t.Errorf("a write at level %d: %v", first, err)
		}
		if err := paused.Mark(ctx); !errors.Is(err, ErrUnreadable) {
			t.Errorf("the sweep's check at level %d: %v", first, err)
		}
		if err := paused.Run(ctx); !errors.Is(err, ErrUnreadable) {
			t.Errorf("the node at level %d stopped with %v", first, err)
		}
		if _, err := Await(ctx, StartConfig{Catalog: cat, Store: store}); !errors.Is(err, ErrUnreadable) {
			t.Errorf("starting: %v", err)
		}
	}
}

func TestUpgradesMayOverlapAndLoseTheirReplies(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	must(JoinAt(ctx, cat, store, level.Oldest))
	var tools sync.WaitGroup
	for seed := range uint64(8) {
		link := catalog.NewFaulty(cat, seed, catalog.Faults{})
		tool := must(JoinAt(ctx, link, store, level.Oldest))
		link.SetFaults(catalog.Faults{LoseReply: 0.5})
		tools.Go(func() {
			for tool.RaiseLevel(ctx, level.Newest) != nil {
			}
			if tool.Level() != level.Newest {
				t.Errorf("an upgrade ended at level %d", tool.Level())
			}
		})
	}
	tools.Wait()
}

func TestARestoreKeepsTheBucketsLevel(t *testing.T) {
	ctx, store := t.Context(), objstore.NewMemory()
	must(0, must(JoinAt(ctx, catalog.NewMemory(), store, level.Oldest)).RaiseLevel(ctx, level.Newest))
	epoch := must(BeginEpoch(ctx, store, must(ReadClaim(ctx, store))))
	epoch.AtLeast(level.Oldest)
	if claim := must(ReadClaim(ctx, store)); epoch.Level() != level.Newest || claim.Identity != epoch.Identity() {
		t.Errorf("the epoch is %+v at level %d, and the bucket says %+v", epoch.Identity(), epoch.Level(), claim)
	}
}
