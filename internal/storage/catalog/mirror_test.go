package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestFreshSharesOnlyCallsThatBeganAfterTheCallerArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		fresh := NewFresh(func(context.Context) (int32, error) {
			defer time.Sleep(time.Second)
			return calls.Add(1), nil
		})
		var wg sync.WaitGroup
		got := make([]int32, 4)
		for i := range got {
			wg.Go(func() { got[i] = must(fresh.Get(t.Context())) })
			synctest.Wait()
		}
		wg.Wait()
		if want := []int32{1, 2, 2, 2}; !slices.Equal(got, want) {
			t.Errorf("callers shared calls %v, want %v", got, want)
		}
	})
}

func TestFreshCallLastsAsLongAsItsLastWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ends []time.Duration
		began := time.Now()
		fresh := NewFresh(func(ctx context.Context) (int, error) {
			<-ctx.Done()
			ends = append(ends, time.Since(began))
			return 0, ctx.Err()
		})
		var wg sync.WaitGroup
		for _, timeout := range []time.Duration{1, 2, 5} {
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if _, err := fresh.Get(ctx); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("got %v, want the caller's own deadline", err)
				}
			})
			synctest.Wait()
		}
		wg.Wait()
		synctest.Wait()
		if want := []time.Duration{1, 5}; !slices.Equal(ends, want) {
			t.Errorf("calls ended at %v, want %v", ends, want)
		}
	})
}

func TestMirrorShowsOnlyTrueStatesInOrderWhateverItsWatchDoes(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { churnMirror(t, seed) }) })
	}
}

func churnMirror(t *testing.T, seed uint64) {
	random, truth := rand.New(rand.NewPCG(seed, 1)), NewMemory()
	faults := Faults{Latency: 50 * time.Millisecond, FailBefore: 0.1, DropWatch: 0.4, BreakWatch: 0.1, WatchDelay: time.Second}
	var mu sync.Mutex
	states, seen := []string{"[]"}, -1
	cfg := MirrorConfig{Range: Prefix("m/"), Sentinel: []string{"", "m/version"}[seed%2], OnChange: func(items []Item) {
		mu.Lock()
		defer mu.Unlock()
		at := slices.Index(states, fmt.Sprint(pairs(items)))
		if at <= seen {
			t.Errorf("after state %d came %v, which is state %d", seen, pairs(items), at)
		}
		seen = at
	}}
	mirror := NewMirror(NewFaulty(truth, seed, faults), cfg)
	background(t, mirror.Run)
	wantCurrent := func(when string) {
		mu.Lock()
		defer mu.Unlock()
		if seen != len(states)-1 {
			t.Fatalf("%s: at state %d of %d", when, seen, len(states)-1)
		}
	}

	for n := range 60 {
		key := fmt.Sprint("m/", random.IntN(6))
		op := []Op{Put(key, fmt.Append(nil, n)), Delete(Key(key))}[random.IntN(2)]
		mu.Lock()
		must(truth.Commit(t.Context(), Txn{Then: []Op{op, Put("m/version", fmt.Append(nil, n))}}))
		states = append(states, fmt.Sprint(pairs(read(t, truth, cfg.Range))))
		mu.Unlock()
		if random.IntN(5) == 0 {
			truth.Compact()
		}
		if random.IntN(4) == 0 && mirror.Sync(t.Context()) == nil {
			wantCurrent("after Sync")
		}
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
	}
	time.Sleep(3 * mirrorPoll)
	wantCurrent("long after the last change")
}

func TestMirrorHearsOfAChangeWithoutPolling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, copies := NewMemory(), make(chan []Item, 2)
		background(t, NewMirror(cat, MirrorConfig{Range: Prefix("m/"), OnChange: func(items []Item) { copies <- items }}).Run)
		wantItems(t, <-copies)
		began := time.Now()
		put(t, cat, "m/a", "1")
		wantItems(t, <-copies, "m/a=1")
		if took := time.Since(began); took > mirrorRest {
			t.Errorf("took %v of simulated time", took)
		}
	})
}

func TestAHintFollowsTheWatchWithoutReadingAndRepairsWhatItLoses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat := NewMemory()
		link := NewFaulty(cat, 1, Faults{})
		var keys atomic.Value
		mirror := NewMirror(link, MirrorConfig{Range: Prefix("k/"), Hint: true, OnChange: func(items []Item) {
			joined := ""
			for _, item := range items {
				joined += item.Key[2:]
			}
			keys.Store(joined)
		}})
		ctx, stop := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		defer wg.Wait()
		defer stop()
		wg.Go(func() { mirror.Run(ctx) })
		synctest.Wait()
		change := func(want string, within time.Duration, ops ...Op) {
			must(cat.Commit(ctx, Txn{Then: ops}))
			if time.Sleep(within); keys.Load() != want {
				t.Fatalf("the copy has %q, want %q", keys.Load(), want)
			}
		}

		link.SetFaults(Faults{FailBefore: 1}) // no read works
		change("bc", 2*mirrorRest, Put("k/c", nil), Put("k/b", nil))
		change("ac", 2*mirrorRest, Put("k/a", nil), Delete(Key("k/b")), Put("k/c", nil))
		link.SetFaults(Faults{DropWatch: 1})
		change("c", 2*mirrorPoll, Delete(Key("k/a")))
	})
}

func TestPollsFallTogetherAndWithinTheirPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := time.Now().Add(untilPoll(mirrorPoll))
		for range 100 {
			time.Sleep(rand.N(mirrorPoll))
			period := mirrorPoll + rand.N(10*mirrorPoll)
			wait := untilPoll(period)
			if apart := time.Now().Add(wait).Sub(first) % mirrorPoll; apart != 0 || wait > period || wait <= period-mirrorPoll {
				t.Fatalf("a period of %v gives a wait of %v, which is %v out of step", period, wait, apart)
			}
		}
	})
}
