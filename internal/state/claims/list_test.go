package claims

import (
	"context"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// countingStore counts the objects that its listings yield.
type countingStore struct {
	objstore.Store
	yielded atomic.Int64
}

func (s *countingStore) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for object, err := range s.Store.List(ctx, prefix) {
			s.yielded.Add(1)
			if !yield(object, err) {
				return
			}
		}
	}
}

func TestAListingPassesOverManyOldSegmentsAndMissesNoOther(t *testing.T) {
	const keyRanges = 17 // with that of earlier releases
	store := &countingStore{Store: objstore.NewMemory()}
	generations := []cluster.Generation{0xffff, 0x10000, 0xa00000, math.MaxUint32 - 1}
	for g := range cluster.Generation(48 * maxPassedOver) {
		generations = append(generations, g)
	}
	slices.Sort(generations)
	for i, g := range generations {
		name := objstore.Spread(segment.Folder, cluster.NameOf(g, 1)+".0")
		if i%10 == 0 {
			name = segment.Name(cluster.NameOf(g, 1))
		}
		if err := store.Put(t.Context(), name, nil); err != nil {
			t.Fatal(err)
		}
	}
	for _, span := range [][2]cluster.Generation{{0, 7}, {0x19af, 0x2000}, {0x1fff, cluster.NoObjects}, {0x9fff, 0xa001}, {0x10000, cluster.NoObjects}} {
		store.yielded.Store(0)
		var got []cluster.Generation
		for object, err := range ListGenerations(t.Context(), store, segment.Folder, span[0], span[1]) {
			if err != nil {
				t.Fatal(err)
			}
			g, _ := cluster.GenerationOf(object.Name)
			got = append(got, g)
		}
		slices.Sort(got)
		want := slices.DeleteFunc(slices.Clone(generations), func(g cluster.Generation) bool { return g < span[0] || g >= span[1] })
		if !slices.Equal(got, want) {
			t.Errorf("%x: %d segments, want %d", span, len(got), len(want))
		}
		if unwanted := int(store.yielded.Load()) - len(got); unwanted > 2*keyRanges*(maxPassedOver+1) {
			t.Errorf("%x: it went through %d others", span, unwanted)
		}
	}

	for _, from := range []cluster.Generation{0, 0x19af, 0x10000, math.MaxUint32 - 1} {
		store.yielded.Store(0)
		listed, err := listSegmentsAtOnce(t.Context(), store, from)
		if err != nil {
			t.Fatal(err)
		}
		if unwanted := int(store.yielded.Load()) - len(listed); unwanted > 2*maxPassedOver {
			t.Errorf("from %x, side by side: it went through %d others", from, unwanted)
		}
		want, err := ListSegments(t.Context(), store, from)
		if err != nil || !slices.Equal(listed, want) {
			t.Errorf("from %x, side by side: %d segments, want %d (%v)", from, len(listed), len(want), err)
		}
	}
}
