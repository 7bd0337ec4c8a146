package objstore

import (
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// A class remembers its last windowSize calls, and sorts them again after
	// every windowStep. Until then it takes twice the nominal time for slow.
	windowSize = 256
	windowStep = 16
	priorSlow  = 2

	// minPatience keeps a very fast store from being hedged for scheduling noise.
	minPatience = 25 * time.Millisecond
	// slack keeps a very steady store from being hedged for its usual time.
	slack = time.Millisecond
)

// nominal is roughly what a request to S3 takes. Latencies are kept as multiples
// of it, so that requests of somewhat different sizes can be compared.
func nominal(size int64) time.Duration {
	return 100*time.Millisecond + perMiB(10*time.Millisecond, size)
}

// A class is requests that should take about as long: one kind, and sizes
// within a factor of four (or all below 1 MiB).
type class struct {
	op   Op
	size int
}

func classOf(op Op, size int64) class {
	return class{op, (bits.Len64(uint64(size>>20)) + 1) / 2}
}

// latencies learns what is slow for each class. It is fed whole calls and not
// attempts: slow attempts get cancelled, so those that finish flatter the store.
type latencies struct {
	mu      sync.Mutex
	windows map[class]*window
}

type window struct {
	seen   int
	ring   [windowSize]float64
	sorted []float64
}

func (l *latencies) observe(op Op, size int64, took time.Duration) {
	c := classOf(op, size)
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.windows[c]
	if w == nil {
		if l.windows == nil {
			l.windows = make(map[class]*window)
		}
		w = new(window)
		l.windows[c] = w
	}
	w.ring[w.seen%windowSize] = float64(took) / float64(nominal(size))
	w.seen++
	if w.seen%windowStep == 0 {
		w.sorted = append(w.sorted[:0], w.ring[:min(w.seen, windowSize)]...)
		slices.Sort(w.sorted)
	}
}

// slow returns how long a request may take before p would hedge it. The median
// bounds the answer because, when many requests are slow, a high quantile falls
// among them and would call them normal.
func (l *latencies) slow(op Op, size int64, p policy) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.windows[classOf(op, size)]
	if w == nil || len(w.sorted) == 0 {
		return priorSlow * nominal(size)
	}
	n := len(w.sorted)
	multiple := min(w.sorted[int(p.quantile*float64(n))], p.maxMedians*w.sorted[n/2])
	return max(time.Duration(multiple*float64(nominal(size)))+slack, minPatience)
}
