package route

import (
	"slices"
	"time"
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

	// Topics are packed anew when they, or the bands, lie on this many times the writers that they need,
	repackAbove = 1.4
	// and there are at least this many events a second to gain by it.
	repackEvents = 10_000
)

// An outlook is what the planner knows about one pool, beside the routing.
type outlook struct {
	traffic []int32 // each lane's events a second, at their highest of late
	usual   []int32 // and on average
	// demand is the load that has lasted, and peak the highest of late. See gauge.
	demand, peak int
	// short is what full writers call for.
	short shortage
	// weak is the writers that have just been found so.
	weak []int32
	// anyFull says that some writer of the cluster is. A move costs every client a refresh of its metadata.
	anyFull bool
	// watched is the time that peak covers.
	watched time.Duration
	// settled says that the brokers have stayed the same for settleTime.
	settled bool
	// rested says that no lane has moved for restTime.
	rested bool
}

// replan returns where lanes should go next, or s if they should stay. It is a pure function.
// Only a lack of writers is urgent. All else waits for calm, so that lanes move seldom.
// The writers that a release leaves get their load in steps, so a capacity that is set too high is found by a small overload.
func (s *spread) replan(o outlook) (_ *spread, urgent bool) {
	if len(s.lanes) == 0 {
		return s, false
	}
	next := s.clone()
	needed, enough := s.writersNeeded(o), s.writersFor(o.peak)
	urgent = needed > len(s.writers) && len(s.candidates)-len(s.writers) >= len(s.writers)/writersPerUsefulSpare
	switch {
	case urgent:
		next.enlist(needed)
	case s.farTooWide(o):
		// Among so many brokers one is always coming or going, and no other move is worth making first.
		if !o.rested || o.watched < wideReleaseTime {
			return s, false
		}
		next.weigh(o.traffic, s.idleWeight(enough))
		next.release(enough)
	case !o.settled || !o.rested:
		return s, false
	case needed > len(s.writers):
		next.enlist(needed)
	case s.capacity == 0:
	case len(s.writers) < s.writersFor(min(o.demand, busyEvents, s.capacity)):
		next.enlist(s.writersFor(o.demand))
	case o.watched >= releaseTime && float64(enough) <= releaseBelow*float64(len(s.writers)):
		next.weigh(o.traffic, s.idleWeight(enough))
		next.release(enough)
	default:
		next.disperse()
	}

	next.weigh(o.traffic, s.idleWeight(len(next.writers)))
	resized := len(next.writers) != len(s.writers)
	if resized || s.needsBalance(o.usual) {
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

// needsBalance reports whether the writers are uneven on average. By its highest traffic,
// each writer that has stalled for a second would seem to have too much.
func (s *spread) needsBalance(usual []int32) bool {
	weighed := s.clone()
	weighed.weigh(usual, s.idleWeight(len(s.writers)))
	if float64(slices.Max(weighed.loads)) <= balanceAbove*float64(s.capacity) {
		return false
	}
	weighed.addBallast()
	mean := weighed.meanLoad()
	return float64(slices.Max(weighed.loads)) > (1+startSkew)*mean || float64(weighed.loads[weighed.lightest()]) < (1-startSkew)*mean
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

// farTooWide reports whether a pool that has had traffic has wideSurplus writers more than that needs.
func (s *spread) farTooWide(o outlook) bool {
	return o.watched > 0 && len(s.writers)-s.writersFor(o.peak) >= wideSurplus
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
