package objstore

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// putAfresh makes 1,000 PUTs, ten a second. delay gives the time that a request takes under the nth name.
func putAfresh(t *testing.T, delay func(name int64) time.Duration) (names int64, longest time.Duration) {
	h := newHedger(defaultPolicy, newMetrics(nil))
	var named atomic.Int64
	var mu sync.Mutex
	var calls sync.WaitGroup
	for range 1000 {
		calls.Go(func() {
			began := time.Now()
			_ = Afresh(t.Context(), func(ctx context.Context) error { // one that fails has taken long
				name := named.Add(1)
				_, err := race(ctx, h, OpPut, 0, func(ctx context.Context, _ attempt) (int, error) { return 0, sleep(ctx, delay(name)) })
				return err
			})
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(began))
		})
		time.Sleep(100 * ms)
	}
	calls.Wait()
	return named.Load(), longest
}

func TestAStuckPutGoesAgainUnderAnotherName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names, longest := putAfresh(t, func(name int64) time.Duration {
			if name%20 == 0 {
				return forever
			}
			return 100 * ms
		})
		if names > 1060 || longest > 2*time.Second {
			t.Errorf("%d names were used, and a PUT took %v", names, longest)
		}
	})
}

func TestOnceAPartOfTheStoreIsKnownToHangCallsTurnAwaySooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStuckness()
		findsAfter := func(age time.Duration) bool {
			c := &call{began: time.Now()}
			time.Sleep(age)
			s.succeeded(&call{began: time.Now().Add(-100 * ms)})
			return s.finds(c, 200*ms, &stuckWatcher{})
		}
		for range 2 {
			if findsAfter(400*ms) || !findsAfter(time.Second) {
				t.Fatal("the first two calls must each get their full time")
			}
		}
		for range hangMemory/(400*ms) - 1 {
			if !findsAfter(400 * ms) {
				t.Fatal("a call still gets its full time")
			}
		}
		if findsAfter(500 * ms) {
			t.Error("hasty findings have prolonged the haste")
		}
	})
}

func TestNothingIsStuckInAStoreThatIsSlowForAll(t *testing.T) {
	for name, c := range map[string]struct {
		delay     func() time.Duration
		mostNames int64
	}{
		"late":   {func() time.Duration { return 1500 * ms }, 1002},
		"uneven": {func() time.Duration { return 2*time.Second + rand.N(6*time.Second) }, 1005},
		"hung":   {func() time.Duration { return forever }, 1200}, // a guess a second
	} {
		synctest.Test(t, func(t *testing.T) {
			names, _ := putAfresh(t, func(name int64) time.Duration {
				if name < 100 {
					return 100 * ms
				}
				return c.delay()
			})
			if names > c.mostNames {
				t.Errorf("%s: %d names were used", name, names)
			}
		})
	}
}

func TestATwinThatHasLostKeepsItsConnectionUnlessItIsSlow(t *testing.T) {
	for took, wantEnded := range map[time.Duration]bool{150 * ms: true, time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			h := newHedger(defaultPolicy, newMetrics(nil))
			h.hasConnections = true
			ended := make(chan bool, 1)
			_, err := race(Urgent(t.Context()), h, OpPut, 1<<20, func(ctx context.Context, a attempt) (int, error) {
				if a.why == whyTwin {
					ended <- sleep(ctx, took) == nil
					return 0, nil
				}
				return 0, sleep(ctx, 100*ms)
			})
			if got := <-ended; err != nil || got != wantEnded {
				t.Errorf("a twin of %v ended by itself: %v (%v)", took, got, err)
			}
		})
	}
}
