package s3

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// A Profile is how slow and how unreliable the store makes itself.
type Profile struct {
	Name string

	median   time.Duration // of a lognormal wait
	sigma    float64
	perMiB   time.Duration
	slow     float64 // share of requests that take 0.4 to 1.5 s instead
	verySlow float64 // share that take 1 to 5 s instead
	errors   float64
}

// ProfileNamed returns the profile none, standard or storm.
func ProfileNamed(name string) (Profile, error) {
	p := Profile{Name: name, median: 100 * time.Millisecond, sigma: 0.3, perMiB: 10 * time.Millisecond}
	switch name {
	case "none":
		p = Profile{Name: name}
	case "standard":
		p.slow, p.verySlow, p.errors = 0.015, 0.005, 0.01
	case "storm":
		p.slow, p.verySlow, p.errors = 0.075, 0.025, 0.05
	default:
		return Profile{}, fmt.Errorf("no store profile is named %q: choose none, standard or storm", name)
	}
	return p, nil
}

// A Fault is a way in which a request fails.
type Fault string

// The faults, which are equally likely.
const (
	NoFault     Fault = ""
	Internal    Fault = "internal"     // 500, without acting
	SlowDown    Fault = "slow_down"    // 503, without acting
	ResetBefore Fault = "reset_before" // the connection is reset, without acting
	ResetAfter  Fault = "reset_after"  // reset after acting; for a GET, in the middle of the body
)

// A Fate is what will happen to one request.
type Fate struct {
	Fault        Fault
	wait, perMiB time.Duration
}

// Latency is how long the request takes if it moves size bytes.
func (f Fate) Latency(size int64) time.Duration {
	return f.wait + time.Duration(float64(f.perMiB)*float64(size)/(1<<20))
}

// Draw decides the fate of a request. Its wait and its fault are independent.
func (p Profile) Draw(r *rand.Rand) Fate {
	between := func(low, high time.Duration) time.Duration { return low + time.Duration(r.Int64N(int64(high-low))) }
	f := Fate{perMiB: p.perMiB}
	switch tail := r.Float64(); {
	case tail < p.slow:
		f.wait = between(400*time.Millisecond, 1500*time.Millisecond)
	case tail < p.slow+p.verySlow:
		f.wait = between(time.Second, 5*time.Second)
	default:
		f.wait = time.Duration(float64(p.median) * math.Exp(p.sigma*r.NormFloat64()))
	}
	if r.Float64() < p.errors {
		f.Fault = []Fault{Internal, SlowDown, ResetBefore, ResetAfter}[r.IntN(4)]
	}
	return f
}
