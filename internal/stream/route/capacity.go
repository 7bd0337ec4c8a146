package route

import (
	"slices"
	"time"
)

// --writer-events is only a guess at what a writer can take. One that is short of network,
// say, holds its producers back below that, and what gets in then never calls for help. So
// writers also report that they are full, and the planner learns their true capacity from
// what they took in meanwhile. See journal/enough-writers.md.

const (
	// When half of the writers have been full for crowdSamples, nobody knows how much is
	// offered. All brokers then write, and are later narrowed to what is needed.
	crowdSamples = 2
	// A few that are full may be sick, and are given this long to be judged instead.
	loneSamples = 8
	// moveTime is how long clients take to follow a move. A writer is still full until then.
	moveTime = 2 * time.Second

	// fullMargin is the share of what a full writer took that is planned for. The planner
	// lets the mean rise a quarter above that, and one writer a quarter above the mean.
	fullMargin = 0.6
	// A writer that takes less than this share of --writer-events is not held back by its events.
	leastCapacity = 1.0 / 64
	// hotLaneShare is the part of a writer's load from which moving its other lanes is no help.
	hotLaneShare = 0.75

	// What was learned may have passed, so it is raised by relaxStep after each relaxTime.
	relaxStep = 1.25
	relaxTime = time.Hour
)

// writerCapacity returns the events a second that one writer should take, or zero if all write.
func (v *view) writerCapacity() int {
	if v.plan.Capacity > 0 {
		return min(v.capacity, v.plan.Capacity)
	}
	return v.capacity
}

// A shortage is what the full writers of one pool call for.
type shortage struct {
	capacity int // zero if there is no shortage
	writers  int // the fewest that will do, whatever the load seems to be
}

// A fullWriter is a broker that says that it is full.
type fullWriter struct {
	load, hottest int // the events a second that it takes, in all and in its busiest lane
	samples       int // for how many in a row it has said so
	sum           int // of the loads in those
}

// usualLoad is what the capacity is learned from. A full writer takes its events in waves, and
// the plan would keep the lowest of them for hours.
func (f fullWriter) usualLoad() int { return f.sum / f.samples }

func (s *spread) countFull(full map[int32]fullWriter) (n int) {
	for _, w := range s.writers {
		if full[s.candidates[w].ID].samples > 0 {
			n++
		}
	}
	return n
}

// shortage judges a pool by those of its writers that are full.
func (s *spread) shortage(full map[int32]fullWriter, configured int) shortage {
	least := int(leastCapacity * float64(configured))

	var crowd, lone []int // the loads of full writers
	for _, w := range s.writers {
		f := full[s.candidates[w].ID]
		divisible := float64(f.hottest) < hotLaneShare*float64(f.load)
		if !divisible || f.load < least || s.unfit(w) > 0 {
			continue
		}
		if f.samples >= crowdSamples {
			crowd = append(crowd, f.usualLoad())
		}
		if f.samples >= loneSamples {
			lone = append(lone, f.usualLoad())
		}
	}
	plannedFor := func(loads []int) int {
		slices.Sort(loads)
		return max(int(fullMargin*float64(loads[len(loads)/2])), least, 1)
	}
	switch {
	case len(crowd) > 0 && 2*len(crowd) >= len(s.writers):
		return shortage{capacity: plannedFor(crowd), writers: len(s.candidates)}
	case len(lone) > 0:
		return shortage{capacity: plannedFor(lone), writers: len(s.writers) + len(lone)}
	}
	return shortage{}
}

// noteFull takes in the brokers that say that they are full now.
func (p *planner) noteFull(full map[int32]traffic, now time.Time) {
	before := p.full
	p.full = map[int32]fullWriter{}
	if now.Sub(p.recruited) < moveTime {
		return
	}
	for id, lanes := range full {
		f := fullWriter{samples: before[id].samples + 1}
		for _, events := range lanes {
			f.load += int(events)
			f.hottest = max(f.hottest, int(events))
		}
		f.sum = before[id].sum + f.load
		p.full[id] = f
	}
}

// learn returns the capacity for the next plan, or zero for the configured one. found is the
// least that a shortage has just shown, or zero.
func (p *planner) learn(from *view, found int, now time.Time) int {
	learned := from.plan.Capacity
	switch {
	case found > 0:
		p.learned = now
		// Each change is a write that all brokers follow, so a small one is not made.
		if float64(found)*relaxStep < float64(from.writerCapacity()) {
			learned = found
		}
	case p.learned.IsZero():
		p.learned = now // this broker has just become the planner
	case learned > 0 && now.Sub(p.learned) >= relaxTime:
		p.learned = now
		learned = int(float64(learned)*relaxStep) + 1
	}
	if learned >= from.capacity {
		return 0
	}
	return learned
}
