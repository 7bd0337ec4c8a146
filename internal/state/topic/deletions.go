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

func (s *sightings) last(name string) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at, known := s.newer[name]; known {
		return at
	}
	return s.older[name]
}

func (s *sightings) since(name string, moment time.Time) bool { return s.last(name).After(moment) }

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

// nameRest is how long a deleted topic's name is not given to another. So a node that has
// read the topics within that time needs no read to know that no name has changed hands.
const nameRest = time.Second

// restLeft returns how long a topic of that name cannot be made yet, if that is positive.
func (r *Registry) restLeft(name string) time.Duration {
	return time.Until(r.deletions.last(name).Add(nameRest))
}

// KnowsNames reports whether no topic of Current can have been recreated since that moment.
func (r *Registry) KnowsNames(moment time.Time) bool {
	confirmed := r.confirmed.Load()
	return confirmed != nil && moment.Sub(*confirmed) < nameRest
}
