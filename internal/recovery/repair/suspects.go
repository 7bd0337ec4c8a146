package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Suspects are the lanes in which a node's own work has met damage.
type Suspects struct {
	mu    sync.Mutex
	lanes map[lane.ID]bool
	added chan struct{}
}

// NewSuspects returns none.
func NewSuspects() *Suspects {
	return &Suspects{lanes: map[lane.ID]bool{}, added: make(chan struct{}, 1)}
}

// Add notes a lane, and does not wait.
func (s *Suspects) Add(id lane.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lanes[id] = true
	select {
	case s.added <- struct{}{}:
	default:
	}
}

// Serve hands the lanes to mend until ctx ends. It pauses after each call, so that
// damage which stays is not looked at without end.
func (s *Suspects) Serve(ctx context.Context, pause time.Duration, mend func([]lane.ID)) {
	for {
		select {
		case <-s.added:
		case <-ctx.Done():
			return
		}
		mend(s.take())
		if catalog.Sleep(ctx, pause) != nil {
			return
		}
	}
}

func (s *Suspects) take() []lane.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.lanes)
	return slices.Sorted(maps.Keys(s.lanes))
}
