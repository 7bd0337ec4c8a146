package cluster

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func FuzzOnlyTheBucketsOwnIdentityJoins(f *testing.F) {
	own := Identity{ID: "0123456789abcdef", Epoch: 2, Bound: true}
	for _, seed := range []string{
		`{"ID":"0123456789abcdef","Epoch":2,"Bound":true}`,
		`{"ID":"0123456789abcdef","Epoch":1,"Bound":true}`,
		`{"ID":"fedcba9876543210","Epoch":2,"Bound":true}`,
		`{"ID":"fedcba9876543210"}`,
		`{"Epoch":65536}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
		item := catalog.Item{Value: identityFormat.At(1).Seal(payload)}
		must(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(IdentityKey, item.Value)}}))
		must(0, store.Put(ctx, own.at(0, 1).name(), nil))

		id, unreadable := DecodeIdentity(item)
		var want error
		if unreadable != nil {
			want = envelope.ErrCorrupt
		} else if id.ID != own.ID || id.Epoch < own.Epoch {
			want = ErrMismatch
		}
		if _, err := joinAnyLevel(ctx, cat, store); !errors.Is(err, want) {
			t.Fatalf("joining as %+v: got %v, want %v", id, err, want)
		}
		if marks := store.Objects(Folder); id.ID != own.ID && len(marks) != 1 {
			t.Fatalf("%+v marked another cluster's bucket: %v", id, marks)
		}
	})
}

func FuzzGenerationsSortAsTheyAreStored(f *testing.F) {
	f.Add(uint32(255), uint32(256))
	f.Fuzz(func(t *testing.T, a, b uint32) {
		x, y := sealGenerations(Generation(a)), sealGenerations(Generation(b))
		if must(openGenerations(x))[0] != Generation(a) || (bytes.Compare(x, y) < 0) != (a < b) {
			t.Fatalf("%d and %d are stored as %x and %x", a, b, x, y)
		}
	})
}
