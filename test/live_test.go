package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// askLive has several analysts at each broker make some union reads at once.
// Each must show all that was acknowledged before it.
func askLive(ctx context.Context, c *harness.Cluster, feed *harness.Feed, reads int) error {
	const analysts = 6
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range c.Info().Nodes {
		if node.Role != up.Broker {
			continue
		}
		tables := c.Tables()
		tables.URL = node.HTTP
		for range analysts {
			group.Go(func() error {
				for range reads {
					acked, _ := feed.Acked()
					contents, err := tables.Read(ctx, "live.orders")
					if err == nil {
						err = contents.Covers(acked)
					}
					if err != nil {
						return fmt.Errorf("%s: %w", node.Name, err)
					}
				}
				return nil
			})
		}
	}
	return group.Wait()
}

func awaitTable(t *testing.T, c *harness.Cluster, feed *harness.Feed, name string) harness.Contents {
	t.Helper()
	tables := c.Tables()
	ends, acked := feed.Acked()
	var contents harness.Contents
	harness.Eventually(t, func() (err error) {
		if contents, err = tables.Read(t.Context(), name); err != nil {
			t.Fatal(err)
		}
		return contents.Covers(ends)
	})
	if contents.Digest != acked {
		t.Fatalf("%s holds %+v, but %+v was acknowledged", name, contents.Digest, acked)
	}
	return contents
}

func TestLiveShowsEveryAcknowledgedEventWithOrWithoutCompactors(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{
		Compactors: 2, Grace: time.Minute,
		// So that the tail soon leaves the catalog for the store.
		Flags: map[up.Role][]string{up.Broker: {"--checkpoint-entries=8"}},
	})
	feed := c.Feed("orders", 350)
	stop := feed.Flow(200)
	ask := func(when string) {
		t.Helper()
		if err := askLive(t.Context(), c, feed, 4); err != nil {
			t.Fatalf("%s: %v", when, err)
		}
	}
	ask("with compactors")
	c.Pause("compactor-0")
	ask("with one paused")
	c.Kill("compactor-0")
	c.Kill("compactor-1")
	ask("with none")
	c.Restart("broker-0")
	ask("with none, and a broker that remembers nothing")
	c.Restart("compactor-0", "compactor-1")
	ask("while they catch up")
	stop()
	awaitTable(t, c, feed, "live.orders")
	awaitTable(t, c, feed, "tables.orders")
}
