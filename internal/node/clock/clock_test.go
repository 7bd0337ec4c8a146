package clock

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const day = 24 * time.Hour

// A dial is a clock that a test can set or silence. The bubble's time is the truth.
type dial struct {
	shift  atomic.Int64
	silent atomic.Bool
}

func (d *dial) set(shift time.Duration) { d.shift.Store(int64(shift)) }
func (d *dial) now() time.Time          { return time.Now().Add(time.Duration(d.shift.Load())) }

func (d *dial) ask(ctx context.Context) (time.Time, error) {
	if d.silent.Load() {
		<-ctx.Done()
		return time.Time{}, ctx.Err()
	}
	time.Sleep(30 * time.Millisecond)
	return d.now().Truncate(time.Second), nil
}

// start runs a Clock whose own is dials[0].
func start(t *testing.T, dials []dial) *Clock {
	cfg := Config{Own: dials[0].now, Logger: slog.New(slog.DiscardHandler)}
	for i := 1; i < len(dials); i++ {
		cfg.Witnesses = append(cfg.Witnesses, Witness{fmt.Sprint(i), dials[i].ask})
	}
	c := New(cfg)
	var running sync.WaitGroup
	running.Go(func() { c.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return c
}

// watch fails if the Clock tells a wrong time within d. It may tell none.
func watch(t *testing.T, c *Clock, d time.Duration) {
	t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(7 * time.Millisecond) {
		if now := c.Now(); !now.IsZero() && time.Since(now).Abs() > Slack/2 {
			t.Fatalf("Now is wrong by %v", time.Until(now))
		}
		if past := c.Past(); past.After(time.Now().Add(-Slack / 2)) {
			t.Fatalf("Past is only %v ago", time.Since(past))
		}
	}
}

func TestAnyOneWrongClockIsOutvoted(t *testing.T) {
	for _, clocks := range []int{3, 4, 5} {
		for wrong := range clocks {
			for _, shift := range []time.Duration{day, -day, 6 * time.Second, -6 * time.Second, 3 * time.Second, -3 * time.Second} {
				synctest.Test(t, func(t *testing.T) {
					dials := make([]dial, clocks)
					dials[wrong].set(shift)
					c := start(t, dials)
					for _, next := range []time.Duration{0, -shift, 0} {
						if watch(t, c, 2*pollEvery); c.Past().IsZero() {
							t.Fatalf("no agreement with clock %d of %d wrong by %v", wrong, clocks, shift)
						}
						dials[wrong].set(next)
					}
				})
			}
		}
	}
}

func TestRightClockIsUsedAsItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t, make([]dial, 3))
		if time.Sleep(time.Second); !c.Now().Equal(time.Now()) {
			t.Errorf("Now is off by %v", time.Until(c.Now()))
		}
	})
}

func TestOneAgainstOneIsNoAgreement(t *testing.T) {
	for wrong := range 2 {
		synctest.Test(t, func(t *testing.T) {
			dials := make([]dial, 3)
			dials[wrong].set(day)
			dials[2].silent.Store(true)
			c := start(t, dials)
			if watch(t, c, time.Minute); c.Ready() == nil {
				t.Error("it tells a time")
			}
			dials[2].silent.Store(false)
			if watch(t, c, 2*maxRoundTrip); c.Ready() != nil {
				t.Error("the third clock did not settle it")
			}
		})
	}
}

func TestWithoutWitnessesItStampsOnButExpiresNothingAndBelievesNoJump(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dials := make([]dial, 3)
		c := start(t, dials)
		time.Sleep(time.Second)
		dials[1].silent.Store(true)
		dials[2].silent.Store(true)
		if watch(t, c, 2*fixLife); c.Now().IsZero() || !c.Past().IsZero() {
			t.Errorf("Now is %v and Past is %v", c.Now(), c.Past())
		}
		dials[0].set(day)
		if watch(t, c, fixLife); !c.Now().IsZero() {
			t.Error("it tells a time after a jump that nobody can confirm")
		}
	})
}

// To a machine that wakes, every time of day has jumped and the monotonic clock has not.
func TestMachineThatWasSuspendedDoesNotStampInThePast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dials := make([]dial, 3)
		c := start(t, dials)
		time.Sleep(time.Second)
		for i := range dials {
			dials[i].set(day)
		}
		if now := c.Now(); !now.IsZero() {
			t.Errorf("it tells %v at once", now)
		}
		if time.Sleep(time.Second); !c.Now().Equal(dials[0].now()) {
			t.Errorf("it tells %v at %v", c.Now(), dials[0].now())
		}
	})
}
