package transaction

// The InitProducerId of a client that has just started names no epoch, so the ledger cannot tell a late one from a successor's.
// It is judged like every other late request: its connection must be newer than whatever it would undo.

import (
	"hash/maphash"
	"sync"
	"time"
)

// maxStarts is how many ids' starts are surely remembered. At most twice as many are kept.
const maxStarts = 64 << 10

// A start is an InitProducerId that was let in.
type start struct {
	over *Session
	at   time.Time
}

// starts remembers the last start of each id at this broker. It need not be stored, because no connection outlives its broker.
type starts struct {
	seed maphash.Seed

	mu            sync.Mutex
	recent, older map[uint64]start // by the hash of the id
	turned        time.Time        // when recent was begun
	// unknownUntil is the last moment at which an id may have had a start that is not remembered.
	unknownUntil time.Time
}

func newStarts() *starts { return &starts{seed: maphash.MakeSeed(), recent: map[uint64]start{}} }

// noteElsewhere says that another broker is the coordinator, and may be giving out epochs.
func (s *starts) noteElsewhere() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unknownUntil = time.Now()
}

// isLate reports whether the id may have been started over another connection since this one was opened.
func (s *starts) isLate(over *Session, name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isLateLocked(over, maphash.String(s.seed, name))
}

func (s *starts) isLateLocked(over *Session, key uint64) bool {
	last, known := s.recent[key]
	if !known {
		last = s.older[key]
	}
	return s.unknownUntil.After(over.opened) || last.over != over && last.at.After(over.opened)
}

// admit records a start, unless it isLate.
func (s *starts) admit(over *Session, name string) bool {
	key := maphash.String(s.seed, name)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isLateLocked(over, key) {
		return false
	}
	now := time.Now()
	if len(s.recent) >= maxStarts {
		// Forgetting costs some clients a reconnect, and lets nothing through.
		if s.turned.After(s.unknownUntil) {
			s.unknownUntil = s.turned
		}
		s.older = s.recent
		s.recent = map[uint64]start{}
		s.turned = now
	}
	s.recent[key] = start{over, now}
	return true
}
