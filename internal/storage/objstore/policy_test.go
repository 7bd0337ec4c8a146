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

	"github.com/tarnhq/tarn/internal/dev/s3"
)

// An outcome is what one simulated broker saw.
type outcome struct {
	put, commit []time.Duration // sorted; a commit also waits for all earlier PUTs
	attempts    float64         // for each segment
}

func quantile(sorted []time.Duration, q float64) time.Duration {
	return sorted[int(q*float64(len(sorted)))].Round(ms)
}

// A writer is how a simulated broker uploads.
type writer struct {
	interval time.Duration
	mark     func(context.Context) context.Context
}

var (
	hedging = writer{100 * ms, Foreground}
	eagerly = writer{100 * ms, Urgent}
)

// simulate writes 1 MiB segments, in virtual time, to a store that follows a
// profile of the stand-in.
func simulate(t *testing.T, p policy, w writer, profileName string, segments int) (o outcome) {
	const size = 1 << 20
	profile, err := s3.ProfileNamed(profileName)
	if err != nil {
		t.Fatal(err)
	}
	o.put = make([]time.Duration, segments)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(eagerLinger)
		h := newHedger(p, newMetrics(nil))
		var mu sync.Mutex
		var wg sync.WaitGroup
		for i := range segments {
			wg.Go(func() {
				begin := time.Now()
				_, err := race(w.mark(t.Context()), h, OpPut, size, func(ctx context.Context, a attempt) (bool, error) {
					mu.Lock()
					o.attempts += 1 / float64(segments)
					mu.Unlock()
					// Every policy meets the same fates.
					random := rand.New(rand.NewChaCha8([32]byte{byte(a.number), byte(i), byte(i >> 8), byte(i >> 16)}))
					fate := profile.For(1, "broker", time.Now()).Draw(random)
					if err := sleep(ctx, fate.Latency(size)); err != nil || fate.Fault != s3.NoFault {
						return false, errBroken
					}
					return true, nil
				})
				if o.put[i] = time.Since(begin); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(w.interval)
		}
		wg.Wait()
	})
	var wait time.Duration
	for _, took := range o.put {
		wait = max(wait-w.interval, took)
		o.commit = append(o.commit, wait)
	}
	slices.Sort(o.put)
	slices.Sort(o.commit)
	return o
}

// -compare-policies measures the ways to hedge; there is no measured gain. Off because its tables are for reading,
// and not for passing. Turn it on before you change the policy. See journal/hedging.md.
var comparePolicies = flag.Bool("compare-policies", false, "with -v, print the table in journal/hedging.md")

func TestDefaultPolicyCutsTheTailCheaply(t *testing.T) {
	policies, segments := []policy{defaultPolicy}, 10_000
	if *comparePolicies {
		never := math.Inf(1)
		segments = 100_000
		policies = append(policies,
			policy{0.92, never, 0, 0, 0}, policy{0.92, 1.8, 1, 0, 0}, policy{0.92, 1.8, 2, 0, 0}, policy{0.92, never, 3, 0, 0},
			policy{0.80, 1.8, 3, 0, 0}, policy{0.95, 1.8, 3, 0, 0}, policy{0.97, 2.5, 3, 0, 0})
	}
	for _, profile := range []string{"standard", "storm"} {
		for _, p := range policies {
			o := simulate(t, p, hedging, profile, segments)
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

func TestEagerHedgesShortenTheWaitOnEveryProfile(t *testing.T) {
	policies, segments := []policy{defaultPolicy}, 5000
	if *comparePolicies {
		segments = 100_000
		policies = append(policies, policy{0.92, 1.8, 3, 0, 0.92}, policy{0.92, 1.8, 3, 4, 0.92})
	}
	for _, profile := range []string{"standard", "storm", "spells"} {
		for _, p := range policies {
			alone, eager := simulate(t, p, hedging, profile, segments), simulate(t, p, eagerly, profile, segments)
			for _, o := range []outcome{alone, eager} {
				t.Logf("%s %+v: in order p50 %v, p99 %v, p99.9 %v; %.3f PUTs a segment",
					profile, p, quantile(o.commit, 0.5), quantile(o.commit, 0.99), quantile(o.commit, 0.999), o.attempts)
			}
			for _, q := range []float64{0.5, 0.99} {
				if with, without := quantile(eager.commit, q), quantile(alone.commit, q); with >= without {
					t.Errorf("%s: quantile %v is %v with eager hedges, and %v without", profile, q, with, without)
				}
			}
			if eager.attempts < 2 || eager.attempts > 2.25 {
				t.Errorf("%s: %.3f PUTs a segment, want an eager hedge for each and few other hedges", profile, eager.attempts)
			}
		}
	}
}

// Each of these makes about twenty PUTs a second.
func TestCompareWaysToSpendTheSamePuts(t *testing.T) {
	if !*comparePolicies {
		t.Skip("it only prints the table in journal/flush-pace.md")
	}
	early := defaultPolicy
	early.quantile = 0.75
	for _, way := range []struct {
		name string
		policy
		writer
	}{
		{"eager hedges", defaultPolicy, eagerly},
		{"early hedges", early, writer{62 * ms, Foreground}},
		{"more flushes", defaultPolicy, writer{53 * ms, Foreground}},
	} {
		for _, profile := range []string{"standard", "storm", "spells"} {
			o := simulate(t, way.policy, way.writer, profile, 100_000)
			// An event also waits for its flush.
			for i := range o.commit {
				o.commit[i] += rand.N(way.interval)
			}
			slices.Sort(o.commit)
			t.Logf("%s, %s: p50 %v, p99 %v, p99.9 %v; %.1f PUTs a second", way.name, profile,
				quantile(o.commit, 0.5), quantile(o.commit, 0.99), quantile(o.commit, 0.999), o.attempts/way.interval.Seconds())
		}
	}
}
