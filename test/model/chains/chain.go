package chains

import (
	"fmt"
	"math/bits"
)

// The rules of a writer.
const (
	IfAbsent            Rule = "a PUT creates its object only if the name is free"
	OwnBytes            Rule = "a refused PUT counts only if the name holds its own bytes"
	Covered             Rule = "a segment counts only once it is covered"
	CountedCovers       Rule = "only a segment that counts covers the next"
	SameGeneration      Rule = "it covers only segments of its own generation"
	LinksInOrder        Rule = "a link is sent only once the one before counts"
	LeaseCheckAfterLink Rule = "the first link counts only after a lease check that finds no end mark"
	Life                Rule = "a chain names no segment beyond its life"
	Quorum              Rule = "a segment counts only once two of three buckets have it"
)

// The rules of a restore, and of a roll-forward's search.
const (
	EndMarksFirst Rule = "a restore stores its end marks before it lists"
	EveryCopy     Rule = "a walk asks for every copy, or in two of three buckets"
	LateNames     Rule = "it asks for the names of late claims too"
	NextLink      Rule = "it asks for the link after the last"
	FoundCovers   Rule = "it goes on from a segment that it finds by name"
)

// The rules of the sweep.
const (
	KeepFences    Rule = "the sweep never deletes a fence"
	KeepLastLink  Rule = "it keeps a chain's last link until the horizon has passed the chain's life"
	KeepLiveLinks Rule = "it keeps a link until the horizon has passed its segments"
	JudgeFirst    Rule = "it checks for a restore after it has listed"
)

const (
	maxSegments = 3
	maxLinks    = 3
	// The chain is born in generation 0, and may name segments up to generation life. The window is one number.
	life        = 1
	generations = life + 2
)

// A Chain is the bounds of one search: a writer, the sweeps of the old and the new cluster, and a walk.
type Chain struct {
	Segments, Links int
	// Generations is how many the writer may use, in any order of time.
	Generations int

	Hedged  bool // a segment may land under two names, and one will do
	Buckets bool // it goes to three buckets, two must have it, and the walk cannot reach one
	Late    bool // it may have the name of a late claim
	Sweep   bool // the horizon rises, and both clusters delete what they may
	// Stale replaces the restore by a roll-forward, whose listings show nothing but the first link.
	Stale bool

	// Keys makes the segments offset records. A generation is then a ceiling on revisions, and the horizon is the first revision that the catalog log lacks.
	Keys bool
	// LogObjects goes with Keys. It makes them log objects, which have no numbers, so that none covers another.
	LogObjects bool

	Without Rule
}

func (m Chain) keeps(rule Rule) bool { return m.Without != rule }

// places is a set of a segment's copies, or of its buckets.
type places uint8

func (m Chain) places() int {
	switch {
	case m.Buckets:
		return 3
	case m.Hedged:
		return 2
	}
	return 1
}

type segment struct {
	generation    int8
	revision      int8   // of an offset record's commits
	late          int8   // 1 for the name of a late claim
	stored, heard places // which have it now, and which the writer knows to have taken it
	counts        bool
	acknowledged  bool
	doomed        bool // the old sweep may delete it at any time; it was folded if it was acknowledged
	folded        bool
}

type link struct {
	names                 int8 // a segment
	stored, heard, counts bool
	doomed                bool
}

// The stages of a walk.
const (
	idle int8 = iota
	ended
	linksListed
	walking
	done
)

// A walk is a restore's, which takes free names, or a roll-forward's, which only asks.
type walk struct {
	stage       int8
	from        int8   // the horizon that it knows
	unreachable places // a bucket
	endMarks    bool

	linkListed, linkRead, linkAsked [maxLinks]bool
	seen, covers                    [maxSegments]bool
	asked                           [maxSegments][generations][2]places

	found [maxSegments]bool // what it has in the end
	owed  [maxSegments]bool // what counted when a roll-forward began
}

type chainState struct {
	named, drafted int8
	segments       [maxSegments]segment
	links          [maxLinks]link
	horizon        int8
	shown          [maxLinks]bool // what a stale listing of a chain of keys has
	mayJudge       bool           // the old sweep has checked for a restore, and has yet to list

	fences     [maxSegments][generations][2]places
	linkFences [maxLinks]bool
	walk       walk
}

// Search visits every state.
func (m Chain) Search() Result {
	return search(func(s *chainState, next step[chainState]) {
		// Nobody sees a name before its PUT, so the writer may as well choose them all first.
		if int(s.named) < m.Segments {
			m.nameSteps(s, next)
			return
		}
		m.segmentSteps(s, next)
		m.linkSteps(s, next)
		m.walkSteps(s, next)
		if m.Sweep {
			m.sweepSteps(s, next)
		}
		if m.Keys && m.Stale {
			next("the listing catches up", 0, (*chainState).refreshListing)
		}
	}, m.check)
}

func (m Chain) check(s *chainState) error {
	for n, g := range s.segments {
		owed := g.acknowledged && !g.folded
		if m.Stale {
			owed = s.walk.owed[n]
		}
		if m.Keys {
			owed = m.owesRecord(s, n)
		}
		if s.walk.stage == done && owed && !s.walk.found[n] {
			return fmt.Errorf("segment %d is acknowledged, and the walk has missed it", n)
		}
	}
	return nil
}

// follows reports whether a segment of one generation covers the next number in another.
func (m Chain) follows(earlier, later int8) bool {
	if m.LogObjects {
		return false
	}
	return later == earlier || later == earlier+1 && !m.keeps(SameGeneration)
}

// isCovered is the writer's rule.
func (m Chain) isCovered(s *chainState, n int) bool {
	afterOwn := n > 0 && m.follows(s.segments[n-1].generation, s.segments[n].generation)
	for _, l := range s.links[:s.drafted] {
		if l.counts && (int(l.names) == n || int(l.names) == n-1 && afterOwn) {
			return true
		}
	}
	if afterOwn && (s.segments[n-1].counts || s.segments[n-1].heard != 0 && !m.keeps(CountedCovers)) {
		return true
	}
	// Without the rule, having registered is enough.
	return s.links[0].counts && !m.keeps(Covered)
}

func (m Chain) nameSteps(s *chainState, next step[chainState]) {
	for generation := range m.Generations {
		if generation > life && m.keeps(Life) {
			break
		}
		if m.Keys {
			m.nameRecordSteps(int8(generation), next)
			continue
		}
		for late := range int8(2) {
			if late == 1 && !m.Late {
				break
			}
			next("the writer names the next segment, in generation", generation, func(s *chainState) {
				s.segments[s.named] = segment{generation: int8(generation), late: late}
				s.named++
			})
		}
	}
}

func (m Chain) segmentSteps(s *chainState, next step[chainState]) {
	quorum := 1
	if m.Buckets && m.keeps(Quorum) {
		quorum = 2
	}
	for n, g := range s.segments[:s.named] {
		for i := range m.places() {
			m.putSteps(s, n, places(1)<<i, next)
		}
		if bits.OnesCount8(uint8(g.heard)) >= quorum && m.isCovered(s, n) {
			next("the writer counts segment", n, func(s *chainState) { s.segments[n].counts = true })
		}
		if g.counts && g.generation >= s.horizon && !m.Keys {
			next("the old catalog commits segment", n, func(s *chainState) { s.segments[n].acknowledged = true })
		}
	}
}

// putSteps lands one attempt. One that finds its own bytes there is the same as one that stores them.
// A lost reply needs no step of its own, since the writer may leave what it has heard unused.
func (m Chain) putSteps(s *chainState, n int, place places, next step[chainState]) {
	g := s.segments[n]
	if isFenced := s.fences[n][g.generation][g.late]&place != 0; isFenced && m.keeps(IfAbsent) {
		if !m.keeps(OwnBytes) {
			next("the writer takes a refusal for its own segment", n, func(s *chainState) { s.segments[n].heard |= place })
		}
		return
	}
	next("a PUT lands of segment", n, func(s *chainState) {
		s.segments[n].stored |= place
		s.segments[n].heard |= place
	})
}

func (m Chain) linkSteps(s *chainState, next step[chainState]) {
	k := int(s.drafted)
	if k < m.Links && (k == 0 || s.links[k-1].counts || !m.keeps(LinksInOrder)) {
		for n := range int(s.named) {
			next("the writer drafts a link to segment", n, func(s *chainState) {
				s.links[k].names = int8(n)
				s.drafted++
			})
		}
	}
	for k, l := range s.links[:s.drafted] {
		if !s.linkFences[k] {
			next("a PUT lands of link", k, func(s *chainState) {
				s.links[k].stored = true
				s.links[k].heard = true
				s.links[k].counts = s.links[k].counts || k > 0
			})
		}
		if k == 0 && l.heard && (!s.walk.endMarks || !m.keeps(LeaseCheckAfterLink)) {
			next("the writer finds no end mark after link", k, func(s *chainState) {
				s.links[k].counts = true
				if m.Keys && m.Stale {
					s.refreshListing()
				}
			})
		}
	}
}

// linkGeneration is the highest among the segments of a link and of those before it.
func (s *chainState) linkGeneration(k int) (generation int8) {
	for _, l := range s.links[:k+1] {
		generation = max(generation, s.segments[l.names].generation)
	}
	return generation
}

// isSpent is the rule by which the sweep deletes a link, and a walk passes over it.
func (m Chain) isSpent(s *chainState, k int, horizon int8, listed func(int) bool) bool {
	for later := k + 1; later < int(s.drafted); later++ {
		if listed(later) && (s.linkGeneration(later-1) < horizon || !m.keeps(KeepLiveLinks)) {
			return true
		}
	}
	return life < horizon || s.linkGeneration(k) < horizon && !m.keeps(KeepLastLink)
}

func (m Chain) sweepSteps(s *chainState, next step[chainState]) {
	// A roll-forward holds up all stamps, and so the catalog log and its sweep.
	if m.Keys && m.Stale && s.walk.stage != idle {
		return
	}
	if s.horizon < generations-1 {
		next("the old horizon rises to", int(s.horizon)+1, func(s *chainState) { s.horizon++ })
	}
	if !s.walk.endMarks && !m.keeps(JudgeFirst) {
		next("the old sweep finds no restore", 0, func(s *chainState) { s.mayJudge = true })
	}
	// A verdict that a check follows is the same as one that is given before the end marks.
	if !s.walk.endMarks || s.mayJudge {
		next("the old sweep judges all below generation", int(s.horizon), func(s *chainState) {
			for n := range s.segments[:s.named] {
				if g := &s.segments[n]; g.stored != 0 && g.generation < s.horizon {
					g.doomed = true
					g.folded = g.acknowledged
				}
			}
			if m.Keys && m.Stale && m.keeps(NumberBeforeSweep) {
				s.refreshListing()
			}
			isStored := func(k int) bool { return s.links[k].stored }
			for k := range s.links[:s.drafted] {
				s.links[k].doomed = s.links[k].doomed || isStored(k) && m.isSpent(s, k, s.horizon, isStored)
			}
		})
	}

	// A deletion that comes late takes whatever has the name by then. The new cluster may delete any object of the old.
	isOver := s.walk.stage == done
	for n, g := range s.segments[:s.named] {
		if g.doomed || isOver {
			next("a sweep deletes segment", n, func(s *chainState) {
				s.segments[n].stored = 0
				if g.doomed || !m.keeps(KeepFences) {
					s.fences[n][g.generation][g.late] = 0
				}
			})
		}
	}
	for k, l := range s.links[:s.drafted] {
		if l.doomed || isOver {
			next("a sweep deletes link", k, func(s *chainState) {
				s.links[k].stored = false
				s.linkFences[k] = s.linkFences[k] && !l.doomed
			})
		}
	}
}
