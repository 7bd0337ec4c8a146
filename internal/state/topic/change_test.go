package topic

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Each deletion used to keep the node's turn while it waited for the gap after the one before.
func TestACreationDoesNotWaitBehindDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 50 * time.Millisecond
		link := catalog.NewFaulty(catalog.NewMemory(), 1, catalog.Faults{Latency: latency})
		defer link.Close()
		member := must(cluster.Join(t.Context(), link, objstore.NewMemory()))
		r := must(Open(t.Context(), link, member, slog.New(slog.DiscardHandler)))
		var doomed []*Topic
		for _, spec := range numbered(50) {
			doomed = append(doomed, must(r.Create(t.Context(), spec)))
		}

		var deleting sync.WaitGroup
		defer deleting.Wait()
		for _, topic := range doomed {
			deleting.Go(func() {
				if err := r.Delete(t.Context(), topic.ID); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(latency / 10)
		}
		began := time.Now()
		must(r.Create(t.Context(), Spec{Name: "new", Partitions: 1}))
		if took := time.Since(began); took > 20*latency {
			t.Errorf("the creation took %v", took)
		}
	})
}

type countingCatalog struct {
	catalog.Catalog
	items int
}

func (c *countingCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	view, err := c.Catalog.Read(ctx, at, ranges...)
	for _, items := range view.Ranges {
		c.items += len(items)
	}
	return view, err
}

func TestANodeReadsOnlyTheTopicsThatHaveChanged(t *testing.T) {
	cat, nodes := twoRegistries()
	first := createAll(nodes[0], numbered(1000))[0].Topic
	counted := &countingCatalog{Catalog: cat}
	follower := must(Open(ctx, counted, nil, slog.New(slog.DiscardHandler)))
	counted.items = 0

	must(nodes[0].Create(ctx, Spec{Name: "new", Partitions: 1}))
	must(0, nodes[1].Delete(ctx, first.ID))
	must(0, follower.Sync(ctx))
	if s := follower.Current(); counted.items > 10 || s.ByName("new") == nil || !s.Gone(first.ID) {
		t.Errorf("two changes cost %d items, and left %d topics", counted.items, len(s.All()))
	}
}

func TestANodeThatHasReadDamageLooksAtEveryTopicAfterTheNextChange(t *testing.T) {
	cat, nodes := twoRegistries()
	must(nodes[0].Create(ctx, Spec{Name: "orders", Partitions: 1}))
	sound := must(catalog.Get(ctx, cat, namePrefix+"orders"))
	must(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(sound.Key, []byte("damaged"))}}))
	late := must(Open(ctx, cat, nil, slog.New(slog.DiscardHandler)))
	if late.Current().Unreadable("orders") == nil {
		t.Fatal("the node has not met the damage")
	}

	must(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(sound.Key, sound.Value)}}))
	must(nodes[0].Create(ctx, Spec{Name: "another", Partitions: 1}))
	must(0, late.Sync(ctx))
	if s := late.Current(); s.Damage() != nil || s.ByName("orders") == nil {
		t.Errorf("it still lacks the topic: %v", s.Damage())
	}
}
