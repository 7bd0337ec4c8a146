package route

import (
	"cmp"
	"slices"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	anyZone = ""
	nobody  = -1

	// idleWeight is what a lane weighs besides its traffic, in events a second.
	// It spreads idle lanes by count, and drowns the noise of a quiet cluster.
	idleWeight = 100
	// minRun is the fewest neighbouring lanes of a big topic that a broker gets.
	minRun = 4

	// Lanes move when a broker is more than startSkew from the mean, and then
	// until none is more than stopSkew from it.
	startSkew, stopSkew = 0.25, 0.08
)

// A plan is where lanes belong. See docs/formats/routes.md.
type plan struct {
	Owners  map[string][]int32 // for each zone and lane, a broker's id or nobody
	Weights []int32            // for each lane, its traffic when the plan was made
}

// A spread gives each lane to one of a zone's brokers.
//
// Neighbouring lanes stay together where they can: a compactor then reads them
// from a segment with one GET, and a producer talks to fewer brokers.
type spread struct {
	topics     *topic.Set
	candidates []Broker
	owners     []int // for each lane, into candidates; nobody if it is dead
	weights    []int // for each lane
	loads      []int // for each candidate
}

// spread follows p, and finds a broker for each lane whose own is away or that
// is newer than p. Every broker gets the same answer, so a new topic or a dead
// broker waits for nobody.
func (p *plan) spread(zone string, brokers []Broker, topics *topic.Set) *spread {
	s := &spread{topics: topics, owners: slices.Repeat([]int{nobody}, int(topics.Lanes()))}
	index := map[int32]int{}
	for _, b := range brokers {
		if zone == anyZone || b.Zone == zone {
			index[b.ID], s.candidates = len(s.candidates), append(s.candidates, b)
		}
	}
	for id, owner := range p.Owners[zone] {
		if i, present := index[owner]; present && id < len(s.owners) && !topics.Dead(lane.ID(id)) {
			s.owners[id] = i
		}
	}
	s.weigh(p.Weights)

	for first := 0; first < len(s.owners); {
		n := 0
		for first+n < len(s.owners) && s.homeless(first+n) && s.tenant(first+n) == s.tenant(first) {
			n++
		}
		s.place(first, n)
		first += max(n, 1)
	}
	return s
}

func (s *spread) homeless(id int) bool { return s.owners[id] == nobody && !s.topics.Dead(lane.ID(id)) }

func (s *spread) tenant(id int) *topic.Topic {
	if tenants := s.topics.Tenants(lane.ID(id)); len(tenants) > 0 {
		return tenants[0].Topic
	}
	return nil
}

// weigh sets the lanes' weights. One that has none is taken to be average.
func (s *spread) weigh(traffic []int32) {
	sum := 0
	for _, t := range traffic {
		sum += int(t)
	}
	s.weights, s.loads = make([]int, len(s.owners)), make([]int, len(s.candidates))
	for id, owner := range s.owners {
		if s.weights[id] = idleWeight + sum/max(len(traffic), 1); id < len(traffic) {
			s.weights[id] = idleWeight + int(traffic[id])
		}
		if owner != nobody {
			s.loads[owner] += s.weights[id]
		}
	}
}

// place deals n neighbouring lanes out in runs, each to the lightest broker.
func (s *spread) place(first, n int) {
	runs := min(len(s.candidates), n/max(1, min(minRun, n/16)))
	for run := range runs {
		to := s.lightest()
		for id := first + n*run/runs; id < first+n*(run+1)/runs; id++ {
			s.give(id, to)
		}
	}
}

func (s *spread) lightest() int { return slices.Index(s.loads, slices.Min(s.loads)) }

func (s *spread) give(id, to int) {
	if from := s.owners[id]; from != nobody {
		s.loads[from] -= s.weights[id]
	}
	s.owners[id] = to
	s.loads[to] += s.weights[id]
}

// balance moves as few lanes as it can to even out the loads.
func (s *spread) balance() {
	total := 0
	for _, load := range s.loads {
		total += load
	}
	mean := float64(total) / float64(len(s.loads))
	within := func(skew float64, from, to int) bool {
		return float64(s.loads[from]) <= mean*(1+skew) && float64(s.loads[to]) >= mean*(1-skew)
	}
	heaviestFirst := make([]int, len(s.loads))
	for i := range heaviestFirst {
		heaviestFirst[i] = i
	}
	// A broker whose one lane is too hot can shed nothing; others still may.
	to := s.lightest()
	for skew, moves := startSkew, 0; moves < len(s.owners); skew, moves = stopSkew, moves+1 {
		if float64(s.loads[to]) >= mean*(1-stopSkew) {
			to = s.lightest() // otherwise go on filling it, so that it gets a run
		}
		slices.SortStableFunc(heaviestFirst, func(a, b int) int { return cmp.Compare(s.loads[b], s.loads[a]) })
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

// pick returns the lane whose move would narrow the gap between two brokers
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

// ids returns the spread as a plan holds it.
func (s *spread) ids() []int32 {
	ids := slices.Repeat([]int32{nobody}, len(s.owners))
	for id, owner := range s.owners {
		if owner != nobody {
			ids[id] = s.candidates[owner].ID
		}
	}
	return ids
}
