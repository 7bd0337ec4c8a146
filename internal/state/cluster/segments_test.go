package cluster

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A listedStore counts listings, and fails those of one prefix.
type listedStore struct {
	objstore.Store
	listings atomic.Int64
	failing  string
}

func (s *listedStore) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	s.listings.Add(1)
	if prefix == s.failing {
		return func(yield func(objstore.Object, error) bool) { yield(objstore.Object{}, objstore.ErrInjected) }
	}
	return s.Store.List(ctx, prefix)
}

// storeSegments spreads some over generations 0 to 19, and returns those of 5 to 16.
func storeSegments(t *testing.T, count int) (store *listedStore, within []string) {
	store = &listedStore{Store: objstore.NewMemory()}
	must(0, store.Put(t.Context(), segment.Folder+"g0000000a-foreign", nil))
	for i := range count {
		g := Generation(i % 20)
		name := segment.Name(NameOf(g, uint64(i)))
		if i%7 == 0 {
			name = segment.Folder + NameOf(g, uint64(i)) // as before level 4
		}
		must(0, store.Put(t.Context(), name, nil))
		if 5 <= g && g < 17 {
			within = append(within, name)
		}
	}
	slices.Sort(within)
	return store, within
}

func TestEverySegmentOfSomeGenerationsIsListedOnce(t *testing.T) {
	for count, wantListings := range map[int]int64{100: 1, 2 * fewSegments: 2 + segment.Spread} {
		store, want := storeSegments(t, count)
		var got []string
		for object, err := range ListSegments(t.Context(), store, 5, 17) {
			got = append(got, must(object, err).Name)
		}
		slices.Sort(got)
		if !slices.Equal(got, want) || store.listings.Load() != wantListings {
			t.Errorf("%d listings gave %d segments of %d", store.listings.Load(), len(got), len(want))
		}
		for object, err := range ListSegments(t.Context(), store, 0, NoObjects) {
			must(object, err)
			break
		}
	}
}

func TestOneFolderThatCannotBeListedFailsTheListing(t *testing.T) {
	store, _ := storeSegments(t, fewSegments)
	store.failing = segment.Folders()[9]
	var last error
	for _, err := range ListSegments(t.Context(), store, 0, NoObjects) {
		last = err
	}
	if !errors.Is(last, objstore.ErrInjected) {
		t.Errorf("the listing ended with %v", last)
	}
}

func TestOneWritersSegmentsAreSpreadEvenly(t *testing.T) {
	const each = 500
	c := &Cluster{writer: "0123456789abcdef"}
	store := objstore.NewMemory()
	for range each * segment.Spread {
		must(0, store.Put(t.Context(), segment.Name(c.NewName()), nil))
	}
	for _, folder := range segment.Folders() {
		if n := len(store.Objects(folder)); n < each*8/10 || n > each*12/10 || !segment.IsSpread(folder) {
			t.Errorf("%s has %d segments, and the mean is %d", folder, n, each)
		}
	}
}
