package route

// A segment makes one entry in the catalog for each band that it has blocks of, and one GET for
// each reader of that band. So a band's lanes go to one writer, unless that would leave the
// writers uneven. See journal/routing-by-band.md.

import (
	"iter"
	"slices"

	"github.com/tarnhq/tarn/internal/state/lane"
)

// gatherSkew is how far from the mean a writer may be taken to keep a band whole. It is so far
// below startSkew that the noise of the traffic does not have the band split again.
const gatherSkew = 0.14

// A stretch is the lanes of a spread from first up to end, which is not among them.
type stretch struct{ first, end int }

func (s *spread) bandOf(id int) lane.Band { return s.lanes[id].Band() }

func (s *spread) lanesOf(band lane.Band) stretch {
	first, _ := slices.BinarySearch(s.lanes, band.FirstLane())
	end, _ := slices.BinarySearch(s.lanes, (band + 1).FirstLane())
	return stretch{first, end}
}

// bands yields the bands in use, in order.
func (s *spread) bands() iter.Seq2[lane.Band, stretch] {
	return func(yield func(lane.Band, stretch) bool) {
		for id := 0; id < len(s.lanes); {
			band := s.bandOf(id)
			lanes := s.lanesOf(band)
			if !yield(band, lanes) {
				return
			}
			id = lanes.end
		}
	}
}

// ownersOf returns the writers that have some of the lanes, in the order of their first.
func (s *spread) ownersOf(lanes stretch) (owners []int) {
	for _, owner := range s.owners[lanes.first:lanes.end] {
		if !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

// mainOwner returns the writer with the most of the lanes, or of equals the first to have that many.
func (s *spread) mainOwner(lanes stretch) int {
	counts := map[int]int{}
	main := nobody
	for _, owner := range s.owners[lanes.first:lanes.end] {
		counts[owner]++
		if counts[owner] > counts[main] {
			main = owner
		}
	}
	return main
}

// entries returns how many entries are made when every writer flushes once.
func (s *spread) entries() (n int) {
	for _, lanes := range s.bands() {
		n += len(s.ownersOf(lanes))
	}
	return n
}

// gather gives each band that is split to fewer writers, where they stay even enough.
func (s *spread) gather() {
	removeBallast := s.addBallast()
	defer removeBallast()
	for _, lanes := range s.bands() {
		to := s.mainOwner(lanes)
		for _, from := range s.ownersOf(lanes) {
			if from != to {
				s.handOverIfEven(lanes, from, to)
			}
		}
	}
}

// handOverIfEven moves all that one writer has of the lanes to another, or nothing.
func (s *spread) handOverIfEven(lanes stretch, from, to int) {
	weight := 0
	for id := lanes.first; id < lanes.end; id++ {
		if s.owners[id] == from {
			weight += s.weights[id]
		}
	}
	mean := s.meanLoad()
	if float64(s.loads[to]+weight) > mean*(1+gatherSkew) || float64(s.loads[from]-weight) < mean*(1-gatherSkew) {
		return
	}
	for id := lanes.first; id < lanes.end; id++ {
		if s.owners[id] == from {
			s.give(id, to)
		}
	}
}

// firstRun returns how many neighbouring lanes of a new big topic a writer gets, if there are
// writers enough. It divides a band. A zone's writers take only its part of the events.
func (p pool) firstRun() int {
	run := minRun
	for run < minRun*p.zones && run < lane.BandLanes {
		run *= 2
	}
	return run
}

// runs divides lanes that have no writer into at most one run for each writer.
func (s *spread) runs(lanes stretch) []stretch {
	// A small topic gets shorter runs, so that it too lies on several writers.
	const wide = 16
	n := lanes.end - lanes.first
	length := s.firstRun()
	for length > 1 && n*max(s.zones, 1) < wide*length {
		length /= 2
	}

	var runs []stretch
	for id := lanes.first; id < lanes.end; id++ {
		if id == lanes.first || int(s.lanes[id])%length == 0 {
			runs = append(runs, stretch{first: id})
		}
		runs[len(runs)-1].end = id + 1
	}
	if len(runs) <= len(s.writers) {
		return runs
	}
	return s.evenRuns(lanes, len(s.writers))
}

// evenRuns divides lanes into runs of about one length, which end with a band where that is near.
func (s *spread) evenRuns(lanes stretch, count int) (runs []stretch) {
	n := lanes.end - lanes.first
	// Both ends of a run may shift by this much.
	leeway := int(gatherSkew / 2 * float64(n) / float64(count))
	first := lanes.first
	for run := 1; run < count; run++ {
		end := lanes.first + n*run/count
		band := s.lanesOf(s.bandOf(end))
		if end-band.first <= min(leeway, band.end-end) {
			end = band.first
		} else if band.end-end <= leeway {
			end = band.end
		}
		runs = append(runs, stretch{first, end})
		first = end
	}
	return append(runs, stretch{first, lanes.end})
}

// writerFor returns the writer for a run that has none: the one that has the lane before it in its
// band, unless that would become the heaviest, or else the lightest.
func (s *spread) writerFor(run stretch) int {
	if run.first == 0 || s.bandOf(run.first-1) != s.bandOf(run.first) {
		return s.lightest()
	}
	neighbour := s.owners[run.first-1]
	load := s.loads[neighbour]
	for _, weight := range s.weights[run.first:run.end] {
		load += weight
	}
	if load > slices.Max(s.loads) {
		return s.lightest()
	}
	return neighbour
}
