package compactor

import (
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/table/fold"
)

const (
	// A compactor that has lost bands asks for more after firstRest. Each relapse within
	// forgetAfter makes that four times as long. It then gets shareStep more in each stepEvery.
	firstRest, maxRest = 15 * time.Second, 30 * time.Minute
	forgetAfter        = 10 * time.Minute
	shareStep          = health.FullShare / 2
	stepEvery          = 30 * time.Second

	// A band that is taken maxTakes times within takesMemory would be overdue anywhere, and stays where it is.
	maxTakes    = 2
	takesMemory = 2 * time.Minute
)

// A standing is what a compactor concludes from the bands that are taken: its own share, and which bands are spent.
type standing struct {
	name string

	mu       sync.Mutex
	last     *duties
	takes    map[index.Band][]time.Time // the last maxTakes of each
	percent  int
	rest     time.Duration
	riseAt   time.Time // when percent may
	raisedAt time.Time // when it last did, unless it has fallen since
	crowded  bool      // its machine was full when it last fell
}

func newStanding(name string, first *duties) *standing {
	return &standing{name: name, last: first, takes: map[index.Band][]time.Time{}, percent: health.FullShare, rest: firstRest}
}

// observe takes in the newest duties. A compactor's share falls with the part of its load that was taken.
func (s *standing) observe(d *duties, machineFull bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.last
	s.last = d
	if d.planned == last.planned {
		return
	}
	var kept, lost int64
	for band, post := range d.Plan {
		isTaken := post.TakenFrom != "" && post != last.Plan[band]
		if isTaken {
			times := append(s.takes[band], time.Now())
			s.takes[band] = times[max(0, len(times)-maxTakes):]
		}
		switch {
		case isTaken && post.TakenFrom == s.name:
			lost += d.Weights[band]
		case post.Owner == s.name:
			kept += d.Weights[band]
		}
	}
	if lost > 0 {
		s.crowded = machineFull
		s.fall(int(int64(s.percent) * kept / (kept + lost)))
	}
}

func (s *standing) fall(percent int) {
	switch {
	case s.raisedAt.IsZero(): // the first fall, or more of the last
	case time.Since(s.raisedAt) < forgetAfter:
		s.rest = min(4*s.rest, maxRest)
	default:
		s.rest = firstRest
	}
	s.percent = percent
	s.riseAt = time.Now().Add(s.rest)
	s.raisedAt = time.Time{}
}

func (s *standing) share() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.percent
}

// mayTake reports whether nothing but a full machine has made this compactor slow.
func (s *standing) mayTake() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.percent == health.FullShare || s.crowded
}

// isRested reports whether it is time to rise.
func (s *standing) isRested() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.percent < health.FullShare && time.Now().After(s.riseAt)
}

func (s *standing) rise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().After(s.riseAt) { // it may have fallen again meanwhile
		s.percent = min(s.percent+shareStep, health.FullShare)
		s.raisedAt = time.Now()
		s.riseAt = s.raisedAt.Add(stepEvery)
	}
}

// isJustTaken reports whether a band has been taken so lately that its new owner is at the first round.
func (s *standing) isJustTaken(band index.Band) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	times := s.takes[band]
	return len(times) > 0 && time.Since(times[len(times)-1]) < fold.Late
}

func (s *standing) isSpent(band index.Band) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	times := s.takes[band]
	return len(times) == maxTakes && time.Since(times[0]) < takesMemory
}
