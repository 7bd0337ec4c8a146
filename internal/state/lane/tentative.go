package lane

import (
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/format/record"
)

// A Tentative moves the states of a band's lanes past one entry that is not committed yet, and can take
// that back. So a sequencer needs one copy of its producers, however many claims it has open.
//
// Invariant: the Tentatives of a State are undone newest first, and none is undone once a later one is kept.
type Tentative struct {
	states  []stateBefore
	returns []returnBefore
	pairs   []pairBefore

	returnedBytes int // in all lanes, since their entries share a key
}

type stateBefore struct {
	state *State
	head  Position
	clock Clock
	ends  [Slots]record.Offset
}

type returnBefore struct {
	state    *State
	id       record.ProducerID
	producer *Producer // nil if it was not in memory
}

type pairBefore struct {
	producer *Producer
	last     Clock
	pair     pair
	slot     Slot
	existed  bool
}

var tentatives = sync.Pool{New: func() any { return new(Tentative) }}

// NewTentative returns one that has changed nothing. It ends with Keep or Undo.
func NewTentative() *Tentative { return tentatives.Get().(*Tentative) }

// Sequence is State.Sequence for a lane's one block in a band's entry. It fills in an outcome
// for each batch, and returns the lane's entry even if that adds nothing. It leaves s unchanged.
func (t *Tentative) Sequence(s *State, offer *Offer, recalled Recalled, nowMs int64, outcomes []Outcome) *Entry {
	d := s.newDraft(recalled, nowMs, len(offer.Batches))
	defer d.release()
	d.returnedBytes = t.returnedBytes
	d.expectResumers(offer.Batches)
	e := d.sequence(offer, outcomes)
	t.returnedBytes = d.returnedBytes
	return e
}

// Apply is State.Apply, once at most for each state.
func (t *Tentative) Apply(s *State, e *Entry) error {
	t.states = append(t.states, stateBefore{s, s.Head, s.Clock, s.Ends})
	s.tentative = t
	defer func() { s.tentative = nil }()
	return s.Apply(e)
}

func (t *Tentative) noteReturn(s *State, id record.ProducerID) {
	if t != nil {
		t.returns = append(t.returns, returnBefore{s, id, s.hot[id]})
	}
}

// notePair is for a producer that is about to get a batch. p is nil if it is the first in its slot.
func (t *Tentative) notePair(producer *Producer, slot Slot, p *pair) {
	if t == nil || producer == nil {
		return
	}
	before := pairBefore{producer: producer, last: producer.last, slot: slot, existed: p != nil}
	if p != nil {
		before.pair = *p
	}
	t.pairs = append(t.pairs, before)
}

// Undo puts the states back to where they were.
func (t *Tentative) Undo() {
	for _, before := range slices.Backward(t.pairs) {
		p := before.producer
		p.last = before.last
		i := p.rank(before.slot)
		if before.existed {
			p.pairs[i] = before.pair
			continue
		}
		p.pairs = slices.Delete(p.pairs, i, i+1)
		p.slots &^= 1 << before.slot
	}
	for _, before := range slices.Backward(t.returns) {
		if before.producer == nil {
			delete(before.state.hot, before.id)
		} else {
			before.state.hot[before.id] = before.producer
		}
	}
	for _, before := range t.states {
		s := before.state
		s.Head = before.head
		s.Clock = before.clock
		if s.Ends != before.ends {
			s.Ends = before.ends
			s.countPairs()
		}
	}
	t.Keep()
}

// Keep makes the changes final. t must not be used again.
func (t *Tentative) Keep() {
	clear(t.states)
	clear(t.returns)
	clear(t.pairs)
	*t = Tentative{states: t.states[:0], returns: t.returns[:0], pairs: t.pairs[:0]}
	tentatives.Put(t)
}

// WithoutProducers returns the state of a lane after e, for a lane whose producers cannot be read.
// It can follow the lane's entries, but must be given no batch that is not Withdrawn, and has no Image.
func WithoutProducers(e *Entry) *State {
	s := NewState(e.Lane)
	s.Head = e.Position
	s.TimeMs = e.TimeMs
	s.Ends = e.ends()
	s.partial = true
	return s
}

// DropProducers frees their memory, and leaves s like one from WithoutProducers.
func (s *State) DropProducers() {
	s.hot = producers{}
	s.pairs = 0
	s.partial = true
}

// ForRecall returns as much of s as Log.Recall needs, which may then run while s changes.
func (s *State) ForRecall() *State { return &State{Lane: s.Lane, cold: s.cold} }

// RecallsLike reports whether what was recalled for other holds for s too.
func (s *State) RecallsLike(other *State) bool { return slices.Equal(s.cold, other.cold) }
