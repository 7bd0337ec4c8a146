package outside

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// These are the corners that a small cluster seldom reaches.
func TestOtherServersAnswerAsTheStandInDoes(t *testing.T) {
	tier.Outside(t)
	for _, server := range harness.S3Servers {
		t.Run(server, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			store, err := objstore.NewS3(ctx, harness.StartS3(t, server).Config())
			harness.Must(t, err)
			large := make([]byte, 33<<20+7)
			_, _ = rand.NewChaCha8([32]byte{}).Read(large)
			harness.Must(t, errors.Join(store.Put(ctx, "large", large), store.Put(ctx, "empty", nil)))
			for _, c := range []struct {
				name string
				r    objstore.Range
				want []byte
				err  error
			}{
				{"large", objstore.Whole, large, nil},
				{"large", objstore.Range{Offset: 5, Length: 17 << 20}, large[5:][:17<<20], nil},
				{"large", objstore.Range{Offset: 33 << 20, Length: 8}, nil, objstore.ErrRange},
				{"large", objstore.Range{Offset: 34 << 20, Length: 1}, nil, objstore.ErrRange},
				{"empty", objstore.Whole, nil, nil},
				{"absent", objstore.Whole, nil, objstore.ErrNotFound},
			} {
				if got, err := store.Get(ctx, c.name, c.r); !errors.Is(err, c.err) || !bytes.Equal(got, c.want) {
					t.Errorf("%s %v: %d bytes and %v", c.name, c.r, len(got), err)
				}
			}

			// A restore's fence rests on these.
			harness.Must(t, objstore.CheckCreate(ctx, store))
			for range 2 {
				harness.Must(t, errors.Join(objstore.Create(ctx, store, "once", []byte("a")), objstore.Create(ctx, store, "fence", nil)))
			}
			for name, other := range map[string][]byte{"once": nil, "fence": []byte("a")} {
				if err := objstore.Create(ctx, store, name, other); !errors.Is(err, objstore.ErrExists) {
					t.Errorf("creating %s with other bytes: %v", name, err)
				}
			}

			// More than one page, and more than one bulk delete.
			var names []string
			var puts errgroup.Group
			puts.SetLimit(4)
			for i := range 1100 {
				name := fmt.Sprintf("many/hour=1/%04d", i)
				names = append(names, name)
				puts.Go(func() error { return store.Put(ctx, name, []byte{1}) })
			}
			harness.Must(t, puts.Wait())
			list := func() (found []string) {
				for object, err := range store.List(ctx, "many/") {
					harness.Must(t, err)
					found = append(found, object.Name)
				}
				return found
			}
			if got := list(); !slices.Equal(got, names) {
				t.Errorf("listed %d of %d", len(got), len(names))
			}
			var later []string
			for object, err := range objstore.ListAfter(ctx, store, "many/", names[9]) {
				harness.Must(t, err)
				later = append(later, object.Name)
			}
			if !slices.Equal(later, names[10:]) {
				t.Errorf("listed %d after the tenth of %d", len(later), len(names))
			}
			harness.Must(t, store.Delete(ctx, append(names, "absent")...))
			if left := list(); len(left) > 0 {
				t.Errorf("%d are left", len(left))
			}
		})
	}
}
