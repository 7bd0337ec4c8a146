package model

// Lean entries, beside two sweepers, checkpoints and a lane that loads. Any of them may stall between any two steps.

import (
	"errors"
	"fmt"
)

// The rules of lean entries.
const (
	PointAtCarrier       Rule = "a lean entry points at the object that has its claim, which may be a late one"
	PointerFenced        Rule = "its commit compares that object with the horizon"
	KeepPointedAt        Rule = "the sweep saves a trailer that an entry points at, before it deletes the segment"
	KeepSaved            Rule = "it keeps a saved trailer until a checkpoint covers the entry"
	HorizonFirst         Rule = "it reads the horizon before the entries"
	LogObjectBeforeClaim Rule = "it deletes a covered entry's claim only once a log object has the checkpoint"
	SavedReadLast        Rule = "a reader asks for the saved trailer after the segment"
	WholeTrail           Rule = "a checkpoint puts the claims of what it trims into the trail"
	NoGuess              Rule = "a lane that lacks a claim since its checkpoint does not load"
)

const leanEntries = 2

// Lean is the bounds of a search. Every table has every event at once, which lets the sweep do its worst.
type Lean struct {
	Damage  bool // one trailer is lost, with all its copies
	Without Rule
}

type leanEntry struct {
	late            bool // its claim is in another object than its blocks
	carrier, saved  bool // the objects that have its claim now
	put, old        bool // the carrier has been stored; the horizon has passed it
	pointsElsewhere bool
	lost            bool
	leftOut         bool // of the trail, though the bucket had it
}

// A leanPass is one sweeper's pass, as far as it has got.
type leanPass struct {
	step               int8
	old, needed, saves [leanEntries]bool
}

const (
	passIdle = iota
	passReadOne
	passReadBoth
	passRecorded
)

// A leanLoad reads the claims after a checkpoint, up to a position.
type leanLoad struct {
	active         bool
	at, through    int8
	missedOnePlace bool
	skipped        bool
}

type leanState struct {
	entries [leanEntries]leanEntry
	// These count entries: trimmed <= checkpoint <= committed, and logged is the checkpoint of the newest log object.
	committed, checkpoint, trimmed, logged int8

	passes  [2]leanPass
	load    leanLoad
	damaged bool

	falseAlarm, guessed bool
}

// Search visits every state.
func (m Lean) Search() Result { return search(m) }

func (m Lean) keeps(rule Rule) bool { return m.Without != rule }

func (m Lean) successors(s *leanState, found []successor[leanState]) []successor[leanState] {
	found = found[:0]
	next := stepsOf[leanState]{s, &found}
	m.writeSteps(s, next)
	for i := range s.passes {
		m.passSteps(s, int8(i), next)
	}
	m.loadSteps(s, next)
	return found
}

func (m Lean) writeSteps(s *leanState, next stepsOf[leanState]) {
	for i, e := range s.entries {
		if !e.put {
			next.step("store the segment", int8(i)).entries[i] = leanEntry{put: true, carrier: true, old: e.old}
			next.step("store the late claim", int8(i)).entries[i] = leanEntry{put: true, carrier: true, old: e.old, late: true}
		}
		next.step("raise the horizon above", int8(i)).entries[i].old = true
		if m.Damage && !s.damaged && int8(i) < s.committed {
			n := next.step("lose the trailer", int8(i))
			n.damaged = true
			n.entries[i].carrier, n.entries[i].saved, n.entries[i].lost = false, false, true
		}
	}
	if i := s.committed; i < leanEntries && s.entries[i].put && (!s.entries[i].old || !m.keeps(PointerFenced)) {
		n := next.step("commit", i)
		n.committed++
		n.entries[i].pointsElsewhere = s.entries[i].late && !m.keeps(PointAtCarrier)
	}
	if s.checkpoint < s.committed {
		next.step("checkpoint", s.committed).checkpoint = s.committed
	}
	if i := s.trimmed; i < s.checkpoint {
		n := next.step("trim", i)
		n.trimmed++
		n.entries[i].leftOut = s.entries[i].isReadable() && !m.keeps(WholeTrail)
	}
	next.step("store a log object", 0).logged = s.checkpoint
}

func (e leanEntry) isReadable() bool { return (e.carrier || e.saved) && !e.pointsElsewhere }

func (m Lean) passSteps(s *leanState, who int8, next stepsOf[leanState]) {
	p := s.passes[who]
	readsHorizon := (p.step == passIdle) == m.keeps(HorizonFirst)
	switch {
	case p.step < passReadBoth && readsHorizon:
		n := &next.step("read the horizon", who).passes[who]
		n.step++
		for i, e := range s.entries {
			n.old[i] = e.old
		}
	case p.step < passReadBoth:
		n := &next.step("read the entries", who).passes[who]
		n.step++
		for i := s.checkpoint; i < s.committed; i++ {
			n.needed[i] = true
		}
	case p.step == passReadBoth:
		n := next.step("record", who)
		n.passes[who].step++
		if m.keeps(LogObjectBeforeClaim) {
			n.logged = s.checkpoint
		}
	default:
		m.deleteSteps(s, who, next)
		next.step("end the pass", who).passes[who] = leanPass{}
	}
}

func (m Lean) deleteSteps(s *leanState, who int8, next stepsOf[leanState]) {
	p := s.passes[who]
	for i, e := range s.entries {
		if !p.old[i] {
			continue
		}
		if p.needed[i] && (e.carrier || e.saved) {
			n := next.step("save the trailer", int8(i))
			n.entries[i].saved = true
			n.passes[who].saves[i] = true
		}
		if !p.needed[i] || p.saves[i] || !m.keeps(KeepPointedAt) {
			next.step("delete the carrier", int8(i)).entries[i].carrier = false
		}
		if !p.needed[i] || !m.keeps(KeepSaved) {
			next.step("delete the saved trailer", int8(i)).entries[i].saved = false
		}
	}
}

func (m Lean) loadSteps(s *leanState, next stepsOf[leanState]) {
	l := s.load
	if !l.active {
		next.step("begin to load", 0).load = leanLoad{active: true, at: s.checkpoint, through: s.committed}
		return
	}
	if l.at == l.through {
		n := next.step("finish loading", 0)
		n.guessed = l.skipped
		n.load = leanLoad{}
		return
	}

	e := s.entries[l.at]
	has := e.carrier
	if l.missedOnePlace == m.keeps(SavedReadLast) {
		has = e.saved
	}
	n := next.step("ask for the claim", l.at)
	n.load.missedOnePlace = false
	switch {
	case has && !e.pointsElsewhere:
		n.load.at++
	case !l.missedOnePlace:
		n.load.missedOnePlace = true
	case !m.keeps(NoGuess):
		n.load.at++
		n.load.skipped = true
	default:
		// One that a checkpoint has covered meanwhile only makes the lane read the catalog again.
		n.falseAlarm = !e.lost && l.at >= s.checkpoint
		n.load = leanLoad{}
	}
}

func (m Lean) check(s *leanState) error {
	for i, e := range s.entries[:s.committed] {
		switch i := int8(i); {
		case e.lost:
		case i >= s.checkpoint && !e.isReadable():
			return fmt.Errorf("entry %d is after the checkpoint, and its claim is gone", i)
		case i >= s.logged && !e.isReadable():
			return fmt.Errorf("a restore would lack the producers of entry %d", i)
		case e.leftOut:
			return fmt.Errorf("an old retry would not find entry %d", i)
		}
	}
	switch {
	case s.falseAlarm:
		return errors.New("a lane has called a claim lost that the bucket always had")
	case s.guessed:
		return errors.New("a lane has loaded without a claim, and would store a retry twice")
	}
	return nil
}
