package route

import (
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
	// A step gives a writer no more than stepOverload times the heaviest load, if there is another to make.
	stepOverload = 1.1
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
	most := int(stepOverload * float64(max(slices.Max(next.loads), total/len(g.writers))))

	moved := false
	for _, careful := range []bool{true, false} {
		for id, to := range g.owners {
			weight := next.weights[id]
			fits := weight <= left || !moved
			room := next.loads[to]+weight <= most || !careful
			if next.owners[id] != to && fits && room {
				next.give(id, to)
				left -= weight
				moved = true
			}
		}
		if moved {
			break
		}
	}
	return next
}
