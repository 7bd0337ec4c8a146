package ingest

import "time"

// A speed is what the pace assumes of the buckets that take segments.
type speed struct {
	// The estimate of the median PUT begins at firstPut, and does not fall below quickestPut.
	firstPut, quickestPut time.Duration
	// minFlushAfter is the default of that setting.
	minFlushAfter time.Duration
	// burstTime is how long an idle broker waits for the rest of a burst.
	burstTime time.Duration
	// allowances multiplies the allowance of PUTs.
	allowances float64
}

var (
	usualSpeed = speed{firstPut: usualPut, quickestPut: fastPut / 2, minFlushAfter: 50 * time.Millisecond, burstTime: 5 * time.Millisecond, allowances: 1}
	// Whoever pays for log buckets wants their speed. A segment in all three costs 0.68 of a usual PUT, so this is four times
	// the money. A busy broker flushes once in a PUT's time, but at most every 12 ms: a producer's five requests in flight,
	// 5 ms apart, then last for two flushes. See journal/log-buckets.md.
	logBucketSpeed = speed{
		firstPut: 12 * time.Millisecond, quickestPut: 12 * time.Millisecond,
		minFlushAfter: 10 * time.Millisecond, burstTime: time.Millisecond, allowances: 6,
	}
)

func (c *Config) speed() speed {
	if c.Store != nil && c.Store.Log() != nil {
		return logBucketSpeed
	}
	return usualSpeed
}
