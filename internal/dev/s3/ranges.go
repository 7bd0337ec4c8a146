package s3

import (
	"maps"
	"path"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Amazon S3 allows each key range so many requests a second. A key of a bulk delete is a write.
const (
	rangeWrites = 3500
	rangeReads  = 5500
)

// typicalRequests is how many for one key in a second are taken as a sample of its range.
const typicalRequests = 16

// A rangeUse is the reads or the writes of one key range. A range is a folder: S3 in time splits
// busy folders apart, but cannot split one whose requests all go to its newest names.
type rangeUse struct {
	folder string
	writes bool
}

// rangeBudgets is one node's estimate of what is left of each range's requests.
//
// Keys are spread evenly over the nodes, so a request here stands for one on each node.
// That is not so for a hot key, whose further requests therefore count once.
type rangeBudgets struct {
	nodes int

	mu      sync.Mutex
	budgets map[rangeUse]*rate.Limiter
	second  time.Time      // when byKey was last cleared
	byKey   map[string]int // requests since then
}

func newRangeBudgets(nodes int) *rangeBudgets {
	return &rangeBudgets{nodes: nodes, budgets: map[rangeUse]*rate.Limiter{}, byKey: map[string]int{}}
}

// allow reports whether the key's range has room for one more request, and counts it if so.
func (b *rangeBudgets) allow(key string, writes bool, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.second) >= time.Second {
		b.second = now
		clear(b.byKey)
		maps.DeleteFunc(b.budgets, func(_ rangeUse, l *rate.Limiter) bool { return l.TokensAt(now) >= float64(l.Burst()) })
	}

	use := rangeUse{path.Dir(key), writes}
	if b.budgets[use] == nil {
		perSecond := rangeReads
		if writes {
			perSecond = rangeWrites
		}
		b.budgets[use] = rate.NewLimiter(rate.Limit(perSecond), perSecond)
	}
	cost := b.nodes
	if b.byKey[key] >= typicalRequests {
		cost = 1
	}
	allowed := b.budgets[use].AllowN(now, cost)
	if allowed {
		b.byKey[key]++
	}
	return allowed
}

// withinBudget reports whether a request for a key may be served.
func (s *Server) withinBudget(key, op string) bool {
	if !s.conditions.hasRanges() || s.ranges.allow(key, op == "put" || op == "delete", time.Now()) {
		return true
	}
	s.metrics.throttled.WithLabelValues(op).Inc()
	return false
}

func (c *conditions) hasRanges() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.profile.ranges
}

// removeWithinBudget deletes those of this node's keys for which their ranges have room, and returns the others.
func (s *Server) removeWithinBudget(keys []string) (refused []object, _ error) {
	var allowed []string
	for _, key := range keys {
		if s.withinBudget(key, "delete") {
			allowed = append(allowed, key)
		} else {
			refused = append(refused, object{Key: key})
		}
	}
	return refused, s.remove(allowed)
}
