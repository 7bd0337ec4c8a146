package objstore

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoGetIsHedgedWhileSeveralRepliesComeInSlowly(t *testing.T) {
	for slowBodies, wantHedges := range []bool{true, true, false} {
		synctest.Test(t, func(t *testing.T) {
			h := testHedger()
			for range slowBodies {
				defer h.downlink.receive(1 << 20)()
			}
			var attempts atomic.Int32
			_, err := race(t.Context(), h, OpGet, 1000, func(ctx context.Context, _ attempt) (int, error) {
				attempts.Add(1)
				return 0, sleep(ctx, time.Second)
			})
			if hedged := attempts.Load() > 1; err != nil || hedged != wantHedges {
				t.Errorf("beside %d slow replies a GET made %d attempts: %v", slowBodies, attempts.Load(), err)
			}
		})
	}
}
