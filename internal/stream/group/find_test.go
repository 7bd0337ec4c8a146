package group

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A slowRoutesAndHeads takes half a second over each call, and counts them.
type slowRoutesAndHeads struct {
	Router
	catalog.Reader
	syncs, reads atomic.Int64
}

func (s *slowRoutesAndHeads) Sync(context.Context) error {
	s.syncs.Add(1)
	time.Sleep(500 * time.Millisecond)
	return nil
}

func (s *slowRoutesAndHeads) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	s.reads.Add(1)
	time.Sleep(500 * time.Millisecond)
	return s.Reader.Read(ctx, at, ranges...)
}

func TestACrowdThatLooksForItsCoordinatorsCostsASlowCatalogLittle(t *testing.T) {
	simulate(t, func(w *world) {
		const finds, span = 500, 10 * time.Second
		cfg := w.start(sighted).cfg
		slow := &slowRoutesAndHeads{Router: cfg.Router, Reader: cfg.Catalog}
		cfg.Router = slow
		cfg.Catalog = slow
		c := New(cfg)
		defer c.end()
		var crowd sync.WaitGroup
		for range finds {
			time.Sleep(span / finds)
			crowd.Go(func() {
				if _, err := c.Find(w.Context(), "g"); err != nil {
					w.Error(err)
				}
			})
		}
		crowd.Wait()
		// The router shares the syncs that overlap.
		if syncs, reads := slow.syncs.Load(), slow.reads.Load(); max(syncs, reads) > finds/5 {
			w.Errorf("%d finds made %d syncs and %d reads", finds, syncs, reads)
		}
	})
}
