package chaos

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"github.com/tarnhq/tarn/internal/node/certs"
)

const relayBytes = 64 << 10

// switchboard relays the connections between nodes. During a partition it
// holds bytes back and tells nobody, and afterwards it delivers them, as TCP does.
type switchboard struct {
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
	err      error                         // from detour
	tls      func() (*certs.Source, error) // nil for an open cluster
	slowness slowness

	mu      sync.Mutex
	rules   map[*barrier]chan struct{} // each is closed when its barrier is lifted
	members map[string]string          // catalog members by the address of their relay
}

// A barrier is a rule for reads of at least minBytes.
type barrier struct {
	holds    rule
	minBytes int
}

func newSwitchboard() *switchboard {
	s := &switchboard{rules: map[*barrier]chan struct{}{}, members: map[string]string{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func (s *switchboard) close() {
	s.cancel()
	s.running.Wait()
}

func (s *switchboard) impose(r rule) (lift func()) { return s.imposeFrom(0, r) }

func (s *switchboard) imposeFrom(minBytes int, r rule) (lift func()) {
	b, lifted := &barrier{r, minBytes}, make(chan struct{})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rules[b] = lifted
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.rules, b)
		close(lifted)
	}
}

// obstacle returns nil if the way is clear, or else a channel that is closed when it may be.
func (s *switchboard) obstacle(sender, receiver string, bytes int) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	for b, lifted := range s.rules {
		if bytes >= b.minBytes && b.holds(sender, receiver) {
			return lifted
		}
	}
	return nil
}

// detour is for up.Config.
func (s *switchboard) detour(from, to, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		s.err = errors.Join(s.err, err)
		return address
	}
	if from == "" {
		s.mu.Lock()
		s.members[listener.Addr().String()] = to
		s.mu.Unlock()
	}
	context.AfterFunc(s.ctx, func() { listener.Close() })
	s.running.Go(func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			s.running.Go(func() { s.relay(caller, from, to, address) })
		}
	})
	return listener.Addr().String()
}

func (s *switchboard) relay(caller net.Conn, from, to, address string) {
	hangUp := caller.Close
	defer hangUp()
	defer context.AfterFunc(s.ctx, func() { hangUp() })()
	callee, err := new(net.Dialer).DialContext(s.ctx, "tcp", address)
	if err != nil {
		return
	}
	letGo := callee.Close
	defer letGo()
	defer context.AfterFunc(s.ctx, func() { letGo() })()

	var first []byte
	if from == "" {
		if caller, callee, err = s.unseal(caller, callee); err != nil {
			return
		}
		first = make([]byte, relayBytes)
		n, _ := caller.Read(first)
		first = first[:n]
		from = s.caller(first)
	}
	var directions sync.WaitGroup
	directions.Go(func() { s.pump(caller, callee, from, to, first) })
	s.pump(callee, caller, to, from, nil)
	hangUp()
	directions.Wait()
}

// unseal stands in the middle of a secured Raft connection, whose first request
// is all that tells who made it.
func (s *switchboard) unseal(caller, callee net.Conn) (net.Conn, net.Conn, error) {
	if s.tls == nil {
		return caller, callee, nil
	}
	source, err := s.tls()
	if err != nil {
		return nil, nil, err
	}
	config := source.Client()
	config.ServerName, _, _ = net.SplitHostPort(callee.RemoteAddr().String())
	return tls.Server(caller, source.Mutual()), tls.Client(callee, config), nil
}

// caller finds the member that made a Raft request, from the header in which etcd gives its own address.
func (s *switchboard) caller(request []byte) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for address, name := range s.members {
		for _, scheme := range []string{"http", "https"} {
			if bytes.Contains(bytes.ToLower(request), []byte("x-peerurls: "+scheme+"://"+address+"\r")) {
				return name
			}
		}
	}
	return ""
}

// pump passes on bytes, and then the end of the stream.
func (s *switchboard) pump(source, sink net.Conn, sender, receiver string, held []byte) {
	line := delayLine{sink: sink}
	buffer := make([]byte, relayBytes)
	for ended := false; ; {
		for lifted := s.obstacle(sender, receiver, len(held)); lifted != nil; lifted = s.obstacle(sender, receiver, len(held)) {
			select {
			case <-lifted:
			case <-s.ctx.Done():
				return
			}
		}
		if err := line.write(held, s.slowness.arrival(sender, receiver, len(held))); err != nil || ended {
			line.wait()
			if sealed, ok := sink.(*tls.Conn); ok {
				sink = sealed.NetConn()
			}
			sink.(*net.TCPConn).CloseWrite()
			return
		}
		n, err := source.Read(buffer)
		held, ended = buffer[:n], err != nil
	}
}
