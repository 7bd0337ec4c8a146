package topic

import (
	"sync"
	"time"
)

// deletionsKept is how many names a node remembers at least.
const deletionsKept = 4096

// sightings says when this node saw something happen to the topics of some names.
type sightings struct {
	mu           sync.Mutex
	newer, older map[string]time.Time
}

func (s *sightings) note(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newer == nil || len(s.newer) == deletionsKept {
		s.older = s.newer
		s.newer = map[string]time.Time{}
	}
	s.newer[name] = time.Now()
}

func (s *sightings) since(name string, moment time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newer[name].After(moment) || s.older[name].After(moment)
}

// noteDeletions takes in the topics that one set has and the next lacks.
func (r *Registry) noteDeletions(before, after *Set) {
	for _, t := range before.all {
		if after.ByID(t.ID) == nil && after.Unreadable(t.Name) == nil {
			r.deletions.note(t.Name)
		}
	}
}

// noteWrites takes in the topics that were made or changed between two sets.
func (r *Registry) noteWrites(before, after *Set) {
	for name, revision := range after.revisions {
		if revision > before.changed {
			r.writes.note(name)
		}
	}
}

// DeletedSince reports whether this node has seen a topic of that name go since a moment.
// It forgets all but the latest deletions.
func (r *Registry) DeletedSince(name string, moment time.Time) bool {
	return r.deletions.since(name, moment)
}

// ChangedSince is DeletedSince for a topic that was made or changed, too.
func (r *Registry) ChangedSince(name string, moment time.Time) bool {
	return r.DeletedSince(name, moment) || r.writes.since(name, moment)
}
