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
	// minRun is the fewest neighbouring lanes of a new big topic that a broker gets. See firstRun.
	minRun = 4
)

// A pool is the brokers that may be given the lanes of one zone's clients.
type pool struct {
	zone       string
	zones      int      // how many pools like this one share the events
	candidates []Broker // by id; never empty
	// capacity is the events a second that one writer should take. Zero means that all write.
	capacity int
	// shares has the percentage of a writer's load that a broker may take, if it is not 100.
	shares map[int32]int
}

// A spread gives each lane to one of a pool's brokers.
//
// Neighbouring lanes stay together where they can: a compactor then reads them
// from a segment with one GET, and a producer talks to fewer brokers.
type spread struct {
	pool
	topics  *topic.Set
	lanes   []lane.ID // those in use, in order. Elsewhere in this type a lane is an index into them.
	writers []int     // those of candidates that may be given lanes, in order
	owners  []int     // for each lane, into candidates; nobody only while the spread is made
	weights []int     // for each lane
	loads   []int     // for each candidate
	// shortHanded says that a writer of the plan is away, and no spare took its place.
	shortHanded bool
}

// spread follows p, and finds a broker for each lane whose own is away or that
// is newer than p. Every broker gets the same answer, so a new topic or a dead
// broker waits for nobody.
func (p *plan) spread(from pool, topics *topic.Set, lanes []lane.ID) *spread {
	s := &spread{pool: from, topics: topics, lanes: lanes}
	s.owners = slices.Repeat([]int{nobody}, len(s.lanes))
	s.follow(p.ownersFor(s.zone, s.lanes))
	s.weigh(p.trafficFor(s.lanes), idleWeight)

	// A topic's lanes are placed without a look at later ones, so a new topic moves no others.
	for first := 0; first < len(s.owners); {
		n := 0
		for first+n < len(s.owners) && s.owners[first+n] == nobody && s.tenant(first+n) == s.tenant(first) {
			n++
		}
		if n > 0 {
			// Nobody knows yet what a new topic will bring, so a big one starts wide.
			s.enlist(max(s.fewestWriters(), min(n, 2), len(s.writers)+n/s.firstRun()))
			s.place(first, n)
		}
		first += max(n, 1)
	}
	return s
}

// follow gives each lane its planned broker. All the lanes of one that is away go to one spare.
func (s *spread) follow(planned []int32) {
	inUse := map[int32]bool{}
	for _, owner := range planned {
		if owner != nobody {
			inUse[owner] = true
		}
	}
	index := map[int32]int{}
	for i, b := range s.candidates {
		if inUse[b.ID] || s.capacity == 0 {
			index[b.ID] = i
			s.writers = append(s.writers, i)
		}
	}
	for id, owner := range planned {
		if !inUse[owner] {
			continue
		}
		if _, known := index[owner]; !known {
			index[owner] = s.recruit()
		}
		s.owners[id] = index[owner]
		s.shortHanded = s.shortHanded || s.owners[id] == nobody
	}
}

func (s *spread) tenant(id int) *topic.Topic { return s.topics.Tenants(s.lanes[id])[0].Topic }

// weigh sets each lane's weight to idle more than its traffic.
func (s *spread) weigh(traffic []int32, idle int) {
	s.weights = make([]int, len(s.owners))
	s.loads = make([]int, len(s.candidates))
	for id, owner := range s.owners {
		s.weights[id] = idle + int(traffic[id])
		if owner != nobody {
			s.loads[owner] += s.weights[id]
		}
	}
}

// place deals n neighbouring lanes out in runs, each to the lightest writer.
func (s *spread) place(first, n int) {
	removeBallast := s.addBallast()
	defer removeBallast()
	runs := s.runs(stretch{first, first + n})
	for i, run := range runs {
		to := s.lightest()
		if i == 0 {
			to = s.writerFor(run)
		} else if i == 1 {
			to = s.lightestApart(s.owners[first]) // see scatter.go
		}
		for id := run.first; id < run.end; id++ {
			s.give(id, to)
		}
	}
}

func (s *spread) byLoad(a, b int) int { return cmp.Compare(s.loads[a], s.loads[b]) }

func (s *spread) lightest() int { return slices.MinFunc(s.writers, s.byLoad) }

func (s *spread) give(id, to int) {
	if from := s.owners[id]; from != nobody {
		s.loads[from] -= s.weights[id]
	}
	s.owners[id] = to
	s.loads[to] += s.weights[id]
}

func (s *spread) clone() *spread {
	c := *s
	c.writers = slices.Clone(s.writers)
	c.owners = slices.Clone(s.owners)
	c.loads = slices.Clone(s.loads)
	return &c
}

// ids returns the spread as a plan holds it.
func (s *spread) ids() []int32 {
	ids := make([]int32, len(s.owners))
	for id, owner := range s.owners {
		ids[id] = s.candidates[owner].ID
	}
	return ids
}
