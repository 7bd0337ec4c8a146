package peer

import (
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/stream/sequence"
)

const (
	// probeEvery is how often IsSilent tries a broker again, and how long each try lasts.
	probeEvery = 2 * time.Second
	// silenceCarriesOver is longer than a writer's turn in a band that it shares with a broker it cannot reach.
	silenceCarriesOver = 4 * time.Second
)

// silentBrokers are those that have not answered since a link to them fell silent.
type silentBrokers struct {
	mu   sync.Mutex
	byID map[int32]silence
}

type silence struct{ lastSeen, probed time.Time }

func (s *silentBrokers) add(broker int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byID == nil {
		s.byID = map[int32]silence{}
	}
	s.byID[broker] = silence{lastSeen: time.Now(), probed: s.byID[broker].probed}
}

func (s *silentBrokers) remove(broker int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byID, broker)
}

func (s *silentBrokers) hasLately(broker int32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.byID[broker].lastSeen) < silenceCarriesOver
}

// has also reports whether the caller is to try the broker again.
func (s *silentBrokers) has(broker int32) (found, probeDue bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known, found := s.byID[broker]
	if !found || time.Since(known.probed) < probeEvery {
		return found, false
	}
	known.probed = time.Now()
	s.byID[broker] = known
	return true, true
}

// IsSilent reports whether a broker has not answered since a link to it fell silent. It never blocks.
func (n *Network) IsSilent(broker int32) bool {
	silent, probeDue := n.silent.has(broker)
	if probeDue {
		// No writer may have a reason to dial it again.
		time.AfterFunc(probeEvery, n.Dial(broker, probe{}).Close)
	}
	return silent
}

// A probe is the Receiver of a link that carries only its first ping.
type probe struct{}

func (probe) Receive(sequence.Reply) {}
func (probe) Closed()                {}
