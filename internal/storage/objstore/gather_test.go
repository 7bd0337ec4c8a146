package objstore_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestGatherFillsEveryPartAndPaysForNoMoreGaps(t *testing.T) {
	object := make([]byte, 9<<20)
	rand.NewChaCha8([32]byte{}).Read(object)
	memory := objstore.NewMemory()
	if err := memory.Put(t.Context(), "a", object); err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		var parts []objstore.Part
		var wanted int64
		for range rapid.IntRange(0, 20).Draw(t, "parts") {
			offset := rapid.IntRange(0, len(object)).Draw(t, "offset")
			length := rapid.IntRange(0, len(object)-offset).Draw(t, "length")
			parts = append(parts, objstore.Part{Offset: int64(offset), Into: make([]byte, length)})
			wanted += int64(length)
		}
		spare := rapid.Int64Range(0, 1<<20).Draw(t, "spare")

		store := &countingStore{Store: memory}
		if err := objstore.NewGatherer(store, 4, 0).Gather(t.Context(), "a", parts, spare); err != nil {
			t.Fatal(err)
		}
		for _, p := range parts {
			if !bytes.HasPrefix(object[p.Offset:], p.Into) {
				t.Fatalf("the %d bytes at %d are wrong", len(p.Into), p.Offset)
			}
		}
		if store.bytes.Load() > wanted+spare {
			t.Fatalf("%d bytes were fetched for %d, with %d to spare", store.bytes.Load(), wanted, spare)
		}
	})
}

type countingStore struct {
	objstore.Store
	bytes atomic.Int64
}

func (s *countingStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	s.bytes.Add(r.Length)
	return s.Store.Get(ctx, name, r)
}
