package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

// Suspects are the lanes or topics in which a node's own work has met damage.
type Suspects[T cmp.Ordered] struct {
	mu    sync.Mutex
	noted map[T]bool
	added chan struct{}
}

// NewSuspects returns none.
func NewSuspects[T cmp.Ordered]() *Suspects[T] {
	return &Suspects[T]{noted: map[T]bool{}, added: make(chan struct{}, 1)}
}

// Add notes one, and does not wait.
func (s *Suspects[T]) Add(suspect T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noted[suspect] = true
	select {
	case s.added <- struct{}{}:
	default:
	}
}

// Serve hands them to fix until ctx ends. It pauses after each call, so that
// damage which stays is not looked at without end.
func (s *Suspects[T]) Serve(ctx context.Context, pause time.Duration, fix func([]T)) {
	for {
		select {
		case <-s.added:
		case <-ctx.Done():
			return
		}
		fix(s.take())
		if backoff.Sleep(ctx, pause) != nil {
			return
		}
	}
}

func (s *Suspects[T]) take() []T {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.noted)
	return slices.Sorted(maps.Keys(s.noted))
}
