package cataloglog

import (
	"context"
	"errors"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog/logtest"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestATableIsShownAsTheBucketHasItWhileTheCatalogIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		old, young := index.RootKey(topic.ID{1}), index.RootKey(topic.ID{2})
		commit := func(key string, number int) catalog.Item {
			s.Write(s.Member, catalog.Put(key, logtest.Value(number)))
			return must(catalog.Get(s.Ctx, s.Catalog, key))
		}
		show := func(root catalog.Item) (catalog.Item, error) {
			ctx, cancel := context.WithTimeout(s.Ctx, 25*time.Second)
			defer cancel()
			return n.Showable(ctx, root)
		}
		expect := func(root, want catalog.Item) {
			t.Helper()
			if got, err := show(root); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("in place of %+v it shows %+v, %v; want %+v", root, got, err, want)
			}
		}

		commit(old, 1)
		must(n.step(s.Ctx))
		recorded := commit(old, 2)
		for range 5 { // so that the newest log object lacks the value
			s.Change(s.Member)
			must(n.step(s.Ctx))
		}
		newest, first := commit(old, 3), commit(young, 1)
		n.catalog.SetHook(func(context.Context, catalog.Txn, func() (catalog.Result, error)) (catalog.Result, error) {
			return catalog.Result{}, catalog.ErrUnknown
		})
		s.run(n)
		expect(newest, recorded)
		expect(first, catalog.Item{})

		// Another broker may have shown more than this one can now tell.
		s.Rot(cursorKey, true)
		if got, err := show(newest); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("without the cursor it shows %+v, %v", got, err)
		}
		s.Rot(cursorKey, false)

		n.catalog.SetHook(nil)
		expect(newest, newest)
		expect(first, first)
	})
}
