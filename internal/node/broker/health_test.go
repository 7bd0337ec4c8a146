package broker

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A drainSwitch is a routing that a test turns by hand.
type drainSwitch struct {
	mu      sync.Mutex
	avoided bool
	changed chan struct{}
}

func (s *drainSwitch) Avoided() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.avoided
}

func (s *drainSwitch) Changed() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

func (s *drainSwitch) set(avoided bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.changed)
	s.avoided, s.changed = avoided, make(chan struct{})
}

func TestClientsAreDismissedOnlyWhileTheBrokerIsOutOfTheRouting(t *testing.T) {
	const brief, long = leaveTime / 2, time.Minute
	type spell struct {
		avoided bool
		lasts   time.Duration
	}
	for name, c := range map[string]struct {
		spells []spell
		want   []time.Duration // when clients are dismissed
	}{
		"drained":                      {[]spell{{true, long}}, []time.Duration{leaveTime}},
		"other news while drained":     {[]spell{{true, long}, {true, long}}, []time.Duration{leaveTime}},
		"undrained during the wait":    {[]spell{{true, brief}, {false, long}}, nil},
		"and then drained for a while": {[]spell{{true, brief}, {false, long}, {true, long}}, []time.Duration{brief + long + leaveTime}},
		"drained twice":                {[]spell{{true, long}, {false, long}, {true, long}}, []time.Duration{leaveTime, 2*long + leaveTime}},
	} {
		synctest.Test(t, func(t *testing.T) {
			router, began := &drainSwitch{changed: make(chan struct{})}, time.Now()
			var dismissed []time.Duration
			go whenAvoided(t.Context(), router, func() time.Duration { return leaveTime }, func() { dismissed = append(dismissed, time.Since(began)) })
			synctest.Wait()
			for _, s := range c.spells {
				router.set(s.avoided)
				time.Sleep(s.lasts)
			}
			synctest.Wait()
			if !slices.Equal(dismissed, c.want) {
				t.Errorf("%s: clients were dismissed after %v, want %v", name, dismissed, c.want)
			}
		})
	}
}
