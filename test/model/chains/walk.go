package chains

func (m Chain) walkSteps(s *chainState, next step[chainState]) {
	switch s.walk.stage {
	case idle:
		m.beginSteps(s, next)
	case ended:
		next("the walk lists the links", 0, func(s *chainState) {
			s.walk.stage = linksListed
			for k, l := range s.links {
				s.walk.linkListed[k] = l.stored && (k == 0 || !m.Stale)
				if m.Keys && m.Stale {
					s.walk.linkListed[k] = s.shown[k]
				}
			}
		})
	case linksListed:
		next("the walk lists the segments", 0, func(s *chainState) {
			s.walk.stage = walking
			for n, g := range s.segments {
				s.walk.seen[n] = g.stored&^s.walk.unreachable != 0 && g.generation >= s.walk.from && !m.Stale
				s.walk.covers[n] = s.walk.seen[n]
			}
		})
	case walking:
		if !m.askForLinks(s, next) && !m.askForSegments(s, next) {
			next("the walk ends", 0, m.endWalk)
		}
	}
}

func (m Chain) beginSteps(s *chainState, next step[chainState]) {
	for bucket := range m.places() {
		if bucket > 0 && !m.Buckets {
			break
		}
		next("a walk begins; of three buckets it would miss number", bucket, func(s *chainState) {
			s.walk.stage = ended
			// A walk of keys does not know how far the catalog log is.
			if !m.Keys {
				s.walk.from = s.horizon
			}
			s.walk.endMarks = m.keeps(EndMarksFirst) && !m.Stale
			if m.Buckets {
				s.walk.unreachable = 1 << bucket
			}
			for n, g := range s.segments {
				s.walk.owed[n] = m.Stale && g.counts
			}
		})
	}
}

// endWalk lists the segments once more, and keeps all that it has seen.
func (m Chain) endWalk(s *chainState) {
	ended := walk{stage: done, endMarks: true, owed: s.walk.owed}
	for n, g := range s.segments {
		isListed := g.stored&^s.walk.unreachable != 0 && !m.Stale
		ended.found[n] = s.walk.seen[n] || isListed
	}
	s.walk = ended
}

// askForLinks offers the requests for links that are left, and reports whether there are any.
func (m Chain) askForLinks(s *chainState, next step[chainState]) (busy bool) {
	w := &s.walk
	isListed := func(k int) bool { return w.linkListed[k] }
	for k := range m.Links {
		toRead := w.linkListed[k] && !m.isSpent(s, k, w.from, isListed)
		toTake := !w.linkListed[k] && k > 0 && w.linkRead[k-1] && m.keeps(NextLink)
		if w.linkAsked[k] || !toRead && !toTake {
			continue
		}
		busy = true
		next("the walk asks for link", k, func(s *chainState) {
			s.walk.linkAsked[k] = true
			s.walk.linkRead[k] = s.links[k].stored
			s.linkFences[k] = toTake && !s.links[k].stored && !m.Stale
		})
	}
	return busy
}

// wants reports whether the walk knows of something that covers a number in a generation.
func (m Chain) wants(s *chainState, n int, generation int8) bool {
	afterAnchor := n > 0 && m.follows(s.segments[n-1].generation, generation)
	for k, l := range s.links {
		isNamed := int(l.names) == n && s.segments[n].generation == generation
		if s.walk.linkRead[k] && (isNamed || int(l.names) == n-1 && afterAnchor) {
			return true
		}
	}
	return afterAnchor && s.walk.covers[n-1]
}

// askForSegments is askForLinks for segments.
func (m Chain) askForSegments(s *chainState, next step[chainState]) (busy bool) {
	for n := range m.Segments {
		for generation := s.walk.from; generation < generations; generation++ {
			if s.walk.seen[n] || !m.wants(s, n, generation) {
				continue
			}
			for late := range int8(2) {
				if late == 0 || m.Late && m.keeps(LateNames) {
					busy = m.askForCopies(s, n, generation, late, next) || busy
				}
			}
		}
	}
	return busy
}

func (m Chain) askForCopies(s *chainState, n int, generation, late int8, next step[chainState]) (busy bool) {
	asked := s.walk.asked[n][generation][late]
	if asked != 0 && !m.keeps(EveryCopy) {
		return false
	}
	for i := range m.places() {
		place := places(1) << i
		if (asked|s.walk.unreachable)&place != 0 {
			continue
		}
		busy = true
		next("the walk asks for a name of segment", n, func(s *chainState) {
			s.walk.asked[n][generation][late] |= place
			g := s.segments[n]
			if g.stored&place != 0 && g.generation == generation && g.late == late {
				s.walk.seen[n] = true
				s.walk.covers[n] = m.keeps(FoundCovers)
			} else if !m.Stale {
				s.fences[n][generation][late] |= place
			}
		})
	}
	return busy
}
