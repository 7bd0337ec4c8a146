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
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	maxTailLoads   = 1024
	maxReplayLoads = 128

	// claimLife is how long a claim outlives the last fetch that made it.
	claimLife = 3 * time.Second
	// unitLife is how long an unused unit stays when there is room for it.
	unitLife = 20 * time.Second
)

// A unitKey names a block or a page group by where it begins.
type unitKey struct {
	object string
	offset int64
}

// blockKey is the same for all copies of a segment. A block is staged before it is known which will be committed.
func blockKey(ref segment.Ref) unitKey {
	first, _, _ := segment.ParseName(ref.Segment)
	return unitKey{first, ref.Offset}
}

// content is a decoded unit: a block, or a page group's batches by partition.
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
	failedAt uint64   // by Reader.clock
	claims   []demand // of those who have asked for it and not read it yet
	rank     rank     // the highest of its claims
	added    time.Time
	touched  time.Time
	place    *list.Element // in the queue of its rank
}

// A claimant is a partition, by its cell.
type claimant uint64

// A rank is how much a unit is wanted.
type rank uint8

const (
	free   rank = iota
	ahead       // a partition will come to it
	needed      // a partition is at it
	ranks
)

type demand struct {
	who  claimant
	rank rank
}

// A cache holds units within a budget.
//
// Plain LRU collapses when more partitions replay than fit: each load evicts a
// unit that nobody has read yet. So a load evicts only units of a lower rank
// than its own, and otherwise waits. Needed units are about to be read and
// released, so some partition can always go on. Those that are not, because their
// consumer does not move on, give way to one who gets nothing (insist).
type cache struct {
	r                *Reader
	budget, maxLoads int
	loads            prometheus.Counter
	nothing          atomic.Pointer[content]

	mu      sync.Mutex
	units   map[unitKey]*unit
	queues  [ranks]list.List // least recently used first
	bytes   [ranks]int
	loading int
	// reserved is the bytes that are being preloaded. Their units may be evicted meanwhile.
	reserved int
	// lent is the part of the budget that waiting fetches have. See aside.go.
	lent int
}

func newCache(r *Reader, name string, budget, maxLoads int) *cache {
	c := &cache{r: r, budget: budget, maxLoads: maxLoads, units: map[unitKey]*unit{}}
	metrics, labels := promauto.With(r.cfg.Registerer), prometheus.Labels{"cache": name}
	c.loads = metrics.NewCounter(prometheus.CounterOpts{
		Name: "tarn_read_loads_total", Help: "Blocks and page groups fetched from the store.", ConstLabels: labels,
	})
	metrics.NewGauge(prometheus.GaugeOpts{
		Name: "tarn_read_cache_limit_bytes", Help: "The most that the cache may hold.", ConstLabels: labels,
	}).Set(float64(budget))
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tarn_read_loading", Help: "Loads that are under way.", ConstLabels: labels,
	}, func() float64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return float64(c.loading)
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tarn_read_cache_bytes", Help: "Bytes of events held for consumers.", ConstLabels: labels,
	}, func() float64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return float64(c.bytesFrom(free) + c.lent)
	})
	return c
}

// insert adds a unit that is at hand, if there is room.
func (c *cache) insert(key unitKey, data *content, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytesFrom(ahead)+bytes <= c.room() {
		c.add(key, bytes).content.Store(data)
	}
}

// reserve adds an empty unit that the caller must fill, or returns nil if it is
// there already or there is no room.
func (c *cache) reserve(key unitKey, bytes int) *unit {
	c.mu.Lock()
	defer c.mu.Unlock()
	full := c.bytesFrom(ahead)+bytes > c.room() || c.reserved+bytes > c.budget/4
	if full || c.units[key] != nil {
		return nil
	}
	c.reserved += bytes
	return c.add(key, bytes)
}

// fill gives a reserved unit its content, or drops it if that is nil.
func (c *cache) fill(u *unit, data *content) {
	c.loads.Inc()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reserved -= u.bytes
	switch {
	case c.units[u.key] != u:
	case data == nil:
		c.evict(u)
	default:
		u.content.Store(data)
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

// has reports whether a unit is in the cache, or on its way.
func (c *cache) has(key unitKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.units[key] != nil
}

// A failure is why a unit could not be loaded, and when.
type failure struct {
	err error
	at  uint64
}

// ask claims p's unit, and starts to load it if there is room. It returns the
// content or the failure if the load has ended, and otherwise neither.
func (c *cache) ask(p *piece, d demand, now time.Time) (*content, failure) {
	c.mu.Lock()
	u, start := c.units[p.key()], false
	if u == nil {
		if u, start = c.admit(p, d.rank, now), true; u == nil {
			c.mu.Unlock()
			return nil, failure{}
		}
	}
	if !slices.Contains(u.claims, d) {
		c.setClaims(u, append(u.claims, d))
	}
	u.touched = now
	c.queues[u.rank].MoveToBack(u.place)
	data, failed := u.content.Load(), failure{u.err, u.failedAt}
	c.mu.Unlock()

	if start {
		p := *p
		c.r.spawn(func(ctx context.Context) { c.load(ctx, u, &p) })
	}
	return data, failed
}

// insist is ask for a needed piece, which may evict needed units that have had claimLife to be read.
func (c *cache) insist(p *piece, who claimant, now time.Time) (*content, failure) {
	c.mu.Lock()
	for e := c.queues[needed].Front(); e != nil && c.units[p.key()] == nil && c.bytes[needed]+p.unitBytes() > c.room(); {
		u := e.Value.(*unit)
		e = e.Next()
		if now.Sub(u.added) > claimLife && u.content.Load() != nil {
			c.evict(u)
		}
	}
	c.mu.Unlock()
	return c.ask(p, demand{who, needed}, now)
}

// admit leaves a quarter of the cache to needed units, so that they seldom have
// to evict what was loaded ahead.
func (c *cache) admit(p *piece, rank rank, now time.Time) *unit {
	bytes, budget, maxLoads := p.unitBytes(), c.room(), c.maxLoads
	if rank == ahead {
		budget, maxLoads = budget*3/4, maxLoads*3/4
	}
	if held := c.bytesFrom(rank); c.loading >= maxLoads || held > 0 && held+bytes > budget {
		return nil
	}
	if p.paced && !c.r.pace.take(bytes, rank, now) {
		return nil
	}
	c.loading++
	return c.add(p.key(), bytes)
}

func (c *cache) load(ctx context.Context, u *unit, p *piece) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	if c == c.r.tail {
		ctx = objstore.Foreground(ctx)
	}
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
		c.setClaims(u, slices.DeleteFunc(u.claims, func(d demand) bool { return d.who == who }))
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
	for rank, life := range [ranks]time.Duration{free: unitLife, ahead: claimLife, needed: claimLife} {
		for u := c.oldest(rank); u != nil && now.Sub(u.touched) > life; u = c.oldest(rank) {
			if u.rank == free {
				c.evict(u)
			} else {
				c.setClaims(u, nil)
			}
		}
	}
}

// bytesFrom returns the bytes of the units of at least the given rank.
func (c *cache) bytesFrom(lowest rank) (sum int) {
	for _, bytes := range c.bytes[lowest:] {
		sum += bytes
	}
	return sum
}

// room returns the part of the budget that is for units.
func (c *cache) room() int { return c.budget - c.lent }

// lend takes bytes out of the budget, and reports whether it has. Up to a quarter may be lent.
func (c *cache) lend(bytes int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lent+bytes > c.budget/4 {
		return false
	}
	c.makeRoom(bytes)
	c.lent += bytes
	return true
}

func (c *cache) repay(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lent -= bytes
}

func (c *cache) makeRoom(bytes int) {
	for rank := range int(needed) {
		for c.bytesFrom(free)+bytes > c.room() && c.oldest(rank) != nil {
			c.evict(c.oldest(rank))
		}
	}
}

// add makes room for a unit that has been found to deserve it.
func (c *cache) add(key unitKey, bytes int) *unit {
	c.makeRoom(bytes)
	u := &unit{key: key, bytes: bytes, added: time.Now(), touched: time.Now()}
	u.place = c.queues[free].PushBack(u)
	c.units[key] = u
	c.bytes[free] += bytes
	return u
}

func (c *cache) setClaims(u *unit, claims []demand) {
	rank := free
	for _, d := range claims {
		rank = max(rank, d.rank)
	}
	if u.claims = claims; rank != u.rank {
		c.queues[u.rank].Remove(u.place)
		c.bytes[u.rank] -= u.bytes
		u.rank, u.place = rank, c.queues[rank].PushBack(u)
		c.bytes[rank] += u.bytes
	}
}

func (c *cache) evict(u *unit) {
	c.queues[u.rank].Remove(u.place)
	c.bytes[u.rank] -= u.bytes
	delete(c.units, u.key)
	u.content.Store(nil)
}

func (c *cache) oldest(rank int) *unit {
	if e := c.queues[rank].Front(); e != nil {
		return e.Value.(*unit)
	}
	return nil
}
