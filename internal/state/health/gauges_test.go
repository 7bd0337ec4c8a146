package health

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

func TestSlowProbesAreFewerAndStillGiveAReading(t *testing.T) {
	for _, took := range []time.Duration{time.Second, 2 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var running sync.WaitGroup
			defer running.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var probes atomic.Int64
			measure := measureCalls(new(window), storeProbe, func(ctx context.Context) error {
				probes.Add(1)
				return backoff.Sleep(ctx, took)
			})
			read := measure(&Turn{
				start: func(task func(context.Context)) { running.Go(func() { task(ctx) }) },
				count: func(requestKind) {},
			})

			const watched = 30 * time.Second
			time.Sleep(2 * probeTimeout)
			probes.Store(0)
			wait := min(took, probeTimeout)
			for range watched / lookPeriod {
				time.Sleep(lookPeriod)
				if got := read(); len(got) != 1 || got[0].Delay < wait/4 {
					t.Fatalf("probes of %v gave the reading %v", took, got)
				}
			}
			if most := int64(probesInFlight*watched/wait) + 1; probes.Load() > most {
				t.Errorf("%d probes of %v, want at most %d", probes.Load(), took, most)
			}
		})
	}
}
