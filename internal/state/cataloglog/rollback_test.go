package cataloglog

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// lostHistory begins each watch with a change that the catalog has since lost, as a paused node finds it in its socket.
type lostHistory struct {
	catalog.Reader
	lost catalog.Item
}

func (c lostHistory) Watch(ctx context.Context, r catalog.Range, after catalog.Revision, deliver func([]catalog.Change)) error {
	if r.Contains(c.lost.Key) {
		deliver([]catalog.Change{{Item: c.lost}})
	}
	return c.Reader.Watch(ctx, r, after, deliver)
}

func TestANodeTakesTheTurnFromAHolderThatTheCatalogHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		revision := must(s.Catalog.Read(s.Ctx, catalog.Latest)).Revision
		lost := catalog.Item{Key: keyHints + holderHint, Value: holderFormat.Marshal(holder{Node: "dead"}), Revision: revision + 1000}
		r := NewRecorder(Config{Catalog: lostHistory{s.Member.Catalog(), lost}, Store: s.Store, Cluster: s.Member, Logger: quiet})

		ctx, stop := context.WithTimeout(s.Ctx, time.Minute)
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { _ = r.Run(ctx) })
		time.Sleep(time.Second)
		s.Change(s.Member)
		if err := r.AwaitRevision(ctx, must(s.Catalog.Read(ctx, catalog.Latest)).Revision); err != nil {
			t.Error(err)
		}
	})
}
