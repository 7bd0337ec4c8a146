package model

import "slices"

// follow is the restore rule. It goes on from l with the listed claims of an era, and
// reports whether it had to make up an opener. horizon is that of l's catalog.
func (m Model) follow(s *state, l log, from backup, found listing) (_ log, madeUp bool) {
	for {
		proven, adopted := m.judge(s, &l, from, found)
		switch {
		case proven && (adopted.kind == absent || m.keeps(OpenerWins)):
			l.append(entry{kind: opener, position: l.head + 1})
			madeUp = true
		case adopted.kind != absent:
			l.append(adopted)
		default:
			return l, madeUp
		}
	}
}

// judge reports whether a claim proves that an opener follows l, and returns a claim that could follow it.
func (m Model) judge(s *state, l *log, from backup, found listing) (proven bool, adopted entry) {
	position, term := l.head+1, l.last(opener, repaired)
	for n, c := range s.claims[:s.claimed] {
		if !found.claims[n] || c.era != from.era && m.keeps(EraInClaims) {
			continue
		}
		if position == c.term || c.base < position && position < c.term && m.keeps(Base) {
			proven = true
		}
		listed := slices.Index(found.copies[c.of][:], true)
		switch {
		case c.position != position, adopted.kind != absent:
		case c.term != term && m.keeps(SameTerm):
		case listed < 0 && m.keeps(ListedCopy):
		case s.segments[c.of].old && from.horizon && m.keeps(AboveHorizon):
		default:
			adopted = c.entry
			adopted.copy = int8(max(listed, 0))
		}
	}
	return proven, adopted
}

// rebuild returns the entries that a restore would find now.
func (m Model) rebuild(s *state) log {
	l, _ := m.follow(s, s.catalog.upTo(s.logObject.head), s.logObject, s.list())
	return l
}

// restoreState is how far a restore beside the living cluster has got.
type restoreState struct {
	endMarks int8 // how many it has stored
	// expired says that the newest lease check of any node is more than a lease ago, on the store's clock.
	expired        bool
	waited, listed bool
	found          events
}

// withinLease reports whether a PUT that is answered now counts as stored. By the nodes' own clocks all do.
func (m Model) withinLease(s *state) bool {
	// Any PUT may have been begun while the lease held.
	return !s.restore.expired || !m.keeps(StoreClock) || !m.keeps(LeaseAfterPut)
}

func (m Model) restoreSteps(s *state, next steps) {
	r := s.restore
	if r.endMarks < endMarks {
		next.step("a restore stores end mark", r.endMarks).restore.endMarks++
	}
	if r.endMarks < endMarks && r.expired {
		next.step("a node finds no end mark", r.endMarks).checkLease()
	}
	if r.endMarks == 0 || r.endMarks < endMarks && m.keeps(AllEndMarks) {
		return
	}

	if !r.waited {
		t := next.step("the restore waits out the lease; end marks:", r.endMarks)
		t.restore.waited = true
		t.restore.expired = true
	}
	if !r.listed && (r.waited || !m.keeps(WaitOutLease)) {
		rebuilt := m.rebuild(s)
		t := next.step("the restore lists the bucket, and gets to position", rebuilt.head)
		t.restore.listed = true
		t.restore.found = rebuilt.events()
	}
}

// checkLease renews the lease, and makes all that has landed before it count.
func (s *state) checkLease() {
	s.restore.expired = false
	for offer := range s.segments {
		for i := range copies {
			o := &s.segments[offer].copies[i]
			o.counted = o.landed
		}
	}
	for n := range s.claims {
		s.claims[n].late.counted = s.claims[n].late.landed
	}
}
