package sequence

import "sync/atomic"

// A session is the sequencer's end of one Link.
type session struct {
	s      *Sequencer
	to     Receiver
	closed atomic.Bool
}

// Connect returns a Link to s, for this broker's writer or for a connection from another's.
func (s *Sequencer) Connect(to Receiver) Link {
	c := &session{s: s, to: to}
	s.mu.Lock()
	s.sessions[c] = true
	stopped := s.stopped
	s.mu.Unlock()
	if stopped {
		c.Close()
	}
	return c
}

func (c *session) Send(requests ...Request) {
	if c.closed.Load() {
		return
	}
	for _, request := range requests {
		c.s.post(request.band(), func(b *band) { b.receive(c, request) })
	}
}

func (c *session) Silent() bool { return false }

func (c *session) Close() {
	if c.closed.Swap(true) {
		return
	}
	c.s.mu.Lock()
	delete(c.s.sessions, c)
	c.s.mu.Unlock()
	c.s.postToAll(func(b *band) { b.disconnect(c) })
	// The caller may hold a lock that the Receiver takes.
	go c.to.Closed()
}

func (c *session) reply(reply Reply) {
	if !c.closed.Load() {
		c.to.Receive(reply)
	}
}
