package chain

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestASegmentExistsButAFenceDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var buckets [objstore.LogBucketCount]objstore.LogBucket
		for i := range buckets {
			buckets[i].Store = objstore.NewMemory()
		}
		for where, store := range map[string]objstore.Store{
			"one bucket":  objstore.NewMemory(),
			"log buckets": objstore.NewLogStore(objstore.NewMemory(), "main", buckets),
		} {
			names := Kind{}.names(1, place{})
			smallest, fenced, free := names[0], names[1], names[2]
			must(0, objstore.Create(t.Context(), store, smallest, segment.AppendTrailer(nil, nil)))
			must(0, objstore.Create(t.Context(), store, fenced, fence))

			for name, want := range map[string]error{smallest: nil, fenced: objstore.ErrNotFound, free: objstore.ErrNotFound} {
				if err := Exists(t.Context(), store, name); !errors.Is(err, want) {
					t.Errorf("in %s, %s gave %v, want %v", where, name, err, want)
				}
			}
		}
	})
}
