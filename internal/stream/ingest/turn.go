package ingest

import (
	"sync/atomic"
	"time"
)

// maxTurnTime is how long a flush waits for those who joined its Turn. What they
// submit later goes with the next flush.
const maxTurnTime = 20 * time.Millisecond

// A Turn is the moment just before a flush. Nothing is gained by submitting a
// request sooner, so a caller with a steady supply of them may sleep until then,
// and submit them all at once. Only speed depends on it.
type Turn struct {
	begun    chan struct{}
	present  atomic.Int32 // those who have joined and not left, and the Writer until it calls
	finished chan struct{}
}

// Begun is closed when it is time to submit.
func (t *Turn) Begun() <-chan struct{} { return t.begun }

// Leave must be called once for each JoinTurn, when the caller has nothing more to submit.
func (t *Turn) Leave() {
	if t.present.Add(-1) == 0 {
		close(t.finished)
	}
}

// JoinTurn makes sure that a flush comes, and that it waits for the caller to Leave.
// It returns nil if the Writer has stopped.
func (w *Writer) JoinTurn() *Turn {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stopped {
		return nil
	}
	if w.turn == nil {
		w.turn = &Turn{begun: make(chan struct{}), finished: make(chan struct{})}
		w.turn.present.Store(1)
		nudge(w.kick)
	}
	w.turn.present.Add(1)
	return w.turn
}

// callTurn wakes those who have joined the Turn, and waits for their requests.
func (w *Writer) callTurn() {
	w.mu.Lock()
	turn := w.turn
	w.turn = nil
	w.mu.Unlock()
	if turn == nil {
		return
	}
	close(turn.begun)
	turn.Leave()
	select {
	case <-turn.finished:
	case <-time.After(maxTurnTime):
	}
}
