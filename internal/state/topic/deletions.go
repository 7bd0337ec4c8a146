package topic

import (
	"sync"
	"time"
)

// deletionsKept is how many names a node remembers at least.
const deletionsKept = 4096

// deletions says when this node saw the topics of some names go.
type deletions struct {
	mu           sync.Mutex
	newer, older map[string]time.Time
}

// note takes in the topics that one set has and the next lacks.
func (d *deletions) note(before, after *Set) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, t := range before.all {
		if after.ByID(t.ID) != nil || after.Unreadable(t.Name) != nil {
			continue
		}
		if d.newer == nil || len(d.newer) == deletionsKept {
			d.older = d.newer
			d.newer = map[string]time.Time{}
		}
		d.newer[t.Name] = time.Now()
	}
}

// DeletedSince reports whether this node has seen a topic of that name go since a moment.
// It forgets all but the latest deletions.
func (r *Registry) DeletedSince(name string, moment time.Time) bool {
	d := &r.deletions
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.newer[name].After(moment) || d.older[name].After(moment)
}
