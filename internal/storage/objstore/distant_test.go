package objstore

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// This store has no queue, so holding calls back gains nothing. A compactor that is held to a few calls at once never catches up.
func TestAStoreThatIsOnlyLateIsStillUsedInParallel(t *testing.T) {
	for _, spread := range []time.Duration{0, 1500 * ms} {
		synctest.Test(t, func(t *testing.T) {
			const callers, delay, duration = 64, slowCall + 500*ms, 5 * time.Minute
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			h := newHedger(defaultPolicy, newMetrics(nil))
			late := func(ctx context.Context, _ attempt) (any, error) { return nil, sleep(ctx, delay+rand.N(spread+1)) }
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

			if possible := int64(callers * duration / (delay + spread/2)); done.Load() < possible/2 {
				t.Errorf("%d calls were made, of the %d that the store would have served", done.Load(), possible)
			}
		})
	}
}

// longestStandstill runs tables for five minutes after the store has become late, by what delay says for the
// time since. A table moves after some calls in a row: a block is read, and then a file, a manifest and its metadata are written.
func longestStandstill(t *testing.T, delay func(since time.Duration) time.Duration) time.Duration {
	const tables = 256
	lateFrom := time.Now().Add(10 * time.Second)
	end := lateFrom.Add(5 * time.Minute)
	store := func(ctx context.Context, _ attempt) (any, error) {
		if time.Now().Before(lateFrom) {
			return nil, sleep(ctx, 100*ms)
		}
		return nil, sleep(ctx, delay(time.Since(lateFrom)))
	}
	h := newHedger(defaultPolicy, newMetrics(nil))
	standstills := make([]time.Duration, tables)
	var wg sync.WaitGroup
	for table := range tables {
		wg.Go(func() {
			for moved := time.Now(); moved.Before(end); moved = time.Now() {
				for _, op := range []Op{OpGet, OpPut, OpPut, OpPut} {
					if _, err := race(t.Context(), h, op, 0, store); err != nil {
						t.Errorf("a call failed: %v", err)
						return
					}
				}
				standstills[table] = max(standstills[table], time.Since(moved))
			}
		})
	}
	wg.Wait()
	return slices.Max(standstills)
}

// The store serves a table's calls in 13 s, unless the node takes the delay for a queue, and holds them back.
func TestTablesKeepMovingWhenEveryRequestBecomesSecondsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxStandstill = 30 * time.Second
		if longest := longestStandstill(t, func(time.Duration) time.Duration { return 3300 * ms }); longest > maxStandstill {
			t.Errorf("a table stood for %v", longest)
		}
	})
}

// The store serves a table's calls in 20 s at last.
func TestTablesKeepMovingWhenALateStoreBecomesLaterStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxStandstill = 45 * time.Second
		longest := longestStandstill(t, func(since time.Duration) time.Duration {
			if since < time.Minute {
				return 3300 * ms
			}
			return 5 * time.Second
		})
		if longest > maxStandstill {
			t.Errorf("a table stood for %v", longest)
		}
	})
}

// The store serves a table's calls in 32 s at worst.
func TestTablesKeepMovingWhenTheStoreIsUnevenlyLate(t *testing.T) {
	const slowest, maxStandstill = 7800 * ms, 45 * time.Second
	for _, quickest := range []time.Duration{800 * ms, 2 * time.Second, 2500 * ms, 2900 * ms, 3300 * ms, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			longest := longestStandstill(t, func(time.Duration) time.Duration { return quickest + rand.N(slowest-quickest) })
			if longest > maxStandstill {
				t.Errorf("with answers from %v, a table stood for %v", quickest, longest)
			}
		})
	}
}

// The first cut halves these queues. The longer has grown twice as long by then as at the first slow
// answer, so it is as slow after the cut as it was at that answer.
func TestTheFirstCutTakesNoQueueForADelay(t *testing.T) {
	const service = 12 * ms
	for _, callers := range []int{300, 650} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			store := &busyStore{service: service}
			h := newHedger(policy{}, newMetrics(nil))
			var wg sync.WaitGroup
			for range callers {
				wg.Go(func() {
					for ctx.Err() == nil {
						_, _ = race(ctx, h, OpGet, 0, store.serve)
					}
				})
			}
			wg.Wait()
			if !h.queue.cut.judged || h.queue.window.delay > 0 {
				t.Errorf("with %d callers, the delay is %v after %+v", callers, h.queue.window.delay, h.queue.cut)
			}
		})
	}
}

// Brokers, each behind the window for its segments, would fill this store alone. Their
// queue must not pass for a delay, or compactors would take the store from them.
func TestTablesStillGiveWayInAQueueThatTheStreamFills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const brokers, compactors, callers, service, duration = 40, 4, 128, 12 * ms, 5 * time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		store := &busyStore{service: service}
		var segments atomic.Int64
		var wg sync.WaitGroup
		for range brokers {
			window := newSegmentWindow()
			wg.Go(func() {
				for sleep(ctx, 200*ms) == nil {
					if !window.begin() {
						continue
					}
					wg.Go(func() {
						began := time.Now()
						_, err := store.serve(ctx, attempt{})
						window.end(began, err == nil)
						if err == nil {
							segments.Add(1)
						}
					})
				}
			})
		}
		for range compactors {
			h := newHedger(defaultPolicy, newMetrics(nil))
			for range callers {
				wg.Go(func() {
					for ctx.Err() == nil {
						_, _ = race(ctx, h, OpGet, 0, store.serve)
					}
				})
			}
		}
		wg.Wait()
		if share := float64(segments.Load()) / float64(duration/service); share < 0.75 {
			t.Errorf("segments got %.0f%% of the store", 100*share)
		}
	})
}

type segmentWindow struct {
	mu     sync.Mutex
	window *Window
}

// newSegmentWindow has the limits that package ingest gives it.
func newSegmentWindow() *segmentWindow {
	return &segmentWindow{window: NewWindow(2, 32, 4*time.Second)}
}

func (s *segmentWindow) begin() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.window.Room() <= 0 {
		return false
	}
	s.window.Begin()
	return true
}

func (s *segmentWindow) end(began time.Time, answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.window.End(began, answered)
}
