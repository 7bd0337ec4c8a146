package sim

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// hop is how long bytes take between a client and a broker. Without it, a loop
// that retries at once would never let the simulated clock move.
const hop = 500 * time.Microsecond

// A gate holds up whoever passes it for as long as anybody keeps it shut.
type gate struct {
	mu      sync.Mutex
	holders int
	opened  chan struct{} // nil while it is open
}

func (g *gate) shut() (release func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.holders++; g.holders == 1 {
		g.opened = make(chan struct{})
	}
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.holders--; g.holders == 0 {
			close(g.opened)
			g.opened = nil
		}
	}
}

// waiter returns nil if the gate is open.
func (g *gate) waiter() <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.opened
}

func (g *gate) pass(ctx context.Context) error {
	for opened := g.waiter(); opened != nil; opened = g.waiter() {
		select {
		case <-opened:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// A port is a net.Listener in memory. Like a kernel, it takes connections and
// bytes while its process is paused.
type port struct {
	inbound, outbound *gate
	backlog           chan net.Conn
	closed            chan struct{}

	mu    sync.Mutex
	conns map[*conn]bool // the server's ends
	open  bool
}

func newPort(inbound, outbound *gate) *port {
	return &port{
		inbound: inbound, outbound: outbound, open: true,
		backlog: make(chan net.Conn, 256), closed: make(chan struct{}), conns: map[*conn]bool{},
	}
}

func (p *port) dial() (net.Conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.open || len(p.backlog) == cap(p.backlog) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	client := &conn{gates: []*gate{p.outbound}, wake: make(chan struct{}, 1)}
	server := &conn{gates: []*gate{p.inbound}, wake: make(chan struct{}, 1), peer: client}
	client.peer, p.conns[server] = server, true
	p.backlog <- server
	return client, nil
}

// reset breaks every connection, and drops the bytes that are under way.
func (p *port) reset() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for server := range p.conns {
		server.reset()
	}
	clear(p.conns)
}

func (p *port) Accept() (net.Conn, error) {
	select {
	case c := <-p.backlog:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *port) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open {
		p.open = false
		close(p.closed)
	}
	return nil
}

func (p *port) Addr() net.Addr { return &net.TCPAddr{} }

// A conn is one end of a connection whose writes never block.
type conn struct {
	peer *conn
	wake chan struct{}

	mu       sync.Mutex
	gates    []*gate // hold back what this end is sent
	unread   []byte
	arrives  time.Time
	end      error // follows unread
	closed   bool
	deadline time.Time
}

func (c *conn) change(f func()) {
	c.mu.Lock()
	f()
	c.mu.Unlock()
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *conn) reset() {
	for _, end := range []*conn{c, c.peer} {
		end.change(func() { end.unread, end.end = nil, end.broken("read") })
	}
}

// held returns nil unless one of c's gates is shut.
func (c *conn) held() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, g := range c.gates {
		if opened := g.waiter(); opened != nil {
			return opened
		}
	}
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	for {
		held := c.held()
		n, until, err := c.take(p, held != nil)
		if n > 0 || err != nil || len(p) == 0 {
			return n, err
		}
		var due <-chan time.Time
		if !until.IsZero() {
			due = time.After(time.Until(until))
		}
		select {
		case <-c.wake:
		case <-held:
		case <-due:
		}
	}
}

// take returns bytes, an error, or when to look again at the latest.
func (c *conn) take(p []byte, held bool) (n int, until time.Time, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch now := time.Now(); {
	case c.closed:
		return 0, until, net.ErrClosed
	case !c.deadline.IsZero() && !now.Before(c.deadline):
		return 0, until, os.ErrDeadlineExceeded
	case held:
	case len(c.unread) == 0:
		err = c.end
	case now.Before(c.arrives):
		return 0, c.arrives, nil
	default:
		n = copy(p, c.unread)
		c.unread = c.unread[n:]
	}
	return n, c.deadline, err
}

func (c *conn) Write(p []byte) (n int, err error) {
	c.mu.Lock()
	closed := c.closed
	c.mu.Unlock()
	if closed {
		return 0, net.ErrClosed
	}
	c.peer.change(func() {
		if c.peer.end != nil {
			err = c.broken("write")
			return
		}
		if len(c.peer.unread) == 0 {
			c.peer.arrives = time.Now().Add(hop)
		}
		c.peer.unread, n = append(c.peer.unread, p...), len(p)
	})
	return n, err
}

func (c *conn) broken(op string) error {
	return &net.OpError{Op: op, Net: "tcp", Err: syscall.ECONNRESET}
}

func (c *conn) Close() error {
	c.change(func() { c.closed = true })
	c.peer.change(func() {
		if c.peer.end == nil {
			c.peer.end = io.EOF
		}
	})
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.change(func() { c.deadline = t })
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (c *conn) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
