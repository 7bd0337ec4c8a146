package route

// A writer that is full while others carry more with ease is weak: its machine is short of
// something. That says nothing of the others' capacity, and health checks leave a full broker
// alone. So the planner gives its lanes away. See journal/weak-writers.md.

import (
	"maps"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/health"
)

const (
	// weakSamples is by how many its weak samples must outnumber the others. A full writer takes its events in waves.
	weakSamples = 4
	// weakTime is how long it is then the last to be recruited.
	weakTime = 10 * time.Minute
	// At most one broker in brokersPerWeak is weak. Beyond that, the capacity is set too high.
	brokersPerWeak = 4
	// The others must have this many times the capacity that the load needs. In a cluster that is nearly
	// full, the first writers to fill up are not weak, and their lanes would only fill the next.
	weakRoom = 3
)

// weakness is what the planner knows of weak writers, by id.
type weakness struct {
	samples map[int32]int
	since   map[int32]time.Time
}

// note takes in a sample, and returns the writers that have just been found weak.
func (w *weakness) note(t *Table, c census, now time.Time) (found []int32) {
	if w.since == nil {
		w.since = map[int32]time.Time{}
	}
	var easy []int // the loads of the writers that are not full
	demand := 0
	for id, load := range c.loads {
		demand += load
		if _, full := c.full[id]; !full && load > 0 {
			easy = append(easy, load)
		}
	}
	// When many are full, every broker is needed.
	crowded := len(c.full) >= len(easy)
	maps.DeleteFunc(w.since, func(_ int32, since time.Time) bool { return crowded || now.Sub(since) >= weakTime })
	before := w.samples
	w.samples = map[int32]int{}
	if crowded {
		return nil
	}

	slices.Sort(easy)
	// More writers carry this much with ease than are full.
	carried := easy[len(easy)-1-len(c.full)]
	for _, b := range t.Brokers {
		if _, full := c.full[b.ID]; !full || c.loads[b.ID] >= carried {
			w.samples[b.ID] = max(before[b.ID]-1, 0)
			continue
		}
		w.samples[b.ID] = min(before[b.ID]+1, weakSamples)

		_, known := w.since[b.ID]
		weak := max(len(w.since)+1, len(c.full))
		othersSuffice := weak*brokersPerWeak <= len(t.Brokers) && (len(t.Brokers)-weak)*t.capacity >= weakRoom*demand
		if w.samples[b.ID] == weakSamples && !known && othersSuffice {
			w.since[b.ID] = now
			found = append(found, b.ID)
		}
	}
	return found
}

// mark returns s with no share for the weak brokers, and with their neighbours as the next last choice.
func (w *weakness) mark(s *spread) *spread {
	if len(w.since) == 0 {
		return s
	}
	troubled := map[string]bool{}
	for _, b := range s.candidates {
		if _, weak := w.since[b.ID]; weak {
			troubled[b.machine()] = true
		}
	}
	marked := *s
	marked.shares = map[int32]int{}
	maps.Copy(marked.shares, s.shares)
	for i, b := range s.candidates {
		if _, weak := w.since[b.ID]; weak {
			marked.shares[b.ID] = 0
		} else if troubled[b.machine()] && s.unfit(i) == 0 {
			marked.shares[b.ID] = health.FullShare - 1
		}
	}
	return &marked
}

// without returns s with the lanes of some writers given to others, or s if it has none of them.
func (s *spread) without(brokers []int32, o outlook) *spread {
	isWeak := func(w int) bool { return slices.Contains(brokers, s.candidates[w].ID) }
	if !slices.ContainsFunc(s.writers, isWeak) {
		return s
	}
	next := s.clone()
	next.writers = slices.DeleteFunc(next.writers, isWeak)
	for len(next.writers) < len(s.writers) && next.unfit(next.bestSpare()) <= 1 {
		next.recruit()
	}
	if len(next.writers) < s.writersFor(o.demand) {
		return s // this zone cannot do without them
	}
	next.weigh(o.traffic, s.idleWeight(len(next.writers)))
	removeBallast := next.addBallast()
	defer removeBallast()
	// A band stays whole, unless it is more than a writer should take.
	to := nobody
	for id, owner := range next.owners {
		if !isWeak(owner) {
			to = nobody
			continue
		}
		if to == nobody || next.bandOf(id) != next.bandOf(id-1) || next.loads[to]+next.weights[id] > s.capacity {
			to = next.lightest()
		}
		next.give(id, to)
	}
	return next
}
