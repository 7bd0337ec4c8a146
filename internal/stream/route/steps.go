package route

import (
	"math"
	"slices"
	"time"
)

// A producer sends a moved partition nowhere until the old broker has answered for it, which
// makes some of its events late. So a move that can wait is made in steps, each so small
// that those are under one in a hundred of any second's events.

const (
	// stepShare is the part of a pool's traffic that one step moves. A step is at least one lane.
	stepShare = 0.08
	// stepTime lets the clients follow one step before the next.
	stepTime = 3 * time.Second
)

// A goal is where a pool's lanes are being moved.
type goal struct {
	*spread
	traffic []int32 // by which it was made. Reports from during a move count a lane twice or not at all.
}

// within returns g for the brokers that t has, or nil if it must be made anew. In a large cluster
// some broker is always coming or going, and one must not stop the move of all the others.
func (g *goal) within(t *Table) *goal {
	if g == nil || !slices.Equal(g.lanes, t.lanes) {
		return nil
	}
	if slices.Equal(g.candidates, t.candidates) {
		return g
	}
	releases := len(g.writers) < len(t.writers)
	if t.capacity == 0 || t.shortHanded && !releases {
		return nil // a broker that is only restarting must find its lanes in the plan
	}
	present := map[int32]int{}
	for i, b := range t.candidates {
		present[b.ID] = i
	}
	// A lane whose new broker has gone stays where it is.
	next := t.clone()
	for id, broker := range g.ids() {
		if to, ok := present[broker]; ok {
			next.give(id, to)
		}
	}
	next.writers = slices.Compact(slices.Sorted(slices.Values(next.owners)))
	return &goal{spread: next, traffic: g.traffic}
}

// stepTowards returns s with the next few lanes where g has them, or s if they would all go to full writers.
func (s *spread) stepTowards(g *goal, full map[int32]fullWriter) *spread {
	var waiting []int
	for id, to := range g.owners {
		if _, isFull := full[s.candidates[to].ID]; to != s.owners[id] && !isFull {
			waiting = append(waiting, id)
		}
	}
	if len(waiting) == 0 {
		return s
	}

	next := s.clone()
	next.weigh(g.traffic, 0)
	total := 0
	for _, load := range next.loads {
		total += load
	}
	m := move{goal: g, waiting: waiting, finalLoad: total / len(g.writers), stays: make([]bool, len(s.candidates))}
	for _, w := range g.writers {
		m.stays[w] = true
	}

	left := int(stepShare * float64(total))
	id := m.evenest(next, math.MaxInt)
	for id != nobody {
		next.give(id, g.owners[id])
		left -= next.weights[id]
		id = m.evenest(next, max(left, 0))
	}
	return next
}

// A move is what is left to do towards a goal.
type move struct {
	*goal
	waiting   []int  // the lanes that may move in this step
	finalLoad int    // of the mean writer, in the end
	stays     []bool // for each candidate, whether it is a writer in the end
}

// evenest returns the lane, of no more than a weight, whose move leaves the loads of s
// most even, or nobody. So a writer that has given up a lane is the next to get one.
func (m move) evenest(s *spread, mostWeight int) int {
	best, bestGap := nobody, math.MinInt
	for _, id := range m.waiting {
		from, to := s.owners[id], m.owners[id]
		if from == to || s.weights[id] > mostWeight {
			continue
		}
		gap := s.loads[from] - s.loads[to] - s.weights[id]
		if !m.stays[from] {
			// This is the same after each lane between the two. So released writers are emptied
			// one by one, bands stay whole, and a move that is cut short has gained something.
			gap = m.finalLoad - s.loads[to] - s.loads[from]
		}
		if gap > bestGap {
			best = id
			bestGap = gap
		}
	}
	return best
}
