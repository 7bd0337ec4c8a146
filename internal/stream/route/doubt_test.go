package route

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/test/knownbug"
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
		var verdict error
		if n := left.Load(); n > 0 {
			verdict = fmt.Errorf("brokers left the routing %d times", n)
		}
		knownbug.MayShow(t, verdict)
	})
}
