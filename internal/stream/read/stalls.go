package read

import (
	"maps"
	"sync"
	"time"
)

// maxStall is how long a partition may stay at one unit while others wait for it.
// Its consumer may ask for the same offset for ever, as a sink that retries does.
const maxStall = 5 * time.Second

// stalls remembers since when the hindmost partitions of fetches have been at their units.
// The cache cannot tell that, since it may evict a unit and load it again meanwhile.
type stalls struct {
	mu    sync.Mutex
	units map[unitKey]stay
}

type stay struct{ began, seen time.Time }

// isStalled reports whether a partition that is at a unit is not worth waiting for.
func (r *Reader) isStalled(c *cache, key unitKey, now time.Time) bool {
	// A consumer that crawls moves from unit to unit, but comes to each long after it was loaded.
	return r.stalls.note(key, now) > maxStall || c.age(key, now) > maxStall
}

// note returns how long a partition has been seen at a unit.
func (s *stalls) note(key unitKey, now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, known := s.units[key]
	if !known {
		at.began = now
	}
	at.seen = now
	s.units[key] = at
	return now.Sub(at.began)
}

func (s *stalls) tidy(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.units, func(_ unitKey, at stay) bool { return now.Sub(at.seen) > maxStall })
}
