package objstore

import (
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// A class remembers its last historySize calls, and sorts them again after
	// every historyStep. Until then it takes twice the nominal time for slow.
	historySize = 256
	historyStep = 16
	priorSlow   = 2

	// minHedgeDelay keeps a very fast store from being hedged for scheduling noise.
	minHedgeDelay = 25 * time.Millisecond
	// slack keeps a very steady store from being hedged for its usual time.
	slack = time.Millisecond
)

// nominal is roughly what a request to S3 takes. Latencies are kept as multiples
// of it, so that requests of somewhat different sizes can be compared.
func nominal(size int64) time.Duration {
	return 100*time.Millisecond + perMiB(10*time.Millisecond, size)
}

// A class is requests that should take about as long: one kind, sizes within
// a factor of four (or all below 1 MiB), and all with an eager hedge or all without.
type class struct {
	op    Op
	size  int
	eager bool
}

func classOf(op Op, size int64) class {
	return class{op: op, size: (bits.Len64(uint64(size>>20)) + 1) / 2}
}

// latencies learns what is slow for each class. It is fed whole calls and not
// attempts: slow attempts get cancelled, so those that finish flatter the store.
type latencies struct {
	mu        sync.Mutex
	histories map[class]*history
}

type history struct {
	seen   int
	ring   [historySize]float64
	sorted []float64
}

func (l *latencies) observe(c *call, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.histories[c.class]
	if h == nil {
		if l.histories == nil {
			l.histories = make(map[class]*history)
		}
		h = new(history)
		l.histories[c.class] = h
	}
	h.ring[h.seen%historySize] = float64(took) / float64(nominal(c.bytes))
	h.seen++
	if h.seen%historyStep == 0 {
		h.sorted = append(h.sorted[:0], h.ring[:min(h.seen, historySize)]...)
		slices.Sort(h.sorted)
	}
}

// slow returns how long a request may take before p would hedge it. The median
// bounds the answer because, when many requests are slow, a high quantile falls
// among them and would call them normal.
func (l *latencies) slow(c *call, p policy) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.histories[c.class]
	if h == nil || len(h.sorted) == 0 {
		return priorSlow * nominal(c.bytes)
	}
	quantile := p.quantile
	if c.eager {
		quantile = p.eagerQuantile
	}
	n := len(h.sorted)
	multiple := min(h.sorted[int(quantile*float64(n))], p.maxMedians*h.sorted[n/2])
	return max(time.Duration(multiple*float64(nominal(c.bytes)))+slack, minHedgeDelay)
}
