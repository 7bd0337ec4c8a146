package model

// eraState is what there is of a rollback, and of rolling forward.
type eraState struct {
	snapshot                backup
	hasSnapshot, rolledBack bool
	// unverified says that no node can confirm the catalog. A node that gets a confirmation has only been slow.
	unverified bool
	sealed     bool

	rolls   int8
	listed  bool // the node that rolls forward has made its listing
	found   listing
	rolled  bool // and has committed what follows on
	adopted bool // which was something
}

func (m Model) rollbackSteps(s *state, next steps) {
	switch {
	case s.eras.rolledBack:
	case !s.eras.hasSnapshot:
		t := next.step("the catalog's disks are copied at position", s.catalog.head)
		t.eras.hasSnapshot = true
		t.eras.snapshot = s.catalog.backup()
	default:
		m.rollBack(next.step("all nodes are paused, and the catalog is rolled back to position", s.eras.snapshot.head))
	}
}

// rollBack leaves the sequencers what they remember, and the store the PUTs that are under way.
func (m Model) rollBack(s *state) {
	to := s.eras.snapshot
	s.catalog = catalog{log: s.catalog.upTo(to.head), era: to.era, rolling: to.rolling, horizon: to.horizon}
	s.eras = eraState{rolledBack: true, unverified: m.keeps(PausedNodesVerify), rolls: s.eras.rolls}
	if !m.keeps(NoLateCommit) {
		return
	}
	s.openers = [maxOpeners]entry{}
	for n := range s.claims {
		s.claims[n].sent = false
		s.claims[n].sentCopy = 0
	}
}

// rollSteps may begin at any time, since an answer may only be late.
func (m Model) rollSteps(s *state, next steps) {
	switch {
	case !s.catalog.rolling:
		if s.eras.rolls < m.Eras {
			t := next.step("a node ends era", s.catalog.era)
			t.catalog.rolling = true
			t.eras.rolls++
		}
	case !s.eras.listed && s.restore.endMarks == endMarks && m.keeps(LeaseCheckAfterListing):
		// The lease check that follows its listing stops the node.
	case !s.eras.listed:
		t := next.step("it lists the claims of era", s.catalog.era)
		t.eras.listed = true
		t.eras.found = s.list()
	case !s.eras.rolled:
		m.roll(next.step("it goes on from position", s.catalog.head))
	case s.logObject.head == s.catalog.head || !s.eras.adopted || !m.keeps(LogObjectOfRolled):
		t := next.step("it begins era", s.catalog.era+1)
		t.catalog.era++
		t.catalog.rolling = false
		t.eras = eraState{snapshot: s.eras.snapshot, hasSnapshot: s.eras.hasSnapshot, rolledBack: s.eras.rolledBack, rolls: s.eras.rolls}
	}
}

func (m Model) roll(s *state) {
	// Its commits are fenced like a sequencer's, and the horizon may have risen since the listing.
	for n, c := range s.claims {
		s.eras.found.claims[n] = s.eras.found.claims[n] && (!c.lateOld || !s.catalog.horizon)
	}
	followed, madeUp := m.follow(s, s.catalog.log, s.catalog.backup(), s.eras.found)
	s.eras.rolled = true
	s.eras.found = listing{}
	switch {
	case madeUp:
		s.eras.sealed = m.keeps(SealOnProof)
	case m.keeps(RollForward):
		s.eras.adopted = followed.head > s.catalog.head
		s.catalog.log = followed
	}
}
