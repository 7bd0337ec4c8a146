package live_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// The tail is a few bytes in each of many segments, so it is its requests that outlast a load.
func TestTailOfTinySegmentsIsFinishedByOneOfTheNextLoads(t *testing.T) {
	const segments, timeout, maxLoads = 12_000, 25 * time.Second, 12
	synctest.Test(t, func(t *testing.T) {
		b := newBroker(t)
		x := b.Create("x", 1)
		for range segments {
			b.Produce(x)
		}
		b.store.SetFaults(objstore.Faults{MinDelay: time.Second, MaxDelay: time.Second})
		for load := 1; ; load++ {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			table, err := b.Union(ctx, x.ID)
			cancel()
			if err == nil {
				t.Logf("load %d had it all", load) // how many parts are folded at once depends on the cores
				b.Must(b.Query(table.Metadata, x, segments))
				return
			}
			if load == maxLoads {
				t.Fatalf("load %d still fails: %v", load, err)
			}
		}
	})
}
