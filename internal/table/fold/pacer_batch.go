package fold

import (
	"sync"
	"time"
)

// A batchSizer keeps a band's batches small while its compactor is so short of cores that
// whole ones take minutes. Its tables would stand still meanwhile, and a kill would throw
// the work away. Only encoding counts: a slow store is no faster with smaller batches.
type batchSizer struct {
	mu       sync.Mutex
	halvings int // of a whole batch
}

// maxHalvings leaves a batch as large as a band's first.
const maxHalvings = 4

// bytes returns how large a batch should be now.
func (s *batchSizer) bytes(whole int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return whole >> s.halvings
}

// allows reports whether a batch that was cut earlier is still worth beginning.
func (s *batchSizer) allows(bytes, whole int) bool {
	most := s.bytes(whole)
	return most == whole || bytes <= 2*most
}

// note takes the time that a batch took to encode.
func (s *batchSizer) note(bytes, whole int, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	projected := func(halvings int) time.Duration {
		return time.Duration(float64(took) * float64(whole>>halvings) / float64(max(bytes, 1)))
	}
	if took > quick {
		for s.halvings < maxHalvings && projected(s.halvings) > quick {
			s.halvings++
		}
	} else if s.halvings > 0 && projected(s.halvings-1) < quick/2 {
		s.halvings--
	}
}
