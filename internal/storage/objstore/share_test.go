package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A tally counts attempts by their reason.
type tally struct {
	mu   sync.Mutex
	sent map[reason]float64
}

func (c *tally) counting(send func(context.Context, attempt) (any, error)) func(context.Context, attempt) (any, error) {
	return func(ctx context.Context, a attempt) (any, error) {
		c.mu.Lock()
		c.sent[a.why]++
		c.mu.Unlock()
		return send(ctx, a)
	}
}

// Each node keeps a few calls in flight, and together they want more than the store can do.
func TestHedgesAndRetriesOf240NodesStayAFewPercentUnderOverload(t *testing.T) {
	const nodes, callers = 240, 3
	for name, newStore := range map[string]func() func(context.Context, attempt) (any, error){
		"it queues": func() func(context.Context, attempt) (any, error) {
			queue := &busyStore{service: 2 * ms}
			return func(ctx context.Context, a attempt) (any, error) {
				if err := sleep(ctx, rand.N(200*ms)); err != nil {
					return nil, err
				}
				return queue.serve(ctx, a)
			}
		},
		"it is slow, and fails one in fifty": func() func(context.Context, attempt) (any, error) {
			return func(ctx context.Context, _ attempt) (any, error) {
				if rand.N(50) == 0 {
					return nil, errBroken
				}
				return nil, sleep(ctx, time.Second+rand.N(800*ms))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(Foreground(t.Context()))
				var wg sync.WaitGroup
				defer wg.Wait()
				defer cancel()
				counts := &tally{sent: map[reason]float64{}}
				send := counts.counting(newStore())
				for range nodes {
					h := newHedger(defaultPolicy, newMetrics(nil))
					for range callers {
						wg.Go(func() {
							for ctx.Err() == nil {
								_, _ = race(ctx, h, OpPut, 0, send)
							}
						})
					}
				}
				time.Sleep(time.Minute) // in which each node spends what it had saved
				counts.mu.Lock()
				clear(counts.sent)
				counts.mu.Unlock()
				time.Sleep(time.Minute)

				counts.mu.Lock()
				defer counts.mu.Unlock()
				share := (counts.sent[whyHedge] + counts.sent[whyRetry]) / counts.sent[whyFirst]
				t.Logf("%.1f%%: %v", 100*share, counts.sent)
				if share > 0.06 {
					t.Error("want at most 6%")
				}
			})
		})
	}
}

func TestAStoreThatFailsEverythingGetsFewRetriesAndAllCallsEndSoonAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, outage = 1000, 20 * time.Second
		h := newHedger(defaultPolicy, newMetrics(nil))
		repaired := time.Now().Add(outage)
		var failed atomic.Int64
		var wg sync.WaitGroup
		for range calls {
			wg.Go(func() {
				_, err := race(t.Context(), h, OpPut, 0, func(ctx context.Context, _ attempt) (any, error) {
					if time.Now().Before(repaired) {
						failed.Add(1)
						return nil, errBroken
					}
					return nil, sleep(ctx, 100*ms)
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		wg.Wait()
		retries, most := failed.Load()-calls, int64(maxSaved+1+outage/freeRetryEvery)
		t.Logf("%d retries failed, and the last call ended %v after the outage", retries, time.Since(repaired))
		if retries > most || time.Since(repaired) > 4*time.Second {
			t.Errorf("want at most %d, and 4s", most)
		}
	})
}

// As in the stand-in store, every endpoint passes a request on to the node that holds its object, and a listing needs them all.
func TestAStoreNodeThatHangsGetsNoOtherEndpointAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const endpoints, hung, calls = 20, 7, 12_000
		s := &S3{hedger: newHedger(defaultPolicy, newMetrics(nil))}
		for range endpoints {
			s.endpoints = append(s.endpoints, &endpoint{client: new(s3.Client)})
		}
		var requests atomic.Int64
		var wg sync.WaitGroup
		defer wg.Wait()
		for i := range calls {
			op, name := OpPut, fmt.Sprint("segment-", i)
			if i%100 == 0 {
				op, name = OpList, "cluster/"
			}
			wg.Go(func() {
				_, _ = request(Foreground(t.Context()), s, op, name, 0, func(ctx context.Context, c *s3.Client) (any, error) {
					requests.Add(1)
					if strings.HasSuffix(name, "/") || home(name, endpoints) == hung || c == s.endpoints[hung].client {
						return nil, sleep(ctx, forever)
					}
					return nil, sleep(ctx, 70*ms+rand.N(60*ms))
				})
			})
			time.Sleep(10 * ms)
			for n, e := range s.endpoints {
				if n != hung && e.avoided() {
					t.Fatalf("endpoint %d is avoided after %d calls", n, i)
				}
			}
		}
		// Six calls in a hundred hang. Each has a few hedges, and a fresh attempt every eight seconds.
		each := float64(requests.Load()) / calls
		t.Logf("%.2f requests a call", each)
		if each > 1.35 {
			t.Error("want at most 1.35")
		}
	})
}

func TestAnAvoidedEndpointIsUsedWhenTheOtherStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &S3{hedger: newHedger(defaultPolicy, newMetrics(nil))}
		s.endpoints = []*endpoint{{client: new(s3.Client)}, {client: new(s3.Client)}}
		for _, hung := range s.endpoints {
			for i := range 100 {
				began := time.Now()
				_, err := request(t.Context(), s, OpGet, fmt.Sprint(i), 0, func(ctx context.Context, c *s3.Client) (any, error) {
					if c == hung.client {
						return nil, sleep(ctx, forever)
					}
					return nil, sleep(ctx, 100*ms)
				})
				if err != nil || time.Since(began) > time.Second {
					t.Fatalf("call %d took %v, and ended with %v", i, time.Since(began), err)
				}
			}
			if !hung.avoided() {
				t.Error("the endpoint that hangs is not avoided")
			}
		}
	})
}

func TestAProbeIsSentOnce(t *testing.T) {
	for _, s := range []step{{after: 5 * time.Second}, {ms, errBroken}} {
		synctest.Test(t, func(t *testing.T) {
			if _, starts, err := playIn(asProbe(t.Context()), testHedger(), probeBytes, s); len(starts) != 1 || !errors.Is(err, s.err) {
				t.Errorf("%d attempts ended with %v", len(starts), err)
			}
		})
	}
}

// A replay's large reads are slow on such a link because of their size. Small calls must not pay for hedging them.
func TestHedgesAddFewBytesOnANarrowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const small, large, perMiBOnLink = 50 << 10, 4 << 20, 300 * ms
		h := newHedger(defaultPolicy, newMetrics(nil))
		var first, hedged atomic.Int64
		get := func(ctx context.Context, size int64) {
			_, _ = race(ctx, h, OpGet, size, func(ctx context.Context, a attempt) (any, error) {
				if a.why == whyFirst {
					first.Add(size)
				} else {
					hedged.Add(size)
				}
				return nil, sleep(ctx, 100*ms+perMiB(perMiBOnLink, size))
			})
		}
		var wg sync.WaitGroup
		for i := range 800 {
			wg.Go(func() { get(Foreground(t.Context()), small) })
			if i%80 == 0 {
				wg.Go(func() { get(t.Context(), large) })
			}
			time.Sleep(100 * ms)
		}
		wg.Wait()
		share := float64(hedged.Load()) / float64(first.Load())
		t.Logf("hedges were %.0f%% of the bytes", 100*share)
		if share > 0.15 {
			t.Error("want at most 15%")
		}
	})
}
