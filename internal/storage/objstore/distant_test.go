package objstore

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/test/knownbug"
)

// This store has no queue, so holding calls back gains nothing. A compactor that is held to a few calls at once never catches up.
func TestAStoreThatIsOnlyLateIsStillUsedInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, delay, duration = 64, slowCall + 500*ms, 5 * time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		h := newHedger(defaultPolicy, newMetrics(nil))
		late := func(ctx context.Context, _ attempt) (any, error) { return nil, sleep(ctx, delay) }
		var done atomic.Int64
		var wg sync.WaitGroup
		for range callers {
			wg.Go(func() {
				for ctx.Err() == nil {
					if _, err := race(ctx, h, OpGet, 0, late); err == nil {
						done.Add(1)
					}
				}
			})
		}
		wg.Wait()

		var verdict error
		if possible := int64(callers * duration / delay); done.Load() < possible/2 {
			verdict = fmt.Errorf("%d calls were made, of the %d that the store would have served", done.Load(), possible)
		}
		knownbug.Shows(t, verdict)
	})
}
