package s3

import (
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"
)

// A deletion leaves a marker, which a listing must walk past. In a bucket with
// versioning, users report listings of minutes behind some ten million.
const (
	markerCost = 10 * time.Microsecond
	markerLife = time.Hour
	maxMarkers = 1 << 19 // on one node
)

// markers are one node's. They are kept in memory only.
type markers struct {
	mu    sync.Mutex
	keys  btree.Set[string]
	byAge []marker
}

type marker struct {
	key  string
	left time.Time
}

func (m *markers) add(keys []string, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range keys {
		if !m.keys.Contains(key) {
			m.keys.Insert(key)
			m.byAge = append(m.byAge, marker{key, now})
		}
	}
	m.expire(now)
}

func (m *markers) expire(now time.Time) {
	for len(m.byAge) > maxMarkers || len(m.byAge) > 0 && now.Sub(m.byAge[0].left) > markerLife {
		m.keys.Delete(m.byAge[0].key)
		m.byAge = m.byAge[1:]
	}
}

// passed counts those that a listing walked past to find some objects.
func (m *markers) passed(l listing, found []object, now time.Time) (count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.expire(now)
	m.keys.Ascend(max(l.From, l.Prefix), func(key string) bool {
		pageIsFull := len(found) >= l.Limit && key > found[l.Limit-1].Key
		if pageIsFull || !strings.HasPrefix(key, l.Prefix) {
			return false
		}
		count++
		return true
	})
	return count
}

// remove deletes some of this node's keys.
func (s *Server) remove(keys []string) error {
	if s.conditions.hasRanges() {
		s.markers.add(keys, time.Now())
	}
	return s.disk.remove(keys)
}

// listPastMarkers returns this node's share of a listing. It takes as long as all nodes' markers would.
func (s *Server) listPastMarkers(l listing) []object {
	found := s.disk.list(l)
	if s.conditions.hasRanges() {
		nodes := len(s.peers)
		l.Limit = (l.Limit + nodes - 1) / nodes // the page has only so many of this node's
		time.Sleep(markerCost * time.Duration(nodes*s.markers.passed(l, found, time.Now())))
	}
	return found
}
