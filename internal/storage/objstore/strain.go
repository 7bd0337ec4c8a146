package objstore

import (
	"sync"
	"time"
)

const (
	// A call is troubled if an attempt failed, or it took troubledNominals times the nominal time.
	troubledNominals = 2

	// The store is strained if most of the calls in a strainPeriod are troubled,
	// and that is at least minTroubled. The period outlasts a bad second.
	strainPeriod = 3 * time.Second
	minTroubled  = 4
	// strainRest is long, since eager hedges that have overloaded a store will do so again. But a new seat's backlog, or
	// a few seconds of a noisy machine, make calls slow too. So the first rest for that in strainMemory is shorter.
	strainRest      = 30 * time.Second
	firstStrainRest = strainPeriod + time.Second
	strainMemory    = 2 * strainRest

	// A store that has answered nothing for silenceLimit gets no eager hedges either.
	silenceLimit = time.Second
)

// strain judges from foreground calls whether the store, or the way to it, has room for eager hedges.
type strain struct {
	mu              sync.Mutex
	periodBegan     time.Time
	calls, troubled int
	failed          int // of the troubled
	until           time.Time
	relapsed        bool      // the last rest was not the first
	owedSince       time.Time // of the first call since the last one ended; zero if there is none
}

// begin notes a call, and reports whether it may have an eager hedge.
func (s *strain) begin(now time.Time) (room bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owedSince.IsZero() {
		s.owedSince = now
	}
	silent := now.Sub(s.owedSince) > silenceLimit
	return !silent && !now.Before(s.until)
}

func (s *strain) end(now time.Time, slow, failed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.owedSince = time.Time{}
	if now.Sub(s.periodBegan) >= strainPeriod {
		if s.troubled >= minTroubled && 2*s.troubled > s.calls {
			s.rest(s.periodBegan.Add(strainPeriod))
		}
		s.periodBegan = now
		s.calls = 0
		s.troubled = 0
		s.failed = 0
	}
	s.calls++
	if slow || failed {
		s.troubled++
	}
	if failed {
		s.failed++
	}
}

// rest stops eager hedges, for a period that was strained and ended at a moment.
func (s *strain) rest(ended time.Time) {
	// Trouble that goes on without eager hedges says nothing new about them.
	if hadEager := s.until.Before(s.periodBegan); hadEager {
		s.relapsed = ended.Sub(s.until) < strainMemory
	}
	s.until = ended.Add(firstStrainRest)
	if refusing := 2*s.failed > s.troubled; s.relapsed || refusing {
		s.until = ended.Add(strainRest)
	}
}
