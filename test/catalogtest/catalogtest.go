// Package catalogtest does to a catalog in memory what can befall a real one.
package catalogtest

import (
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// neighbourKey is of none of a cluster's families.
const neighbourKey = "neighbour"

// Copy returns what a copy of the catalog's disks would hold: each key at its own revision.
func Copy(t testing.TB, from catalog.Reader) *catalog.Memory {
	t.Helper()
	view, err := from.Read(t.Context(), catalog.Latest, catalog.Range{Start: "\x00", End: "\xff"})
	if err != nil {
		t.Fatal(err)
	}
	writes := map[catalog.Revision][]catalog.Op{}
	for _, item := range view.Ranges[0] {
		writes[item.Revision] = append(writes[item.Revision], catalog.Put(item.Key, item.Value))
	}
	copied := catalog.NewMemory()
	for revision := catalog.Revision(2); revision <= view.Revision; revision++ {
		if writes[revision] == nil {
			writes[revision] = []catalog.Op{catalog.Put(neighbourKey, nil)}
		}
		commit(t, copied, writes[revision]...)
	}
	return copied
}

// BusyNeighbour raises a catalog's revision by a thousand, and writes no key of its cluster.
func BusyNeighbour(t testing.TB, cat catalog.Catalog) {
	t.Helper()
	for range 1000 {
		commit(t, cat, catalog.Put(neighbourKey, nil))
	}
}

func commit(t testing.TB, cat catalog.Catalog, ops ...catalog.Op) {
	t.Helper()
	if _, err := cat.Commit(t.Context(), catalog.Txn{Then: ops}); err != nil {
		t.Fatal(err)
	}
}
