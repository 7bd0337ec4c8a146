package gc_test

import (
	"hash/crc32"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestTheSweepDeletesAChainsSegmentsAndLinksButNoFence(t *testing.T) {
	w := newWorld(t, grace)
	data := []byte("named by no entry")
	var segments []string
	for range 20 {
		name := w.Cluster.NewSegmentName(false)
		_, err := w.Cluster.PutSegment(t.Context(), w.Store, name, data, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
		w.Must(err)
		segments = append(segments, name)
		w.Pass(1)
	}
	_, err := chain.Walk{Store: w.Store, Listed: w.Store.Objects("")}.Fence(t.Context())
	w.Must(err)
	isOther := func(object objstore.Object) bool { return !chain.IsFence(object) }
	fences := slices.DeleteFunc(w.Store.Objects(""), isOther)

	w.Must(w.sweepAll())
	w.expect(false, segments...)
	if left := slices.DeleteFunc(w.Store.Objects(""), isOther); len(fences) == 0 || !slices.Equal(left, fences) {
		t.Errorf("%d fences are left of %d", len(left), len(fences))
	}
	if links := slices.DeleteFunc(w.Store.Objects(chain.Folder+"g"), chain.IsFence); len(links) != 1 {
		t.Errorf("want only the last link, but there are %v", links)
	}
}
