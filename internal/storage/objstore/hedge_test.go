package objstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

// A step is what one scripted attempt does.
type step struct {
	after time.Duration
	err   error
}

const (
	ms      = time.Millisecond
	forever = 1000 * time.Hour
)

var errBroken = errors.New("broken")

func testHedger() *hedger {
	return newHedger(policy{quantile: 0.92, maxMedians: 1.8, maxHedges: 2}, newMetrics(nil))
}

// play races a call whose attempts follow script; later ones repeat its last
// step. It returns the attempt that won, and when each one started.
func play(h *hedger, size int64, script ...step) (winner int, starts []time.Duration, err error) {
	return playIn(context.Background(), h, size, script...)
}

func playIn(ctx context.Context, h *hedger, size int64, script ...step) (winner int, starts []time.Duration, err error) {
	var mu sync.Mutex
	var seen []time.Duration
	begin := time.Now()
	winner, err = race(ctx, h, OpPut, size, func(ctx context.Context, a attempt) (int, error) {
		n := a.number
		mu.Lock()
		seen = append(seen, time.Since(begin))
		mu.Unlock()
		s := script[min(n, len(script)-1)]
		if err := sleep(ctx, s.after); err != nil {
			return n, err
		}
		return n, s.err
	})
	mu.Lock()
	defer mu.Unlock()
	return winner, slices.Clone(seen), err
}

func TestAttemptsStartWhenTheyShould(t *testing.T) {
	// A new hedger takes 200 ms for slow.
	for name, c := range map[string]struct {
		script []step
		winner int
		starts []time.Duration
	}{
		"a quick request is alone":    {[]step{{after: 150 * ms}}, 0, []time.Duration{0}},
		"a slow request is hedged":    {[]step{{after: time.Second}, {after: 100 * ms}}, 1, []time.Duration{0, 200 * ms}},
		"a slow hedge is hedged":      {[]step{{after: forever}, {after: forever}, {after: ms}}, 2, []time.Duration{0, 200 * ms, 400 * ms}},
		"but only once":               {[]step{{after: 3 * time.Second}}, 0, []time.Duration{0, 200 * ms, 400 * ms}},
		"an error is retried at once": {[]step{{50 * ms, errBroken}, {after: ms}}, 1, []time.Duration{0, 50 * ms}},
		"a failure does not end a call whose hedge is still running": {
			[]step{{210 * ms, errBroken}, {after: 100 * ms}, {after: forever}}, 1, []time.Duration{0, 200 * ms, 210 * ms}},
		"a failed hedge does not end the call that it doubted": {
			[]step{{after: 300 * ms}, {10 * ms, errBroken}, {after: forever}}, 0, []time.Duration{0, 200 * ms, 210 * ms}},
		"attempts that hang are replaced": {
			[]step{{after: forever}, {after: forever}, {after: forever}, {after: ms}}, 3, []time.Duration{0, 200 * ms, 400 * ms, attemptTimeout}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				winner, starts, err := play(testHedger(), 0, c.script...)
				if err != nil || winner != c.winner || !slices.Equal(starts, c.starts) {
					t.Errorf("attempt %d won with %v, of those started at %v; want %d, of %v", winner, err, starts, c.winner, c.starts)
				}
			})
		})
	}
}

func TestFailedPutRacingItsHedgeIsNeverASuccess(t *testing.T) {
	steps := rapid.Custom(func(t *rapid.T) step {
		return step{
			after: rapid.SampledFrom([]time.Duration{0, ms, 199 * ms, 200 * ms, 400 * ms, attemptTimeout, forever}).Draw(t, "after"),
			err:   rapid.SampledFrom([]error{errBroken, errBroken, finalError{errBroken}, context.Canceled, nil}).Draw(t, "err"),
		}
	})
	rapid.Check(t, func(rt *rapid.T) {
		script := rapid.SliceOfN(steps, 1, 6).Draw(rt, "script")
		ctx := context.Background()
		if rapid.Bool().Draw(rt, "eager") {
			ctx = Urgent(ctx)
		}
		var winner int
		var err error
		synctest.Test(t, func(*testing.T) {
			defer time.Sleep(eagerLinger)
			winner, _, err = playIn(ctx, testHedger(), 0, script...)
		})
		if s := script[min(winner, len(script)-1)]; err == nil && (s.err != nil || s.after == forever) {
			rt.Fatalf("the call succeeded by attempt %d, which did not", winner)
		}
	})
}

func TestCallGivesUpOnAStoreThatHangsOrFails(t *testing.T) {
	for _, s := range []step{{after: forever}, {ms, errBroken}} {
		synctest.Test(t, func(t *testing.T) {
			begin := time.Now()
			_, starts, err := play(testHedger(), 0, s)
			if took := time.Since(begin); !errors.Is(err, context.DeadlineExceeded) || took != callTimeout {
				t.Errorf("%v: ended after %v with %v", s, took, err)
			}
			if limit := 10 + int(callTimeout/(maxBackoff/2)); len(starts) > limit {
				t.Errorf("%v: %d attempts, want at most %d", s, len(starts), limit)
			}
		})
	}
}

func TestRefusalIsNotRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, starts, err := play(testHedger(), 0, step{ms, finalError{errBroken}}); err != errBroken || len(starts) != 1 {
			t.Errorf("%d attempts ended with %v", len(starts), err)
		}
	})
}

func TestHedgesCannotFeedAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, outage = 1000, 5 * time.Second
		h := newHedger(defaultPolicy, newMetrics(nil))
		var attempts atomic.Int64
		var wg sync.WaitGroup
		for range calls {
			wg.Go(func() {
				_, starts, _ := play(h, 0, step{after: outage})
				during, _ := slices.BinarySearch(starts, outage) // once it ends, successes earn hedges again
				attempts.Add(int64(during))
			})
		}
		wg.Wait()
		if n := attempts.Load(); n > calls+maxSaved {
			t.Errorf("%d stalled calls made %d attempts", calls, n)
		}
	})
}

func TestThresholdFollowsTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := testHedger()
		for _, usual := range []time.Duration{30 * ms, 900 * ms, 60 * ms} {
			for range 2 * historySize {
				_, _, _ = play(h, 0, step{after: usual})
			}
			_, starts, _ := play(h, 0, step{after: forever}, step{after: ms})
			if len(starts) != 2 || (starts[1]-usual).Abs() > ms {
				t.Errorf("where %v is usual, attempts started at %v", usual, starts)
			}
		}
	})
}

func TestLargeObjectIsHedgedOnlyWhenItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 512 << 20
		h := testHedger()
		for range historySize {
			_, _, _ = play(h, 1<<20, step{after: 20 * ms})
		}
		if _, starts, err := play(h, size, step{after: 25 * time.Second}); err != nil || len(starts) != 1 {
			t.Errorf("at 20 MiB/s: %d attempts, %v", len(starts), err)
		}
		if _, starts, err := play(h, size, step{after: forever}, step{after: 2 * time.Minute}); err != nil || len(starts) != 2 {
			t.Errorf("after a stall: %d attempts, %v", len(starts), err)
		}
	})
}

// The store works through its queue in order, including what nobody waits for any more.
func TestAStoreWithALongQueueStillGetsWorkDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, service, duration = 300, 50 * ms, 10 * time.Minute // so a request waits 15 s
		h := newHedger(defaultPolicy, newMetrics(nil))
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var mu sync.Mutex
		var done atomic.Int64
		free := time.Now()
		serve := func(ctx context.Context, _ attempt) (any, error) {
			mu.Lock()
			free = free.Add(max(0, time.Since(free)) + service)
			wait := time.Until(free)
			mu.Unlock()
			return nil, sleep(ctx, wait)
		}
		var wg sync.WaitGroup
		for range callers {
			wg.Go(func() {
				for ctx.Err() == nil {
					if _, err := race(ctx, h, OpGet, 0, serve); err == nil {
						done.Add(1)
					}
				}
			})
		}
		wg.Wait()
		if share := float64(done.Load()) / float64(duration/service); share < 0.7 {
			t.Errorf("%.0f%% of the store's work was of use", 100*share)
		}
	})
}

func TestCallsWhoseConnectionsAllDiedSoonGetNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHedger(defaultPolicy, newMetrics(nil))
		begin := time.Now()
		var wg sync.WaitGroup
		for range 2000 {
			wg.Go(func() {
				_, err := race(t.Context(), h, OpPut, 0, func(ctx context.Context, _ attempt) (any, error) {
					if time.Since(begin) < attemptTimeout {
						return nil, sleep(ctx, forever)
					}
					return nil, sleep(ctx, 100*ms)
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		if wg.Wait(); time.Since(begin) > attemptTimeout+2*time.Second {
			t.Errorf("the last call took %v", time.Since(begin))
		}
	})
}

// Rolling forward asks for hundreds of names that do not exist, and the cluster waits for the slowest.
func TestAnAnswerOfNotFoundPaysForHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := testHedger()
		missing := finalError{ErrNotFound}
		for i := range 2 * maxSaved {
			_, starts, err := play(h, 0, step{5 * time.Second, missing}, step{ms, missing})
			if !errors.Is(err, ErrNotFound) || len(starts) != 2 {
				t.Fatalf("slow call %d made %d attempts, and ended with %v", i, len(starts), err)
			}
		}
	})
}

func TestOnlyAnUrgentGetOfMiddleSizeOnAClearLinkHasTwoEagerHedges(t *testing.T) {
	for _, c := range []struct {
		op       Op
		bytes    int64
		wasFull  bool
		attempts int32
	}{
		{op: OpGet, bytes: minTripletBytes, attempts: 3},
		{op: OpGet, bytes: minTripletBytes, wasFull: true, attempts: 2},
		{op: OpGet, bytes: minTripletBytes - 1, attempts: 2},
		{op: OpGet, bytes: maxTripletBytes + 1, attempts: 2},
		{op: OpPut, bytes: minTripletBytes, attempts: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(eagerLinger)
			h := testHedger()
			if c.wasFull {
				h.uplink.fullUntil = time.Now()
			}
			var attempts atomic.Int32
			_, err := race(Urgent(t.Context()), h, c.op, c.bytes, func(ctx context.Context, _ attempt) (any, error) {
				attempts.Add(1)
				return nil, sleep(ctx, 50*ms)
			})
			if err != nil || attempts.Load() != c.attempts {
				t.Errorf("%+v: %d attempts, and %v", c, attempts.Load(), err)
			}
		})
	}
}
