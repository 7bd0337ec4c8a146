package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
)

func TestTheMarksOfAnIdleClusterAreCheapAndStillShowACatalogThatWasRolledBack(t *testing.T) {
	const passes = 200
	cat, bucket := catalog.NewMemory(), objstore.NewMemory()
	link := objstore.NewFaulty(bucket, 1)
	var puts atomic.Int64
	link.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpPut {
			puts.Add(1)
		}
		return do()
	})
	c := succeeded(Join(t.Context(), cat, link))
	for pass := range passes {
		old := catalogtest.Copy(t, cat)
		succeeded(0, c.MarkLightly(t.Context()))
		if _, err := Join(t.Context(), old, bucket); !errors.Is(err, ErrMismatch) {
			t.Fatalf("the catalog from before pass %d got %v", pass, err)
		}
	}
	if left := len(bucket.Objects(Folder)); puts.Load() > 3*passes/2 || left > 3*maxLightMarks {
		t.Errorf("%d PUTs, and %d marks are left", puts.Load(), left)
	}
}
