package s3_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
)

func TestDrawsFollowTheStatedDistribution(t *testing.T) {
	const draws = 400_000
	for name, severity := range map[string]float64{"standard": 1, "storm": 5} {
		profile, _ := s3.ProfileNamed(name)
		random := rand.New(rand.NewPCG(1, 2))
		limits := []time.Duration{50, 74, 100, 135, 182, 400, 700, 1000, 1500, 3000, 5000}
		below, faults := make([]int, len(limits)), make(map[s3.Fault]int)
		for range draws {
			fate := profile.Draw(random)
			faults[fate.Fault]++
			for i, limit := range limits {
				if fate.Latency(3<<20)-30*time.Millisecond <= limit*time.Millisecond {
					below[i]++
				}
			}
		}
		check := func(what any, count int, share float64) {
			if sigma := math.Sqrt(draws * share * (1 - share)); math.Abs(float64(count)-draws*share) > 4*sigma+1 {
				t.Errorf("%s, %v: %d draws, want about %.0f", name, what, count, draws*share)
			}
		}
		for i, limit := range limits {
			check(limit*time.Millisecond, below[i], s3test.StatedShare(severity, limit*time.Millisecond))
		}
		for _, fault := range []s3.Fault{s3.Internal, s3.SlowDown, s3.ResetBefore, s3.ResetAfter} {
			check(fault, faults[fault], severity*0.01/4)
		}
	}
	none, _ := s3.ProfileNamed("none")
	if fate := none.Draw(rand.New(rand.NewPCG(1, 2))); fate.Latency(1<<30) != 0 || fate.Fault != s3.NoFault {
		t.Errorf("none drew %+v", fate)
	}
}

// fated returns a store on the storm profile whose second request meets a fate
// that suits. Its first, which it has had already, put "a".
func fated(t *testing.T, suits func(s3.Fate) bool) (*s3test.Store, s3.Fate) {
	none, _ := s3.ProfileNamed("none")
	storm, _ := s3.ProfileNamed("storm")
	for seed := uint64(0); ; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		none.Draw(random)
		if fate := storm.Draw(random); suits(fate) {
			store := s3test.Start(t, 1, func(c *s3.Config) { c.Seed = seed })
			want(t, signed(store.URLs[0], "PUT", "a", strings.Repeat("x", 1<<20)), 200, "")
			_ = store.Nodes[0].SetProfile("storm")
			return store, fate
		}
	}
}

func TestEachFaultLooksAndActsAsStated(t *testing.T) {
	for fault, c := range map[s3.Fault]struct{ put, thenGet int }{
		s3.NoFault: {200, 200}, s3.Internal: {500, 404}, s3.SlowDown: {503, 404}, s3.ResetBefore: {0, 404}, s3.ResetAfter: {0, 200},
	} {
		store, fate := fated(t, func(f s3.Fate) bool { return f.Fault == fault && f.Latency(0) < 200*time.Millisecond })
		begin := time.Now()
		put := send(signed(store.URLs[0], "PUT", "b", strings.Repeat("x", 8<<20)))
		if took := time.Since(begin); took < fate.Latency(8<<20) {
			t.Errorf("%q: answered in %v, before its %v", fault, took, fate.Latency(8<<20))
		}
		_ = store.Nodes[0].SetProfile("none")
		if get := send(signed(store.URLs[0], "GET", "b", "")); put.status != c.put || get.status != c.thenGet {
			t.Errorf("%q: PUT gave %d and then GET %d, want %v", fault, put.status, get.status, c)
		}
	}

	store, _ := fated(t, func(f s3.Fate) bool { return f.Fault == s3.ResetAfter && f.Latency(0) < 200*time.Millisecond })
	if got := send(signed(store.URLs[0], "GET", "a", "")); got.status != 200 || got.err == nil || len(got.body) > 1<<19 {
		t.Errorf("a GET that is reset gave %d, %d bytes and %v", got.status, len(got.body), got.err)
	}
}

func TestSlowPutLandsAfterItsClientGaveUp(t *testing.T) {
	store, _ := fated(t, func(f s3.Fate) bool { return f.Fault == s3.NoFault && f.Latency(0) > 4*time.Second })
	ctx, giveUp := context.WithCancel(t.Context())
	ended := make(chan reply)
	go func() { ended <- send(signed(store.URLs[0], "PUT", "late", "x").WithContext(ctx)) }()
	eventually(t, "the body arrives", func() bool { return metric(t, store, "tarn_s3_bytes_total", "op", "put") > 1<<20 })
	giveUp()
	if got := <-ended; got.err == nil {
		t.Fatal("the PUT was answered before the client gave up")
	}
	_ = store.Nodes[0].SetProfile("none")
	want(t, signed(store.URLs[0], "GET", "late", ""), 404, "NoSuchKey")
	eventually(t, "the PUT lands", func() bool { return send(signed(store.URLs[0], "GET", "late", "")).status == 200 })
}

func TestNodeCanBeMadeToFailAndToHang(t *testing.T) {
	store := s3test.Start(t, 1)
	mux := http.NewServeMux()
	for pattern, handler := range store.Nodes[0].ControlRoutes() {
		mux.Handle(pattern, handler)
	}
	port := httptest.NewServer(mux)
	defer port.Close()
	control, url := s3.Control{Admin: port.URL}, store.URLs[0]
	setMode := func(mode s3.Mode) {
		if err := control.SetMode(t.Context(), mode); err != nil {
			t.Fatal(err)
		}
	}
	if control.SetProfile(t.Context(), "gentle") == nil || control.SetMode(t.Context(), "nap") == nil {
		t.Error("an unknown profile or mode was accepted")
	}
	setMode(s3.ModeFail)
	want(t, signed(url, "PUT", "a", "x"), 503, "ServiceUnavailable")

	setMode(s3.ModeHang)
	var hung sync.WaitGroup
	for i := range 5 {
		hung.Go(func() {
			if got := send(signed(url, "PUT", fmt.Sprint(i), "x")); got.status != 200 {
				t.Errorf("after the hang: %+v", got)
			}
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if got := send(signed(url, "GET", "a", "").WithContext(ctx)); got.err == nil || metric(t, store, "tarn_s3_stored_objects") > 0 {
		t.Errorf("a node that hangs acted, or answered %d", got.status)
	}
	setMode(s3.ModeServe)
	hung.Wait()
}

func TestSpellsAreAsManySlowRequestsButTogether(t *testing.T) {
	const seconds, perSecond = 5000, 20
	spells, _ := s3.ProfileNamed("spells")
	random := rand.New(rand.NewPCG(1, 2))
	slowSeconds := make(map[int64]int)
	for _, client := range []string{"10.0.0.1", "10.0.0.2"} {
		count := 0
		for second := range int64(seconds) {
			slow := 0
			for range perSecond {
				if spells.For(1, client, time.Unix(second, 0)).Draw(random).Latency(0) >= 400*time.Millisecond {
					slow++
				}
			}
			if slow == perSecond {
				slowSeconds[second]++
				count++
			} else if slow > 1 { // the lognormal itself is that slow twice in a million
				t.Errorf("%s had %d slow requests of %d in second %d", client, slow, perSecond, second)
			}
		}
		if count != seconds*2/100 {
			t.Errorf("%s had %d slow seconds in %d, want 2%%", client, count, seconds)
		}
	}
	if len(slowSeconds) < 190 {
		t.Errorf("two clients had their 200 spells in %d seconds, want them apart", len(slowSeconds))
	}
}

func TestFastIsAsStated(t *testing.T) {
	const draws = 100_000
	fast, _ := s3.ProfileNamed("fast")
	random := rand.New(rand.NewPCG(1, 2))
	var belowMedian, slow, faults int
	for range draws {
		fate := fast.Draw(random)
		switch took := fate.Latency(1 << 20); {
		case took < 9*time.Millisecond:
			belowMedian++
		case took >= 32*time.Millisecond:
			slow++
		}
		if fate.Fault != s3.NoFault {
			faults++
		}
	}
	if math.Abs(float64(belowMedian)-49_500) > 700 || math.Abs(float64(slow)-1000) > 130 || math.Abs(float64(faults)-100) > 40 {
		t.Errorf("of %d draws, %d were below the median, %d slow and %d faults", draws, belowMedian, slow, faults)
	}
}

// lateReader holds its bytes back, and notes when it began to give them.
type lateReader struct {
	io.ReadCloser
	delay time.Duration
	began chan time.Time
}

func (l *lateReader) Read(p []byte) (int, error) {
	if l.delay > 0 {
		time.Sleep(l.delay)
		l.delay = 0
		l.began <- time.Now()
	}
	return l.ReadCloser.Read(p)
}

func TestOpeningAPutEarlyHidesNoneOfItsWait(t *testing.T) {
	store, fate := fated(t, func(f s3.Fate) bool { return f.Fault == s3.NoFault && f.Latency(0) < 200*time.Millisecond })
	request := signed(store.URLs[0], "PUT", "b", "x")
	body := &lateReader{ReadCloser: request.Body, delay: 2 * fate.Latency(1), began: make(chan time.Time, 1)}
	request.Body = body
	want(t, request, 200, "")
	if took := time.Since(<-body.began); took < fate.Latency(1) {
		t.Errorf("answered %v after the last byte, before its %v", took, fate.Latency(1))
	}
}

func TestDelayedEndpointHoldsUpOnlyItsOwnClients(t *testing.T) {
	store := s3test.Start(t, 2)
	if store.Nodes[0].SetDelay("soon") == nil || store.Nodes[0].SetDelay("30s") != nil {
		t.Fatal("a wrong delay was accepted, or a right one refused")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for i := 0; metric(t, store, "tarn_s3_forwarded_total") == 0; i++ {
		want(t, signed(store.URLs[1], "PUT", fmt.Sprint(i), "x").WithContext(ctx), 200, "")
	}

	_ = store.Nodes[0].SetDelay("100ms")
	began := time.Now()
	want(t, signed(store.URLs[0], "GET", "0", ""), 200, "")
	if took := time.Since(began); took < 100*time.Millisecond {
		t.Errorf("answered in %v", took)
	}
}

func TestNodeWithARateServesNoMore(t *testing.T) {
	store := s3test.Start(t, 1)
	if store.Nodes[0].SetRate("-1") == nil || store.Nodes[0].SetRate("100") != nil {
		t.Fatal("a wrong rate was accepted, or a right one refused")
	}
	began := time.Now()
	var requests sync.WaitGroup
	for range 20 {
		requests.Go(func() { send(signed(store.URLs[0], "GET", "a", "")) })
	}
	requests.Wait()
	if took := time.Since(began); took < 200*time.Millisecond {
		t.Errorf("20 requests took %v", took)
	}
}
