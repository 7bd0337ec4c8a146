package objstore

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/lab/s3"
)

// An outcome is what one simulated broker saw.
type outcome struct {
	put, commit []time.Duration // sorted; a commit also waits for all earlier PUTs
	attempts    float64         // for each segment
}

func quantile(sorted []time.Duration, q float64) time.Duration {
	return sorted[int(q*float64(len(sorted)))].Round(ms)
}

// simulate writes a 1 MiB segment every 100 ms, in virtual time, to a store that
// follows a profile of the stand-in.
func simulate(t *testing.T, p policy, profileName string, segments int) (o outcome) {
	const size, interval = 1 << 20, 100 * ms
	profile, err := s3.ProfileNamed(profileName)
	if err != nil {
		t.Fatal(err)
	}
	o.put = make([]time.Duration, segments)
	synctest.Test(t, func(t *testing.T) {
		h := newHedger(p, newMetrics(nil))
		var mu sync.Mutex
		var wg sync.WaitGroup
		for i := range segments {
			wg.Go(func() {
				begin := time.Now()
				_, err := race(t.Context(), h, OpPut, size, func(ctx context.Context, n int) (bool, error) {
					mu.Lock()
					o.attempts += 1 / float64(segments)
					mu.Unlock()
					// Every policy meets the same fates.
					fate := profile.Draw(rand.New(rand.NewChaCha8([32]byte{byte(n), byte(i), byte(i >> 8), byte(i >> 16)})))
					if err := sleep(ctx, fate.Latency(size)); err != nil || fate.Fault != s3.NoFault {
						return false, errBroken
					}
					return true, nil
				})
				if o.put[i] = time.Since(begin); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(interval)
		}
		wg.Wait()
	})
	var wait time.Duration
	for _, took := range o.put {
		wait = max(wait-interval, took)
		o.commit = append(o.commit, wait)
	}
	slices.Sort(o.put)
	slices.Sort(o.commit)
	return o
}

var comparePolicies = flag.Bool("compare-policies", false, "with -v, print the table in journal/hedging.md")

func TestDefaultPolicyCutsTheTailCheaply(t *testing.T) {
	policies, segments := []policy{defaultPolicy}, 10_000
	if *comparePolicies {
		never := math.Inf(1)
		segments = 100_000
		policies = append(policies,
			policy{0.92, never, 0}, policy{0.92, 1.8, 1}, policy{0.92, 1.8, 2}, policy{0.92, never, 3},
			policy{0.80, 1.8, 3}, policy{0.95, 1.8, 3}, policy{0.97, 2.5, 3})
	}
	for _, profile := range []string{"standard", "storm"} {
		for _, p := range policies {
			o := simulate(t, p, profile, segments)
			p99, p999 := quantile(o.commit, 0.99), quantile(o.commit, 0.999)
			t.Logf("%s %+v: in order p50 %v, p99 %v, p99.9 %v; %.3f PUTs a segment", profile, p, quantile(o.commit, 0.5), p99, p999, o.attempts)
			if p == defaultPolicy && profile == "standard" && (p99 > 340*ms || p999 > 520*ms || o.attempts > 1.12) {
				t.Error("want at most 340 ms, 520 ms and 1.12")
			}
			if p == defaultPolicy && profile == "storm" && (p99 > time.Second || o.attempts > 1.3) {
				t.Error("want a p99 of at most 1 s, and 1.3 PUTs")
			}
		}
	}
}
