package s3test

import (
	"math"
	"time"
)

// StatedShare is the share of small requests that, by docs/internals/stand-in-store.md, take
// at most limit. severity is 1 for the standard profile, and 5 for storm. It
// shares no code with the store, so that tests can hold one against the other.
func StatedShare(severity float64, limit time.Duration) float64 {
	seconds := limit.Seconds()
	uniform := func(low, high float64) float64 { return min(max((seconds-low)/(high-low), 0), 1) }
	lognormal := math.Erfc(-math.Log(seconds/0.1)/(0.3*math.Sqrt2)) / 2
	slow, verySlow := 0.015*severity, 0.005*severity
	return (1-slow-verySlow)*lognormal + slow*uniform(0.4, 1.5) + verySlow*uniform(1, 5)
}
