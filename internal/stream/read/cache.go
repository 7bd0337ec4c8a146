package read

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/format/segment"
)

const (
	maxTailLoads   = 1024
	maxReplayLoads = 128

	// claimLife is how long a claim outlives the last fetch that made it.
	claimLife = 3 * time.Second
	// unitLife is how long an unused unit stays when there is room for it.
	unitLife = 20 * time.Second
)

// A unitKey names a block or a row group by where it begins.
type unitKey struct {
	object string
	offset int64
}

func blockKey(ref segment.Ref) unitKey { return unitKey{ref.Segment, ref.Offset} }

// content is a decoded unit: a block, or a row group's batches by partition.
type content struct {
	block *segment.Block
	runs  map[int32][]byte
}

// A unit is the least that can be fetched from the store. Many partitions
// share one.
type unit struct {
	key     unitKey
	content atomic.Pointer[content] // nil while it loads, and once it is evicted

	// Guarded by cache.mu.
	bytes    int
	err      error
	failedAt uint64     // by Reader.clock
	claims   []claimant // who has asked for it and not read it yet
	touched  time.Time
	place    *list.Element // in claimed or in free
}

// A claimant is a partition, by its cell.
type claimant uint64

// A cache holds units within a budget.
//
// Plain LRU collapses when more partitions replay than fit: each load evicts a
// unit that nobody has read yet. So a unit that has been asked for is claimed,
// and only free units are evicted. When claims fill the budget, loads wait.
// Loads ahead of need stop at half of it, and so never block those in need.
type cache struct {
	r                *Reader
	budget, maxLoads int
	loads            prometheus.Counter
	nothing          atomic.Pointer[content]

	mu                  sync.Mutex
	units               map[unitKey]*unit
	claimed, free       list.List // least recently used first
	bytes, claimedBytes int
	loading             int
}

func newCache(r *Reader, name string, budget, maxLoads int) *cache {
	c := &cache{r: r, budget: budget, maxLoads: maxLoads, units: map[unitKey]*unit{}}
	metrics, labels := promauto.With(r.cfg.Metrics), prometheus.Labels{"cache": name}
	c.loads = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tarn_read_loads_total", Help: "Blocks and row groups fetched from the store.", ConstLabels: labels,
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tarn_read_cache_bytes", Help: "Bytes of events held for consumers.", ConstLabels: labels,
	}, func() float64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return float64(c.bytes)
	})
	return c
}

// insert adds a unit that is at hand, if there is room.
func (c *cache) insert(key unitKey, data *content, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.makeRoom(bytes) {
		c.add(key, bytes).content.Store(data)
	}
}

// peek returns where a unit's content is for as long as it stays in the cache.
// Reading it there takes no lock and makes no claim.
func (c *cache) peek(key unitKey) *atomic.Pointer[content] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if u := c.units[key]; u != nil {
		return &u.content
	}
	return &c.nothing
}

// A failure is why a unit could not be loaded, and when.
type failure struct {
	err error
	at  uint64
}

// ask claims p's unit, and starts to load it if there is room. It returns the
// content or the failure if the load has ended, and otherwise neither.
func (c *cache) ask(p *piece, who claimant, needed bool, now time.Time) (*content, failure) {
	c.mu.Lock()
	u, start := c.units[p.key()], false
	if u == nil {
		if u, start = c.admit(p, needed), true; u == nil {
			c.mu.Unlock()
			return nil, failure{}
		}
	}
	if !slices.Contains(u.claims, who) {
		c.setClaims(u, append(u.claims, who))
	}
	u.touched = now
	c.claimed.MoveToBack(u.place)
	data, failed := u.content.Load(), failure{u.err, u.failedAt}
	c.mu.Unlock()

	if start {
		p := *p
		c.r.spawn(func(ctx context.Context) { c.load(ctx, u, &p) })
	}
	return data, failed
}

func (c *cache) admit(p *piece, needed bool) *unit {
	bytes, claimable, maxLoads := p.unitBytes(), c.budget, c.maxLoads
	if !needed {
		claimable, maxLoads = claimable/2, maxLoads/2
	}
	if c.loading >= maxLoads || c.claimedBytes > 0 && c.claimedBytes+bytes > claimable {
		return nil
	}
	c.makeRoom(bytes)
	u := c.add(p.key(), bytes)
	c.loading++
	return u
}

func (c *cache) load(ctx context.Context, u *unit, p *piece) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	data, err := c.r.load(ctx, p)
	c.loads.Inc()

	c.mu.Lock()
	c.loading--
	if err != nil {
		u.err, u.failedAt = err, c.r.clock.Add(1)
	} else if c.units[u.key] == u {
		u.content.Store(data)
	}
	c.mu.Unlock()
	c.r.loaded.raise()
}

// release ends a claim, because the partition has read its part.
func (c *cache) release(key unitKey, who claimant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if u := c.units[key]; u != nil {
		c.setClaims(u, slices.DeleteFunc(u.claims, func(other claimant) bool { return other == who }))
	}
}

// forget drops a unit whose failure was reported, so that it is tried again.
func (c *cache) forget(key unitKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if u := c.units[key]; u != nil && u.err != nil {
		c.evict(u)
	}
}

func (c *cache) tidy(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for u := front(&c.claimed); u != nil && now.Sub(u.touched) > claimLife; u = front(&c.claimed) {
		c.setClaims(u, nil)
	}
	for u := front(&c.free); u != nil && now.Sub(u.touched) > unitLife; u = front(&c.free) {
		c.evict(u)
	}
}

func (c *cache) add(key unitKey, bytes int) *unit {
	u := &unit{key: key, bytes: bytes, touched: time.Now()}
	u.place = c.free.PushBack(u)
	c.units[key], c.bytes = u, c.bytes+bytes
	return u
}

func (c *cache) setClaims(u *unit, claims []claimant) {
	switch was, is := len(u.claims) > 0, len(claims) > 0; {
	case is && !was:
		u.place, c.claimedBytes = c.claimed.PushBack(c.free.Remove(u.place)), c.claimedBytes+u.bytes
	case was && !is:
		u.place, c.claimedBytes = c.free.PushBack(c.claimed.Remove(u.place)), c.claimedBytes-u.bytes
	}
	u.claims = claims
}

func (c *cache) makeRoom(bytes int) bool {
	for c.bytes+bytes > c.budget && c.free.Len() > 0 {
		c.evict(front(&c.free))
	}
	return c.bytes+bytes <= c.budget
}

func (c *cache) evict(u *unit) {
	c.setClaims(u, nil)
	c.free.Remove(u.place)
	delete(c.units, u.key)
	c.bytes -= u.bytes
	u.content.Store(nil)
}

func front(l *list.List) *unit {
	if e := l.Front(); e != nil {
		return e.Value.(*unit)
	}
	return nil
}
