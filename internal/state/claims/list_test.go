package claims

import (
	"math"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestAListingPassesOverManyOldSegmentsAndMissesNoOther(t *testing.T) {
	store := objstore.NewMemory()
	generations := []cluster.Generation{0xffff, 0x10000, 0xa00000, math.MaxUint32}
	for g := range cluster.Generation(2 * maxPassedOver) {
		generations = append(generations, g)
	}
	slices.Sort(generations)
	for _, g := range generations {
		if err := store.Put(t.Context(), segment.Name(cluster.NameOf(g, 1)), nil); err != nil {
			t.Fatal(err)
		}
	}
	for _, from := range []cluster.Generation{0x19af, 0x1fff, 0x2000, 0x10000} {
		listed, err := listFrom(t.Context(), store, from)
		var got []cluster.Generation
		for _, object := range listed {
			g, _ := cluster.GenerationOf(object.Name)
			got = append(got, g)
		}
		slices.Sort(got)
		if want := generations[slices.Index(generations, from):]; err != nil || !slices.Equal(got, want) {
			t.Errorf("from %x: %d segments, want %d: %v", from, len(got), len(want), err)
		}
	}
}
