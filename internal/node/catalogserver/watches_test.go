package catalogserver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// makeHistory commits until the catalog has some more revisions.
func (c *cluster) makeHistory(revisions store.Revision, value []byte) {
	last := c.put("history", value) + revisions
	for c.put("history", value) < last {
	}
}

func TestAWatchFromFarBackIsRefusedAndARecentOneServed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	old := c.put("k", nil)
	c.makeHistory(maxWatchLag+1, nil)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := c.Watch(ctx, store.Key("k"), old-1, func([]store.Change) { cancel() })
	if !errors.Is(err, store.ErrCompacted) {
		t.Fatalf("a watch from far back ended with: %v", err)
	}

	c.await("a recent watch to have its change", func() bool {
		_ = c.Watch(ctx, store.Key("k"), c.put("k", nil)-1, func([]store.Change) { cancel() })
		return ctx.Err() != nil
	})
}

// BenchmarkCommitsBesideLateWatches times commits of a peak's size while one node keeps asking for the last 5,000.
func BenchmarkCommitsBesideLateWatches(b *testing.B) {
	const behind = 5000
	for _, watches := range []int{0, 8} {
		b.Run(fmt.Sprint(watches), func(b *testing.B) {
			c := startCluster(b, 1)
			value := make([]byte, 6<<10)
			c.makeHistory(behind, value)
			ctx, stop := context.WithCancel(b.Context())
			var watching sync.WaitGroup
			for range watches {
				watching.Go(func() {
					for ctx.Err() == nil {
						once, cancel := context.WithCancel(ctx)
						_ = c.Watch(once, store.Key("k"), c.put("k", nil)-behind, func([]store.Change) { cancel() })
						cancel()
						_ = backoff.Sleep(ctx, 200*time.Millisecond)
					}
				})
			}
			var longest time.Duration
			for b.Loop() {
				began := time.Now()
				c.put("history", value)
				longest = max(longest, time.Since(began))
			}
			b.ReportMetric(float64(longest.Milliseconds()), "longest-ms")
			stop()
			watching.Wait()
		})
	}
}
