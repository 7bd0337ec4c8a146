package route

import (
	"math"
	"slices"
)

const (
	// Spares are recruited when the writers have this many times their capacity. They are released
	// when fewer would have no more than their capacity, so a steady load changes nothing.
	recruitAbove = 1.25
	// With fewer spares than one for so many writers, an overloaded pool would lose more by the moves than it gains.
	writersPerUsefulSpare = 6
	// releaseBelow keeps a slow decline from moving lanes for the sake of one writer in fifty.
	releaseBelow = 0.87
	// With --writers auto, no lane moves for balance until a writer has this share of its capacity.
	balanceAbove = 0.6
	// idleShare is how much of the writers' capacity all the idle lanes weigh together.
	idleShare = 0.1

	// A release gives a writer no more than trialGrowth times what one is known to carry, so
	// a capacity that is set too high is found by a small overload. Any writer is taken to
	// carry safeShare of its capacity.
	trialGrowth = 4.0 / 3
	safeShare   = 1.0 / 16

	// Topics are packed anew when they, or the bands, lie on this many times the writers that they need,
	repackAbove = 1.4
	// and there are at least this many events a second to gain by it.
	repackEvents = 10_000
)

// An outlook is what the planner knows about one pool, beside the routing.
type outlook struct {
	traffic []int32 // each lane's events a second, at their highest of late
	// demand is the load that has lasted, and peak the highest of late. See gauge.
	demand, peak int
	// proven is the highest mean load that the writers have carried without being full.
	proven int
	// short is what full writers call for.
	short shortage
	// anyFull says that some writer of the cluster is. A move costs every client a refresh of its metadata.
	anyFull bool
	// overloaded says that the cluster as a whole is short of processors.
	overloaded bool
	// watched says that peak covers long enough for writers to be released.
	watched bool
	// settled says that the brokers have stayed the same for settleTime.
	settled bool
	// rested says that no lane has moved for restTime.
	rested bool
}

// replan returns where lanes should go next, or s if they should stay. It is a pure function.
// Only a lack of writers is urgent. All else waits for calm, so that lanes move seldom.
func (s *spread) replan(o outlook) (_ *spread, urgent bool) {
	if len(s.lanes) == 0 {
		return s, false
	}
	next := s.clone()
	needed, enough := s.writersNeeded(o), s.writersToKeep(o)
	urgent = needed > len(s.writers) && len(s.candidates)-len(s.writers) >= len(s.writers)/writersPerUsefulSpare
	switch {
	case urgent:
		next.enlist(needed)
	case !o.settled || !o.rested:
		return s, false
	case needed > len(s.writers):
		next.enlist(needed)
	case s.capacity == 0:
	case len(s.writers) < s.writersFor(min(o.demand, busyEvents, s.capacity)):
		next.enlist(s.writersFor(o.demand))
	case float64(enough) <= releaseBelow*float64(len(s.writers)):
		next.weigh(o.traffic, s.idleWeight(enough))
		next.release(enough)
	default:
		next.disperse()
	}

	next.weigh(o.traffic, s.idleWeight(len(next.writers)))
	resized := len(next.writers) != len(s.writers)
	if resized || float64(slices.Max(next.loads)) > balanceAbove*float64(s.capacity) {
		next.balance()
	}
	// Lanes that lie still are not moved only to keep a band whole.
	if !slices.Equal(next.owners, s.owners) {
		next.gather()
	}
	next.scatter(s.owners, o.traffic)
	// A pool that has far too many writers is packed when they are released.
	aboutRight := len(s.writers) <= 2*s.writersFor(o.demand)
	if resized || o.demand >= repackEvents && aboutRight && !o.anyFull {
		next = next.packedIfWorthIt(s.owners, o.traffic)
	}
	if slices.Equal(next.owners, s.owners) {
		return s, false
	}
	return next, urgent
}

// writersNeeded returns how many writers an overload calls for, or zero if there is none.
func (s *spread) writersNeeded(o outlook) int {
	switch {
	case o.short.capacity > 0:
		atLearned := (o.demand + o.short.capacity - 1) / o.short.capacity
		return min(max(o.short.writers, atLearned), len(s.lanes), len(s.candidates))
	case float64(o.demand) > recruitAbove*float64(s.capacity*len(s.writers)):
		return s.writersFor(o.demand)
	}
	return 0
}

// writersToKeep returns how few writers the next release may leave.
func (s *spread) writersToKeep(o outlook) int {
	// Writers that have never had traffic cost nothing, and nothing says how many it will need.
	if !o.watched || o.proven == 0 || s.capacity == 0 {
		return len(s.writers)
	}
	trusted := max(trialGrowth*float64(o.proven), safeShare*float64(s.capacity))
	return max(s.writersFor(o.peak), int(math.Ceil(float64(o.peak)/trusted)))
}

// writersFor returns how many writers a load needs, in events a second.
func (s *spread) writersFor(load int) int {
	if s.capacity == 0 {
		return len(s.candidates)
	}
	needed := max(s.fewestWriters(), (load+s.capacity-1)/s.capacity)
	if load >= busyEvents {
		needed = max(needed, 2) // see scatter.go
	}
	return min(needed, len(s.lanes), len(s.candidates))
}

// idleWeight is what the planner adds to each lane's traffic. Many idle lanes must not look like a writer's load.
func (s *spread) idleWeight(writers int) int {
	if s.capacity == 0 {
		return idleWeight
	}
	return 1 + int(idleShare*float64(s.capacity*writers)/float64(len(s.owners)))
}

// packedIfWorthIt chooses between s, which moves few lanes from their former owners, and a
// layout made afresh. Small moves scatter topics, so now and then a large one gathers them.
func (s *spread) packedIfWorthIt(former []int, traffic []int32) *spread {
	packed := s.clone()
	packed.owners = slices.Clone(former)
	packed.weigh(traffic, s.idleWeight(len(s.writers)))
	packed.repack()
	packed.balance()
	packed.gather()
	packed.scatter(former, traffic)

	scattered := s.fanOut(traffic) > repackAbove*packed.fanOut(traffic) || float64(s.entries()) > repackAbove*float64(packed.entries())
	// As when the writers double: half the lanes move either way.
	free := packed.movedFrom(former) <= s.movedFrom(former)*5/4
	if scattered || free {
		return packed
	}
	return s
}
