package objstore

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// losesLargePackets is a store in which only small PUTs get through.
type losesLargePackets struct{ Store }

func (s losesLargePackets) Put(ctx context.Context, name string, data []byte) error {
	if len(data) >= probeBytes {
		return sleep(ctx, forever)
	}
	return s.Store.Put(ctx, name, data)
}

func TestSmallWritesThatSucceedDoNotHideLargeOnesThatHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := Watch(losesLargePackets{NewMemory()})
		ctx, cancel := context.WithTimeout(t.Context(), 2*checkEvery+SilenceTimeout)
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		writers.Go(func() { _ = w.Put(ctx, "large", make([]byte, 1<<20)) })
		writers.Go(func() {
			for sleep(ctx, 300*time.Millisecond) == nil {
				_ = w.Put(ctx, "small", []byte("x"))
			}
		})
		if w.AwaitSilence(ctx, SilenceTimeout) != nil {
			t.Error("it did not notice")
		}
	})
}

func TestAStoreThatAnswersLateGetsOneProbeOfEachKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = 2 * time.Second
		store := NewFaulty(NewMemory(), 1)
		var calls atomic.Int64
		store.SetHook(func(ctx context.Context, _ Call, do func() error) error {
			calls.Add(1)
			if err := sleep(ctx, wait); err != nil {
				return err
			}
			return do()
		})
		w := Watch(store)
		if err := w.Put(t.Context(), "segment", nil); err != nil {
			t.Fatal(err)
		}

		calls.Store(0)
		const rounds = 10
		for range rounds {
			if !w.Answers(t.Context(), SilenceTimeout) {
				t.Fatal("it is said not to answer")
			}
		}
		if got := calls.Load(); got != 2*rounds {
			t.Errorf("%d probes in %d rounds, want a read and a write in each", got, rounds)
		}
	})
}

func TestALostProbeIsFollowedByAnotherThoughTheStoreHasAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := NewFaulty(NewMemory(), 1)
		var lose atomic.Bool
		store.SetHook(func(ctx context.Context, c Call, do func() error) error {
			wait := time.Second
			if c.Op == OpGet && lose.Swap(false) {
				wait = forever
			}
			if err := sleep(ctx, wait); err != nil {
				return err
			}
			return do()
		})
		w := Watch(store)
		if err := w.Put(t.Context(), "segment", nil); err != nil {
			t.Fatal(err)
		}

		lose.Store(true)
		if !w.Answers(t.Context(), SilenceTimeout) {
			t.Error("it is said not to answer")
		}
	})
}

func TestAStoreThatAnswersLateIsNotSilentUntilItStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const late = 3 * time.Second
		store := NewFaulty(NewMemory(), 1)
		var probes atomic.Int64
		var stopped atomic.Bool
		store.SetHook(func(ctx context.Context, c Call, do func() error) error {
			if strings.HasPrefix(c.Name, ProbeFolder) {
				probes.Add(1)
			}
			wait := late
			if stopped.Load() {
				wait = forever
			}
			if err := sleep(ctx, wait); err != nil {
				return err
			}
			return do()
		})
		w := Watch(store)
		if err := w.Put(t.Context(), "segment", nil); err != nil {
			t.Fatal(err)
		}
		var writer sync.WaitGroup
		defer writer.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		writer.Go(func() {
			for w.Put(ctx, "segment", nil) == nil {
			}
		})
		silentWithin := func(d time.Duration) bool {
			ctx, cancel := context.WithTimeout(ctx, d)
			defer cancel()
			return w.AwaitSilence(ctx, time.Second) == nil
		}

		if silent := silentWithin(time.Minute); silent || probes.Load() > 0 {
			t.Errorf("while it answers, silent is %v, after %d probes", silent, probes.Load())
		}
		stopped.Store(true)
		// The call that is under way is still answered.
		if !silentWithin(late + SilenceTimeout + 2*checkEvery) {
			t.Error("it did not notice that the answers have stopped")
		}
	})
}

func TestAStoreThatHasJustTurnedLateIsNotTakenForSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		store := NewFaulty(NewMemory(), 1)
		store.SetHook(func(ctx context.Context, call Call, do func() error) error {
			if call.Op == OpPut {
				if err := sleep(ctx, time.Duration(delay.Load())); err != nil {
					return err
				}
			}
			return do()
		})
		w := Watch(store)
		delay.Store(int64(2500 * time.Millisecond))
		if err := w.Put(t.Context(), "lucky", nil); err != nil {
			t.Fatal(err)
		}
		delay.Store(int64(7 * time.Second))
		if !w.Answers(t.Context(), SilenceTimeout) {
			t.Error("after an answer in 2.5 s, it gave up on one that takes 7 s")
		}
	})
}
