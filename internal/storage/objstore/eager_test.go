package objstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACheapEagerHedgeThatIsCloseBehindMayFinish(t *testing.T) {
	for name, c := range map[string]struct {
		op      Op
		size    int64
		behind  time.Duration
		endedAt time.Duration // after the call
	}{
		"a large PUT":      {OpPut, maxEagerBytes, 50 * ms, 50 * ms},
		"a small GET":      {OpGet, maxLingeringGetBytes - 1, 50 * ms, 50 * ms},
		"a large GET":      {OpGet, maxEagerBytes, 50 * ms, 0},
		"a PUT that hangs": {OpPut, 1, forever, eagerLinger},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ended := make(chan time.Time, 1)
				ctx, cancel := context.WithCancel(Urgent(t.Context()))
				_, err := race(ctx, testHedger(), c.op, c.size, func(ctx context.Context, a attempt) (int, error) {
					if a.why == whyEager {
						defer func() { ended <- time.Now() }()
						return 0, sleep(ctx, 100*ms+c.behind)
					}
					return 0, sleep(ctx, 100*ms)
				})
				cancel()
				returned := time.Now()
				if after := (<-ended).Sub(returned); err != nil || after != c.endedAt {
					t.Errorf("the eager hedge ended %v after the call: %v", after, err)
				}
			})
		})
	}
}
