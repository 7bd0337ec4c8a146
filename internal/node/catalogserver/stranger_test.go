package catalogserver

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

func TestAnAddressOfAnotherCatalogIsLeftAlone(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c, other := startCluster(t, 3), startCluster(t, 1)
	stranger := other.members[0]
	// A client prefers the later term.
	other.stop(stranger)
	check(etcddisk.ForgoVote(stranger.disk().member(), 1000))
	other.start(stranger)
	other.put("k", []byte("theirs"))
	rev := c.put("k", []byte("ours"))

	addresses := []string{c.members[0].Config.Listen, c.members[1].Config.Listen, c.members[2].Config.Listen, stranger.Config.Listen}
	dial := func() *store.Etcd {
		client := must(store.Dial(store.EtcdConfig{Endpoints: addresses, Nearby: stranger.Config.Listen}))
		t.Cleanup(client.Close)
		// Until it has heard from the others, it cannot know which address is wrong.
		c.await("a read from the right catalog", func() bool {
			item, _ := store.Get(t.Context(), client, "k")
			return string(item.Value) == "ours"
		})
		return client
	}
	client := dial()

	ctx, heard := context.WithTimeout(t.Context(), testTimeout)
	defer heard()
	var first string
	for ctx.Err() == nil {
		_ = client.Watch(ctx, store.Range{Start: "k", Nearby: true}, rev-1, func(changes []store.Change) {
			first = string(changes[0].Value)
			heard()
		})
	}
	if first != "ours" {
		t.Errorf("a watch gave %q", first)
	}

	c.kill(c.members...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if item, err := store.Get(ctx, client, "k"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with its own catalog down, a read gave %q and %v", item.Value, err)
	}
}
