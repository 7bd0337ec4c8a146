package model

// sequencerSteps are all that one sequencer may do next. A cut is to give up and open a term again.
func (m Model) sequencerSteps(s *state, i int8, next steps) {
	q := &s.sequencers[i]
	if q.opener.kind == absent {
		hasEra := s.logObject.era == s.catalog.era || !m.keeps(LogObjectOfEra)
		if s.openersMade < m.Openers && hasEra && !s.eras.unverified && !s.catalog.rolling {
			m.openTerm(next.step("a sequencer sends an opener for position", s.catalog.head+1), i)
		}
		return
	}
	next.step("the sequencer gives up term", q.opener.position).sequencers[i] = sequencer{}
	if s.eras.unverified {
		return
	}

	if q.known < min(q.tentative.head, s.catalog.head) && q.owns(s.catalog.entries[q.known]) {
		next.step("its sequencer learns of the commit of position", q.known+1).sequencers[i].known++
	}
	opened := q.known >= q.opener.position
	if opened && q.known < q.tentative.head && !m.keeps(OneClaim) {
		committed := s.catalog.upTo(q.known)
		next.step("the sequencer drops its claims, and stays in term", q.opener.position).sequencers[i].tentative = committed.band()
	}
	if (opened || !m.keeps(OpenerFirst)) && m.mayClaim(s, q) {
		m.claimSteps(s, i, next)
	}
	for n := range s.claimed {
		if c := &s.claims[n]; q.owns(c.entry) && c.position > q.known {
			m.openClaimSteps(s, q, n, next)
		}
	}
}

func (q *sequencer) owns(e entry) bool {
	return e == q.opener || e.kind == claimed && e.term == q.opener.position && e.era == q.opener.era
}

func (m Model) openTerm(s *state, i int8) {
	e := entry{kind: opener, position: s.catalog.head + 1, base: s.catalog.last(claimed, repaired), era: s.catalog.era, of: s.openersMade}
	s.openers[s.openersMade] = e
	s.openersMade++
	s.sequencers[i] = sequencer{opener: e, known: s.catalog.head, repair: s.catalog.last(repaired), tentative: s.catalog.band()}
	s.sequencers[i].tentative.apply(e)
}

// mayClaim reports whether the catalog log has all that a restore could not learn from claims.
func (m Model) mayClaim(s *state, q *sequencer) bool {
	hasRepair := s.logObject.head >= q.repair || !m.keeps(LogObjectAfterRepair)
	return s.claimed < m.Claims && hasRepair
}

// claimSteps lets any offer reach the sequencer, however often it has been sent elsewhere.
func (m Model) claimSteps(s *state, i int8, next steps) {
	q := &s.sequencers[i]
	for offer := range m.Offers {
		if q.tentative.offered[offer] && m.keeps(FindResent) {
			continue
		}
		e := q.tentative.sequence(offer)
		e.term = q.opener.position
		e.base = q.opener.base
		e.era = q.opener.era
		next.step("a late claim is issued for offer", offer).issue(i, claim{entry: e})
		if s.hasRoomForClaim(offer) {
			next.step("a claim is issued for the trailer of offer", offer).issue(i, claim{entry: e, carried: true})
		}
	}
}

// hasRoomForClaim reports whether the PUT of an offer's segment may have yet to begin.
func (s *state) hasRoomForClaim(offer int8) bool {
	for _, c := range s.claims[:s.claimed] {
		if c.of == offer && c.carried {
			return false
		}
	}
	return s.segments[offer].copies == [copies]object{}
}

func (s *state) issue(i int8, c claim) {
	s.claims[s.claimed] = c
	s.claimed++
	s.sequencers[i].tentative.apply(c.entry)
}

// openClaimSteps are for a claim that its sequencer does not know to be committed.
func (m Model) openClaimSteps(s *state, q *sequencer, n int8, next steps) {
	c := &s.claims[n]
	if !m.keeps(OutcomesWait) {
		next.step("producers are told the outcomes of claim", n).show(c.entry)
	}
	if c.sent || c.position <= s.catalog.head {
		return
	}
	if !m.keeps(NoRefusal) && c.adds[1] == plain {
		next.step(`the producer is told "not written" of claim`, n).refused = true
	}

	inTurn := c.position == q.known+1 || !m.keeps(InOrder)
	exempt := !m.keeps(ClaimStored) || c.adds == [lanes]batch{} && !m.keeps(EmptyClaimStored)
	if !inTurn || !c.carried && !c.late.counted && !exempt {
		return
	}
	for i, o := range s.segments[c.of].copies {
		if !o.counted && (m.keeps(BlockStored) || c.carried) {
			continue
		}
		sent := &next.step("a commit is sent for claim", n).claims[n]
		sent.sent = true
		if m.keeps(NameStoredCopy) {
			sent.sentCopy = int8(i)
		}
	}
}

// storeSteps let any PUT land.
func (m Model) storeSteps(s *state, next steps) {
	landed := object{landed: true, counted: m.withinLease(s)}
	for offer := range m.Offers {
		for i, o := range s.segments[offer].copies {
			if !o.landed && (i == 0 || m.Copies) {
				next.step("a copy lands of the segment of offer", offer).segments[offer].copies[i] = landed
			}
		}
	}
	for n := range s.claimed {
		if c := &s.claims[n]; !c.carried && !c.late.landed {
			next.step("a segment lands with late claim", n).claims[n].late = landed
		}
	}
}

// catalogSteps let any commit apply whose conditions hold.
func (m Model) catalogSteps(s *state, next steps) {
	applies := func(e entry) bool {
		inEra := e.era == s.catalog.era && !s.catalog.rolling
		return e.position == s.catalog.head+1 && (inEra || !m.keeps(EraInCommits))
	}
	for n, e := range s.openers {
		if e.kind == opener && applies(e) {
			t := next.step("the catalog takes an opener at position", e.position)
			t.catalog.append(e)
			t.openers[n] = entry{}
		}
	}
	for n := range s.claimed {
		c := &s.claims[n]
		fenced := s.segments[c.of].old || c.lateOld && m.keeps(CarrierFenced)
		if c.sent && applies(c.entry) && !fenced {
			t := next.step("the catalog takes claim", n)
			t.catalog.append(c.entry)
			t.catalog.entries[c.position-1].copy = c.sentCopy
			t.claims[n].sent = false
			t.claims[n].sentCopy = 0
		}
	}
	if s.eras.unverified {
		return
	}

	if m.Repair && s.catalog.last(repaired) == 0 && !s.catalog.rolling {
		e := entry{kind: repaired, position: s.catalog.head + 1, starts: s.catalog.band().ends, adds: [lanes]batch{hole}}
		next.step("a repair appends a hole at position", e.position).catalog.append(e)
	}
	// A log object that does not count changes nothing for the nodes, and can only add to a restore.
	if s.logObject != s.catalog.backup() && m.withinLease(s) {
		next.step("a log object is stored up to position", s.catalog.head).record()
	}
}

func (s *state) record() {
	s.logObject = s.catalog.backup()
	// A catalog from before a log object is refused, whatever the claims say.
	s.eras.snapshot = backup{}
	s.eras.hasSnapshot = false
}

// sweepSteps raise the horizon past some segments, and delete those. A table has the committed ones by then.
func (m Model) sweepSteps(s *state, next steps) {
	if s.eras.unverified {
		return
	}
	if !s.catalog.horizon {
		// Nodes learn of a generation at different times, so a late claim can be older than its blocks.
		next.step("the horizon passes all blocks; claims so far:", s.claimed).raiseHorizon(true, false)
		next.step("the horizon passes all late claims; claims so far:", s.claimed).raiseHorizon(false, true)
		next.step("the horizon passes all segments; claims so far:", s.claimed).raiseHorizon(true, true)
		return
	}
	if !s.logObject.horizon && m.keeps(LogObjectBeforeSweep) {
		return
	}
	for offer := range m.Offers {
		for i, o := range s.segments[offer].copies {
			if o.listed() && s.segments[offer].old {
				next.step("the sweep deletes a copy of the segment of offer", offer).segments[offer].copies[i].swept = true
			}
		}
	}
	for n := range s.claimed {
		if c := &s.claims[n]; c.late.listed() && c.lateOld {
			next.step("the sweep deletes late claim", n).claims[n].late.swept = true
		}
	}
}

func (s *state) raiseHorizon(blocks, lateClaims bool) {
	s.catalog.horizon = true
	for n := range s.claimed {
		c := &s.claims[n]
		s.segments[c.of].old = blocks
		c.lateOld = lateClaims && !c.carried
	}
}
