package objstore

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"
)

// An endpoint is judged only against another that was asked the same thing. A
// request that is slow everywhere says nothing about any of them: the cause may be
// its object, a listing that needs every node of the store, or this node's own link.
const (
	// An endpoint that has lost maxStrikes calls in a row to others is avoided.
	maxStrikes = 3
	// It then gets one trial in every trialEvery, until it has answered one on time. A
	// trial may cost a hedge, so a node makes at most one in callsPerTrial calls.
	trialEvery    = time.Second
	callsPerTrial = 32
)

// A standing is what this node thinks of one endpoint.
type standing struct {
	mu        sync.Mutex
	strikes   int
	struck    time.Time // when it got the last of them
	onTime    time.Time // when it last answered on time
	nextTrial time.Time
}

func (s *standing) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.strikes = 0
	s.onTime = time.Now()
}

// strike counts an attempt that began at the given time, unless there has been news of the endpoint
// since. So the calls that one bad moment holds up count once, however many they are.
func (s *standing) strike(began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.struck.After(began) || s.onTime.After(began) {
		return
	}
	s.strikes++
	s.struck = time.Now()
	if s.strikes == maxStrikes {
		s.nextTrial = s.struck.Add(trialEvery)
	}
}

func (s *standing) avoided() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.strikes >= maxStrikes
}

func (s *standing) onTimeSince(t time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.onTime.After(t)
}

// takeTrial reports whether an avoided endpoint may be tried now.
func (s *standing) takeTrial() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().Before(s.nextTrial) {
		return false
	}
	s.nextTrial = time.Now().Add(trialEvery)
	return true
}

// home is the endpoint that is asked first for a name. Keeping a name at one
// endpoint lets gateways cache it. The stand-in store places objects by the same
// hash, so its nodes need not pass requests on.
func home(name string, endpoints int) int {
	sum := sha256.Sum256([]byte(name))
	return int(binary.BigEndian.Uint64(sum[:]) % uint64(endpoints))
}

// A contest is the attempts of one call, on their way through the endpoints.
type contest struct {
	s *S3

	mu      sync.Mutex
	entries []*entry
}

// An entry is one attempt at one endpoint.
type entry struct {
	endpoint *endpoint
	began    time.Time
	late     time.Duration
	failed   bool
}

// enter chooses the endpoint for an attempt. The first and its eager hedge go to the
// name's home, and each hedge or retry to the next endpoint that will do.
func (c *contest) enter(a attempt, name string) *entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	endpoints := c.s.endpoints
	turn := home(name, len(endpoints)) + a.detours
	chosen := endpoints[turn%len(endpoints)] // if none will do
	for i := range endpoints {
		e := endpoints[(turn+i)%len(endpoints)]
		if c.willDo(e, a) {
			chosen = e
			break
		}
	}
	next := &entry{endpoint: chosen, began: time.Now(), late: a.late}
	c.entries = append(c.entries, next)
	return next
}

func (c *contest) willDo(e *endpoint, a attempt) bool {
	if e.avoided() {
		return a.why == whyFirst && c.s.startTrial(e)
	}
	if a.detours == 0 {
		return true
	}
	// One that has answered nothing since this call went to it may have stopped. If the
	// others are all avoided, only a call that turns to them can find that out.
	for _, earlier := range c.entries {
		if earlier.endpoint == e && !e.onTimeSince(earlier.began) {
			return false
		}
	}
	return true
}

// startTrial reports whether a call may go to an avoided endpoint. There must be the budget to hedge it.
func (s *S3) startTrial(e *endpoint) bool {
	due := s.callsSinceTrial.Load() >= callsPerTrial && s.hedger.hedges.hasSpare()
	if !due || !e.takeTrial() {
		return false
	}
	s.callsSinceTrial.Store(0)
	return true
}

func (c *contest) fail(loser *entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	loser.failed = true
}

// win clears an endpoint that has answered on time, and strikes the others that failed or were late.
func (c *contest) win(winner *entry) {
	took := time.Since(winner.began)
	if took <= winner.late {
		winner.endpoint.clear()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, other := range c.entries {
		// When all are slow, the loser must have had much longer than the winner needed.
		outrun := time.Since(other.began) > max(other.late, took+took/2)
		if other.endpoint != winner.endpoint && (other.failed || outrun) {
			other.endpoint.strike(other.began)
		}
	}
}
