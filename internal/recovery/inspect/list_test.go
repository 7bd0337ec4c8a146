package inspect

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestAListingInPartsHasEachObjectOnce(t *testing.T) {
	store, oneTable := objstore.NewMemory(), snapshot.Folder(uuid.New())
	for i := range uint64(manyObjects + 500) {
		name := cluster.NameOf(1, i)
		for _, object := range []string{segment.Name(name), segment.Folder + name, "sweep/" + name, snapshot.Folder(uuid.New()) + name, oneTable + name, "zz-end"} {
			if err := store.Put(t.Context(), object, nil); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, prefix := range []string{"", segment.Folder, snapshot.Root, oneTable} {
		var got []objstore.Object
		for object, err := range ListAll(t.Context(), store, prefix) {
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, object)
		}
		slices.SortFunc(got, func(a, b objstore.Object) int { return strings.Compare(a.Name, b.Name) })
		if want := store.Objects(prefix); !slices.Equal(got, want) {
			t.Errorf("%q has %d objects, not %d", prefix, len(want), len(got))
		}
	}
}
