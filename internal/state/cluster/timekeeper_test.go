package cluster

import (
	"context"
	"sync"
	"testing"
	"time"
)

func TestBrokersKeepTimeOnlyWhileNobodyElseDoesAndNeverSpeedItUp(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		const span = 5 * time.Minute
		m := f.start(5)
		ctx, stop := context.WithCancel(t.Context())
		var keepers sync.WaitGroup
		defer keepers.Wait()
		defer stop()
		for _, node := range f.nodes {
			keepers.Go(func() { node.KeepTime(ctx) })
		}
		before := succeeded(m.Fence(ctx))
		time.Sleep(span)
		after := succeeded(m.Fence(ctx))
		if passed := after.Generation - before.Generation; passed <= segmentLife || passed > Generation(span/Tick) || after.Horizon != before.Horizon {
			t.Fatalf("the fence went from %+v to %+v", before, after)
		}

		// A compactor is back.
		lost := 0
		for range 200 {
			fence := succeeded(m.Fence(ctx))
			time.Sleep(Tick)
			if _, err := m.Advance(ctx, fence, 0); err != nil {
				lost++
			}
		}
		if lost > 3 {
			t.Errorf("brokers ended %d of its generations", lost)
		}
	})
}
