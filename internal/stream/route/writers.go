package route

import (
	"cmp"
	"slices"
)

// Each writer pays for its own flushes and commits, and each producer sends a request
// to every writer of its topic. So writes go to as few brokers as the load needs, and
// the rest are spares. See journal/few-writers.md.

// fewestWriters is how many a pool has however quiet it is. With two, no death stops
// every lane. A quiet zone needs only one, since the other zones have theirs.
func (s *spread) fewestWriters() int {
	if s.zone == anyZone {
		return 2
	}
	return 1
}

// A crowding is how poor a writer a broker would be.
type crowding struct {
	unfit         int // the percentage of a writer's load that it may not take
	zone, machine int // how many other writers would fail together with it
}

func (a crowding) compare(b crowding) int {
	return cmp.Or(cmp.Compare(a.unfit, b.unfit), cmp.Compare(a.zone, b.zone), cmp.Compare(a.machine, b.machine))
}

func (s *spread) unfit(candidate int) int {
	if share, limited := s.shares[s.candidates[candidate].ID]; limited {
		return 100 - share
	}
	return 0
}

func (s *spread) crowding(candidate int) (c crowding) {
	b := s.candidates[candidate]
	c.unfit = s.unfit(candidate)
	for _, w := range s.writers {
		if w != candidate && s.candidates[w].Zone == b.Zone {
			c.zone++
		}
		if w != candidate && s.candidates[w].machine() == b.machine() {
			c.machine++
		}
	}
	return c
}

// bestSpare returns the spare that is furthest from the writers, or nobody. Of equals it
// takes the lowest id. So a zone's routing and the whole cluster's pick the same brokers,
// and a rolling restart by id hands lanes to those that are done.
func (s *spread) bestSpare() int {
	best := nobody
	var least crowding
	// A new topic may recruit hundreds, so the writers are counted once and not for each spare.
	zones, machines := map[string]int{}, map[string]int{}
	for _, w := range s.writers {
		zones[s.candidates[w].Zone]++
		machines[s.candidates[w].machine()]++
	}
	for i, b := range s.candidates {
		if _, writes := slices.BinarySearch(s.writers, i); writes {
			continue
		}
		c := crowding{unfit: s.unfit(i), zone: zones[b.Zone], machine: machines[b.machine()]}
		if best == nobody || c.compare(least) < 0 {
			best, least = i, c
		}
	}
	return best
}

// recruit makes the best spare a writer, with no lanes yet. It returns nobody if there is none.
func (s *spread) recruit() int {
	spare := s.bestSpare()
	if spare != nobody {
		at, _ := slices.BinarySearch(s.writers, spare)
		s.writers = slices.Insert(s.writers, at, spare)
	}
	return spare
}

// enlist recruits until there are n writers, or no spares.
func (s *spread) enlist(n int) {
	for len(s.writers) < min(n, len(s.candidates)) {
		s.recruit()
	}
}

// dismiss takes the most crowded writer out of the writers, or of equals the last that
// bestSpare would take. It keeps its lanes.
func (s *spread) dismiss() int {
	w := slices.MaxFunc(s.writers, func(a, b int) int {
		return cmp.Or(s.crowding(a).compare(s.crowding(b)), cmp.Compare(a, b))
	})
	s.writers = slices.DeleteFunc(s.writers, func(other int) bool { return other == w })
	return w
}

// release makes spares of all but n writers. Each lane of theirs goes where the lane
// before it is, until that writer has its share.
func (s *spread) release(n int) {
	for len(s.writers) > n {
		s.dismiss()
	}
	share := s.meanLoad()
	to := s.lightest()
	for id, owner := range s.owners {
		if _, stays := slices.BinarySearch(s.writers, owner); stays {
			to = owner
			continue
		}
		if float64(s.loads[to]+s.weights[id]/2) > share {
			to = s.lightest()
		}
		s.give(id, to)
	}
}

// disperse hands the lanes of the most crowded writer to a spare, if that is less crowded.
// Writers end up together when they were recruited while other machines were down.
func (s *spread) disperse() {
	trial := s.clone()
	from := trial.dismiss()
	to := trial.recruit()
	if trial.crowding(to).compare(s.crowding(from)) >= 0 {
		return
	}
	s.writers = trial.writers
	for id, owner := range s.owners {
		if owner == from {
			s.give(id, to)
		}
	}
}
