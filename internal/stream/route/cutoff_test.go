package route

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

func TestNobodyMovesWhenTheStoreIsUnevenlyLateForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, left := startPeers(t, 3, 3, nil)
		late := func(ctx context.Context) error {
			return backoff.Sleep(ctx, 800*time.Millisecond+rand.N(7*time.Second))
		}
		for _, p := range peers {
			p.noWrites.Store(&late)
		}
		time.Sleep(10 * time.Minute)
		if n := left.Load(); n > 0 {
			t.Errorf("brokers left the routing %d times", n)
		}
	})
}

func TestFewBrokersProbeAStoreThatIsDownForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, _ := startPeers(t, 60, 1, nil)
		var puts atomic.Int64
		hang := func(ctx context.Context) error {
			puts.Add(1)
			<-ctx.Done()
			return ctx.Err()
		}
		for _, p := range peers {
			p.noWrites.Store(&hang)
		}
		const seconds = 60
		time.Sleep(seconds * time.Second)
		if got, most := puts.Load(), int64(2*brokersPerTurn*seconds); got == 0 || got > most {
			t.Errorf("%d PUTs were sent, want at most %d", got, most)
		}
	})
}
