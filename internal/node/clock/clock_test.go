package clock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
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
func start(t *testing.T, dials []dial) *Clock { return startLogging(t, dials, slog.DiscardHandler) }

func startLogging(t *testing.T, dials []dial, log slog.Handler) *Clock {
	cfg := Config{Own: dials[0].now, Logger: slog.New(log)}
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

// Each of these clusters is sound, and would never get the time if servers without a clock counted as cut off.
func TestServersThatAnswerWithoutATimeAreNotWaitedFor(t *testing.T) {
	withDate := func(http.ResponseWriter, *http.Request) {}
	noDate := func(w http.ResponseWriter, _ *http.Request) { w.Header()["Date"] = nil }
	onlyGRPC := func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = conn.Write([]byte{0, 0, 0, 4, 0, 0, 0, 0, 0}) // HTTP/2's first frame
			conn.Close()
		}
	}
	hangsUp := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	type server struct {
		machine string
		serve   http.HandlerFunc
	}
	for name, c := range map[string]struct {
		servers []server // the store, and the members
		agrees  bool
	}{
		"a store with no Date":        {[]server{{"store", noDate}, {self, withDate}}, true},
		"members that serve no HTTP":  {[]server{{self, withDate}, {"a", onlyGRPC}, {"b", onlyGRPC}, {"c", onlyGRPC}}, true},
		"no Date, and a member down":  {[]server{{"store", noDate}, {self, withDate}, {"b", withDate}, {"c", hangsUp}}, true},
		"no Date, and cut off":        {[]server{{"store", noDate}, {self, withDate}, {"b", hangsUp}, {"c", hangsUp}}, false},
		"cut off from the only other": {[]server{{"store", hangsUp}, {self, withDate}}, false},
		"no other clock at all":       {[]server{{"store", noDate}, {"a", onlyGRPC}}, false},
	} {
		cfg := Config{Own: time.Now}
		for i, s := range c.servers {
			listening := httptest.NewServer(s.serve)
			t.Cleanup(listening.Close)
			w := HTTP(listening.URL, nil)
			w.Machine, w.Store = s.machine, i == 0
			cfg.Witnesses = append(cfg.Witnesses, w)
		}
		agrees := func() bool {
			_, ok := decide(New(cfg).canvass(t.Context(), fix{at: time.Now(), own: time.Now()}))
			return ok
		}
		// On a busy machine an answer can come too late to count, and a node then asks again.
		got := agrees()
		for try := 0; c.agrees && !got && try < 10; try++ {
			got = agrees()
		}
		if got != c.agrees {
			t.Errorf("%s: agreement is %v", name, got)
		}
	}
}

func TestAProxyPassesOnTheStoresTimeButNotItsOwn(t *testing.T) {
	for status, tells := range map[int]bool{http.StatusForbidden: true, http.StatusBadGateway: false} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(proxy.Close)
		transport := &http.Transport{DisableKeepAlives: true, Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()})}
		if _, err := through(transport, "http://127.0.0.1:1").Ask(t.Context()); (err == nil) != tells || errors.Is(err, errNoClock) {
			t.Errorf("with status %d: %v", status, err)
		}
	}
}

func TestWitnessesThatAreAwayAreNotSaidToDisagree(t *testing.T) {
	for name, c := range map[string]struct {
		away, storeShift time.Duration
		want             string
	}{
		"the catalog restarts":       {away: fixLife / 2},
		"it stays away":              {away: fixLife + 2*pollEvery, want: "too few clocks answer"},
		"the store is wrong as well": {away: fixLife / 2, storeShift: day, want: "do not agree"},
	} {
		synctest.Test(t, func(t *testing.T) {
			dials := make([]dial, 5) // the node, three members and the store, on one machine
			for i := range dials {
				dials[i].machine = self
			}
			var log strings.Builder
			startLogging(t, dials, slog.NewTextHandler(&log, nil))
			time.Sleep(time.Second)
			for i := 1; i <= 3; i++ {
				dials[i].silent.Store(true)
			}
			dials[4].set(c.storeShift)
			time.Sleep(c.away)
			synctest.Wait()
			if got := log.String(); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
				t.Errorf("%s: the log has %q, want %q", name, got, c.want)
			}
		})
	}
}
