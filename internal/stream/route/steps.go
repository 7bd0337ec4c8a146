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
	traffic []int32   // by which it was made. Reports from during a move count a lane twice or not at all.
	members time.Time // the since of the view that it was made from
}

// holdsFor reports whether g was made for the brokers and lanes that t has.
func (g *goal) holdsFor(t *Table) bool {
	return g != nil && g.members.Equal(t.from.since) && slices.Equal(g.lanes, t.lanes) && slices.Equal(g.candidates, t.candidates)
}

// stepTowards returns s with the next few lanes where g has them.
func (s *spread) stepTowards(g *goal) *spread {
	next := s.clone()
	next.weigh(g.traffic, 0)
	total := 0
	for _, load := range next.loads {
		total += load
	}
	left := int(stepShare * float64(total))

	id := next.evenestMove(g, math.MaxInt)
	for id != nobody {
		next.give(id, g.owners[id])
		left -= next.weights[id]
		id = next.evenestMove(g, max(left, 0))
	}
	return next
}

// evenestMove returns the lane, of no more than a weight, whose move towards g leaves the loads
// most even, or nobody. So a writer that has given up a lane is the next to get one.
func (s *spread) evenestMove(g *goal, mostWeight int) int {
	best, bestGap := nobody, math.MinInt
	for id, to := range g.owners {
		from := s.owners[id]
		if from == to || s.weights[id] > mostWeight {
			continue
		}
		if gap := s.loads[from] - s.loads[to] - s.weights[id]; gap > bestGap {
			best = id
			bestGap = gap
		}
	}
	return best
}
