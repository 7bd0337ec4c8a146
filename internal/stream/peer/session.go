package peer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/stream/sequence"
)

// pongDelay is how long the answer to a ping waits for a reply to travel with.
const pongDelay = 25 * time.Millisecond

var errStranger = errors.New("it is meant for another broker; check --advertise")

// A session is the sequencer's end of a connection.
type session struct {
	*pipe
	sequencer sequence.Link // nil until the hello
	owesPong  atomic.Bool
	pongDue   *time.Timer
}

func newSession(n *Network) *session {
	s := &session{pipe: newPipe(n)}
	s.pongDue = time.AfterFunc(pongDelay, func() {
		if s.owesPong.Swap(false) {
			s.send(&pong{})
		}
	})
	return s
}

func (s *session) run(socket io.ReadWriteCloser) error {
	err := s.pump(socket, maxRequestBytes, s.handle)
	if s.sequencer != nil {
		s.sequencer.Close()
	}
	return err
}

func (s *session) handle(message any) error {
	if s.sequencer == nil {
		return s.greet(message)
	}
	switch m := message.(type) {
	case *ping:
		s.owesPong.Store(true)
		s.pongDue.Reset(pongDelay)
	case *brake:
		s.network.brakes.note(m)
	case sequence.Request:
		s.sequencer.Send(m)
	default:
		return fmt.Errorf("%w: a writer sent a %T", errMalformed, m)
	}
	return nil
}

func (s *session) greet(first any) error {
	cfg := &s.network.cfg
	h, isHello := first.(*hello)
	if !isHello {
		return fmt.Errorf("%w: it begins with a %T", errMalformed, first)
	}
	ours := h.Cluster == cfg.Cluster || slices.Contains(cfg.Aliases, h.Cluster)
	if !ours || h.Broker != cfg.Self {
		return fmt.Errorf("%w: broker %d of cluster %.40q", errStranger, h.Broker, h.Cluster)
	}
	s.sequencer = cfg.Local(s)
	return nil
}

// Receive makes a session the Receiver of its sequencer's replies.
func (s *session) Receive(reply sequence.Reply) {
	// The timer is stopped first: a ping that comes in between is then answered here, or starts it again.
	s.pongDue.Stop()
	if s.owesPong.Swap(false) {
		s.send(&pong{}, reply)
	} else {
		s.send(reply)
	}
}

func (s *session) Closed() { s.end(errStopped) }
