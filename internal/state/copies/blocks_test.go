package copies

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestEachBlockComesFromACopyThatHasIt(t *testing.T) {
	first := segment.Name("a")
	named, second := segment.CopyName(first, 2), segment.CopyName(first, 5)
	var data []byte
	var refs []segment.Ref
	for id := range uint32(2) {
		start := int64(len(data))
		data = segment.Append(data, &segment.Block{Lane: id, Data: []byte("events"), Ends: []int{6}}, segment.Plain)
		refs = append(refs, segment.Ref{Segment: named, Offset: start, Length: int64(len(data)) - start})
	}
	bucket := objstore.NewMemory()
	for block, object := range []string{second, named} {
		flipped := slices.Clone(data)
		flipped[refs[block].Offset+10] ^= 1
		if err := bucket.Put(t.Context(), object, flipped); err != nil {
			t.Fatal(err)
		}
	}
	var requests atomic.Int32
	var silent string
	store := objstore.NewFaulty(bucket, 1)
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		requests.Add(1)
		if call.Name == silent {
			return objstore.ErrInjected
		}
		return do()
	})

	if got := ReadBlocks(t.Context(), store, refs[0])[0]; got.Err != nil || requests.Load() != 1 {
		t.Errorf("a sound block took %d requests, and gave %v", requests.Load(), got.Err)
	}
	for i, got := range ReadBlocks(t.Context(), store, refs...) {
		block, err := segment.Decode(got.Stored, nil)
		if err != nil || block.Lane != uint32(i) || got.From != []string{named, second}[i] {
			t.Errorf("block %d came from %q: %v", i, got.From, errors.Join(got.Err, err))
		}
	}

	silent = second
	if got := ReadBlocks(t.Context(), store, refs...); got[0].Err != nil || got[1].Err == nil || damage.Is(got[1].Err) {
		t.Errorf("while a copy does not answer, nothing is known to be damaged, but got %v and %v", got[0].Err, got[1].Err)
	}
	silent = first
	if got := ReadBlocks(t.Context(), store, refs[1])[0]; got.Err != nil {
		t.Errorf("one name that does not answer hides a sound copy: %v", got.Err)
	}

	silent = ""
	if err := bucket.Delete(t.Context(), second); err != nil {
		t.Fatal(err)
	}
	if got := ReadBlocks(t.Context(), store, refs[1])[0]; !damage.Is(got.Err) {
		t.Errorf("a block that no copy has gave %v", got.Err)
	}
}
