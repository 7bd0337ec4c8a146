package route

import (
	"cmp"
	"slices"

	"github.com/tarnhq/tarn/internal/state/topic"
)

// Lanes move when a writer is more than startSkew from the mean, and then
// until none is more than stopSkew from it.
const startSkew, stopSkew = 0.25, 0.08

func (s *spread) meanLoad() float64 {
	total := 0
	for _, load := range s.loads {
		total += load
	}
	return float64(total) / float64(len(s.writers))
}

// addBallast makes a writer that may take only a share count as having the rest already.
func (s *spread) addBallast() (remove func()) {
	whole := int(s.meanLoad())
	add := func(sign int) {
		for _, w := range s.writers {
			s.loads[w] += sign * whole * s.unfit(w) / 100
		}
	}
	add(1)
	return func() { add(-1) }
}

// balance moves as few lanes as it can to even out the writers' loads.
func (s *spread) balance() {
	removeBallast := s.addBallast()
	defer removeBallast()
	mean := s.meanLoad()
	within := func(skew float64, from, to int) bool {
		return float64(s.loads[from]) <= mean*(1+skew) && float64(s.loads[to]) >= mean*(1-skew)
	}
	heaviestFirst := slices.Clone(s.writers)
	to := s.lightest()
	for skew, moves := startSkew, 0; moves < len(s.owners); skew, moves = stopSkew, moves+1 {
		if float64(s.loads[to]) >= mean*(1-stopSkew) {
			to = s.lightest() // otherwise go on filling it, so that it gets a run
		}
		slices.SortStableFunc(heaviestFirst, func(a, b int) int { return s.byLoad(b, a) })
		// A writer whose one lane is too hot can shed nothing; others still may.
		id := nobody
		for i := 0; id == nobody && i < len(heaviestFirst) && !within(skew, heaviestFirst[i], to); i++ {
			id = s.pick(heaviestFirst[i], to)
		}
		switch {
		case id != nobody:
			s.give(id, to)
		case to == s.lightest():
			return
		default:
			to = s.lightest()
		}
	}
}

// pick returns the lane whose move would narrow the gap between two writers
// and break up runs the least, or nobody.
func (s *spread) pick(from, to int) int {
	best, bestScore := nobody, -1
	for id, owner := range s.owners {
		if owner != from || s.weights[id] > (s.loads[from]-s.loads[to])*3/4 {
			continue
		}
		score := 0
		for _, next := range []int{id - 1, id + 1} {
			switch {
			case next < 0 || next == len(s.owners):
				score++
			case s.owners[next] == to:
				score += 3
			case s.owners[next] != from:
				score++
			}
		}
		if score > bestScore {
			best, bestScore = id, score
		}
	}
	return best
}

// repack cuts the row of lanes into one part for each writer, all of about one weight, so that
// each topic lies on as few as it can. A part goes to the writer that has most of it already.
func (s *spread) repack() {
	parts := s.cut()
	type overlap struct{ part, writer, weight int }
	var overlaps []overlap
	for part, lanes := range parts {
		held := make([]int, len(s.candidates))
		for _, id := range lanes {
			held[s.owners[id]] += s.weights[id]
		}
		for _, w := range s.writers {
			overlaps = append(overlaps, overlap{part, w, held[w]})
		}
	}
	slices.SortStableFunc(overlaps, func(a, b overlap) int { return cmp.Compare(b.weight, a.weight) })
	taken := make([]bool, len(s.candidates))
	for _, o := range overlaps {
		if taken[o.writer] || parts[o.part] == nil {
			continue
		}
		for _, id := range parts[o.part] {
			s.give(id, o.writer)
		}
		taken[o.writer] = true
		parts[o.part] = nil
	}
}

// cut divides the lanes, in order, into as many parts as there are writers, or fewer.
func (s *spread) cut() (parts [][]int) {
	left := s.meanLoad() * float64(len(s.writers))
	var share, filled float64 // of the last part
	for id := range s.owners {
		weight := float64(s.weights[id])
		if full := filled+weight/2 > share; len(parts) == 0 || full && len(parts) < len(s.writers) {
			share = left / float64(len(s.writers)-len(parts))
			filled = 0
			parts = append(parts, nil)
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], id)
		filled += weight
		left -= weight
	}
	return parts
}

// fanOut is how many writers the average event's topic lies on, and so how many
// requests its producer makes where one would do.
func (s *spread) fanOut(traffic []int32) float64 {
	type placement struct {
		topic  *topic.Topic
		writer int
	}
	seen := map[placement]bool{}
	writers := map[*topic.Topic]int{}
	for id, owner := range s.owners {
		p := placement{s.tenant(id), owner}
		if !seen[p] {
			seen[p] = true
			writers[p.topic]++
		}
	}
	var sum, events float64
	for id, t := range traffic {
		sum += float64(t) * float64(writers[s.tenant(id)])
		events += float64(t)
	}
	return sum / max(events, 1)
}

// movedFrom returns the weight of the lanes that had other owners.
func (s *spread) movedFrom(owners []int) (weight int) {
	for id, owner := range s.owners {
		if owner != owners[id] {
			weight += s.weights[id]
		}
	}
	return weight
}
