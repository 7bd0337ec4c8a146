package cluster

// A store can be late for every request, with no queue and no errors. Work that takes several requests in a row
// then passes any fixed timeout just before its end, and is done again. So timeouts follow the store's delay.

import (
	"slices"
	"sync"
	"time"
)

const (
	// delaySamples is how many PUTs in a row must be slow for the store to count as late.
	delaySamples = 2
	// MaxStoreTimeout is less than the 30 s for which stock clients wait for an answer.
	MaxStoreTimeout = 24 * time.Second
)

// A delayGauge has the times of the last PUTs of segments. Those that failed say nothing:
// a store that hangs earns no more time, and neither does one with a slow tail.
type delayGauge struct {
	mu   sync.Mutex
	took [delaySamples]time.Duration
	next int
}

func (g *delayGauge) add(took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.took[g.next] = took
	g.next = (g.next + 1) % delaySamples
}

func (g *delayGauge) quickest() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Min(g.took[:])
}

// StoreTimeout returns how long to wait for work that takes some trips to the store, one after the other.
// It is usual, unless even the quickest of this node's last PUTs was too slow for that.
func (c *Cluster) StoreTimeout(usual time.Duration, trips int) time.Duration {
	return max(usual, min(time.Duration(trips)*c.storeDelay.quickest(), MaxStoreTimeout))
}
