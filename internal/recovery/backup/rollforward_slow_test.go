package backup

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
)

// A listing needs every node of the store.
func TestACatalogThatHasRestartedIsUsedWhileListingsHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Restart(s.Catalog)
		store := objstore.NewFaulty(s.Store, 1)
		member := must(s.startOn(s.Catalog, store)).member
		readAfterARestart := func() error {
			s.Restart(s.Catalog)
			ctx, cancel := context.WithTimeout(s.Ctx, time.Minute)
			defer cancel()
			_, err := member.Catalog().Read(ctx, catalog.Latest, lane.Band(0).NewestEntry())
			return err
		}
		must(0, readAfterARestart())

		store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpList {
				<-ctx.Done()
				return ctx.Err()
			}
			return do()
		})
		knownbug.Shows(t, readAfterARestart())
	})
}

// Only compactors raise the horizon.
func TestRollingForwardWithoutCompactorsSkipsTheSegmentsThatLogObjectsCover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segments = 180
		c := newScene(t).newClaimer(0)
		for range segments {
			c.commit(c.claim())
		}
		must(0, c.node.Record(c.Ctx))
		passing, stop := context.WithTimeout(c.Ctx, 3*time.Hour)
		defer stop()
		c.node.member.KeepTime(passing) // as every broker does
		must(0, c.node.Record(c.Ctx))

		var reads atomic.Int64
		store := objstore.NewFaulty(c.Store, 1)
		store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpGet && strings.HasPrefix(call.Name, segment.Folder) {
				reads.Add(1)
			}
			return do()
		})
		must(c.startOn(c.Catalog, store))
		if reads.Load() >= segments {
			t.Errorf("a start makes %d reads of %d segments that are three hours old", reads.Load(), segments)
		}
	})
}
