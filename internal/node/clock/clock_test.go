package clock

import (
	"cmp"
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

	machine string // if empty, it has one to itself
	store   bool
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
		name := fmt.Sprint(i)
		cfg.Witnesses = append(cfg.Witnesses, Witness{Name: name, Machine: cmp.Or(dials[i].machine, name), Store: dials[i].store, Ask: dials[i].ask})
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

// The member's address does not show that it shares the node's clock, as between containers.
func TestWrongMachineThatIsCutOffDoesNotAgreeWithItself(t *testing.T) {
	for _, shift := range []time.Duration{8 * day, -8 * day} {
		for _, cutAtStart := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				dials := make([]dial, 5) // the node, three members and the store
				dials[4].store = true
				dials[0].set(shift)
				dials[1].set(shift)
				cut := func(off bool) {
					for i := 2; i < len(dials); i++ {
						dials[i].silent.Store(off)
					}
				}
				cut(cutAtStart)
				c := start(t, dials)
				watch(t, c, 2*pollEvery)
				cut(true)
				watch(t, c, 2*fixLife)
				cut(false)
				if watch(t, c, 2*pollEvery); c.Past().IsZero() {
					t.Error("no agreement after the cut")
				}
			})
		}
	}
}

func TestWrongMachineWithMostOfTheClocksDoesNotOutvoteAnother(t *testing.T) {
	for _, shift := range []time.Duration{8 * day, -8 * day} {
		synctest.Test(t, func(t *testing.T) {
			dials := make([]dial, 3) // the node, the only member beside it, and the store
			dials[1].machine = self
			dials[2].store = true
			dials[0].set(shift)
			dials[1].set(shift)
			c := start(t, dials)
			watch(t, c, fixLife)
			dials[2].silent.Store(true)
			watch(t, c, fixLife)
		})
	}
}

func TestCatalogThatTellsNoTimeLeavesItToTheNodeAndTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dials := make([]dial, 5)
		dials[4].store = true
		for i := 1; i <= 3; i++ {
			dials[i].silent.Store(true)
		}
		c := start(t, dials)
		if watch(t, c, pollEvery); c.Past().IsZero() {
			t.Error("no agreement")
		}
	})
}

func TestWitnessesOnThisMachineAreKnownByTheirAddresses(t *testing.T) {
	for address, want := range map[string]string{
		"http://127.0.0.1:2379/version": self, "https://[::1]:9000": self, "http://192.0.2.7:2379/version": "192.0.2.7",
	} {
		if got := HTTP(address, nil).Machine; got != want {
			t.Errorf("%s is on %q, want %q", address, got, want)
		}
	}
}
