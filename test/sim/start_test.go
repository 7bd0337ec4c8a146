package sim

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestNodesThatStartWhileReadsFailKeepTrying(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for seed := range uint64(10) {
			w := newWorld(&scenario{Seed: seed, Brokers: 3, Compactors: 2, Grace: time.Second})
			w.abort = func() {}
			for _, n := range w.nodes {
				run := n.run
				n.run = func(ctx context.Context, n *node, p *process) error {
					p.catalog.SetFaults(catalog.Faults{FailBefore: 0.3})
					return run(ctx, n, p)
				}
			}
			w.restartAll(w.nodes)
			time.Sleep(20 * time.Second)
			synctest.Wait()
			w.end()
			for _, v := range w.violations {
				t.Error(v.Detail)
			}
		}
	})
}
