// Package fair shares a node's capacity among its users, with nothing to configure.
package fair

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// ErrGreedy means that a user has all of their share, and a full queue behind it.
var ErrGreedy = errors.New("this user has too many at once")

// Slots bounds how many jobs run at once.
//
// A user gets a slot only while they hold fewer than are free. So one user can take
// half, the next half of the rest, and a newcomer finds one at once unless several
// are greedy together; then the first to be freed is the newcomer's. A queue that
// took users in turn could use every slot, but a newcomer would wait for a long job.
type Slots struct {
	maxWaiting int

	mu      sync.Mutex
	free    int
	users   map[string]*usage // those who hold or await a slot
	waiters []*waiter         // oldest first
}

type usage struct{ held, waiting int }

type waiter struct {
	user     string
	admitted chan struct{}
}

// NewSlots returns n slots, for which each user may have maxWaiting jobs wait. Both must be positive.
func NewSlots(n, maxWaiting int) *Slots {
	return &Slots{free: n, maxWaiting: maxWaiting, users: map[string]*usage{}}
}

// Enter waits for a slot. After a nil error the caller must call Leave.
func (s *Slots) Enter(ctx context.Context, user string) error {
	w, err := s.enqueue(user)
	if err != nil {
		return err
	}
	select {
	case <-w.admitted:
		return nil
	case <-ctx.Done():
	}
	if !s.dequeue(w) {
		s.Leave(user) // it was admitted meanwhile
	}
	return ctx.Err()
}

// Leave frees a slot.
func (s *Slots) Leave(user string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free++
	s.users[user].held--
	s.forgetIfIdle(user)
	s.admit()
}

// Held returns how many slots a user has.
func (s *Slots) Held(user string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if u := s.users[user]; u != nil {
		return u.held
	}
	return 0
}

func (s *Slots) enqueue(user string) (*waiter, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.users[user]
	if u == nil {
		u = new(usage)
		s.users[user] = u
	}
	if u.waiting >= s.maxWaiting {
		return nil, ErrGreedy
	}
	w := &waiter{user, make(chan struct{})}
	u.waiting++
	s.waiters = append(s.waiters, w)
	s.admit()
	return w, nil
}

func (s *Slots) dequeue(w *waiter) (found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.waiters, w)
	if i < 0 {
		return false
	}
	s.waiters = slices.Delete(s.waiters, i, i+1)
	s.users[w.user].waiting--
	s.forgetIfIdle(w.user)
	return true
}

// admit lets in every waiter whose user is within their share. One pass is enough,
// since admitting one only makes the shares smaller.
func (s *Slots) admit() {
	s.waiters = slices.DeleteFunc(s.waiters, func(w *waiter) bool {
		u := s.users[w.user]
		if u.held >= s.free {
			return false
		}
		u.waiting--
		u.held++
		s.free--
		close(w.admitted)
		return true
	})
}

func (s *Slots) forgetIfIdle(user string) {
	if *s.users[user] == (usage{}) {
		delete(s.users, user)
	}
}
