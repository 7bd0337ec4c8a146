package rejoin

import (
	"net"
	"sync"
)

// A Port is a listening socket that outlasts the servers of one run. Between two runs, clients wait in its backlog.
type Port struct {
	socket net.Listener
	// idle holds a token unless an Accept of the socket is under way, or its result is yet to be taken.
	idle     chan struct{}
	accepted chan acceptance
	closed   chan struct{}
	close    func()
	accepts  sync.WaitGroup
}

type acceptance struct {
	conn net.Conn
	err  error
}

// NewPort takes over a socket. It accepts nothing until a server does.
func NewPort(socket net.Listener) *Port {
	p := &Port{socket: socket, idle: make(chan struct{}, 1), accepted: make(chan acceptance), closed: make(chan struct{})}
	p.idle <- struct{}{}
	p.close = sync.OnceFunc(func() {
		close(p.closed)
		_ = socket.Close() // nothing more can be done with it
	})
	return p
}

// Close closes the socket.
func (p *Port) Close() {
	p.close()
	p.accepts.Wait()
}

// For returns the listener of one run's server. Its Close leaves the socket open only if the run has ended,
// since a node that is stopping must refuse clients at once.
func (p *Port) For(run Run) net.Listener {
	l := &listener{port: p, run: run, closed: make(chan struct{})}
	l.close = sync.OnceFunc(func() { close(l.closed) })
	return l
}

// acceptOne hands the next connection to whichever run asks for it.
func (p *Port) acceptOne() {
	conn, err := p.socket.Accept()
	select {
	case p.accepted <- acceptance{conn, err}:
		p.idle <- struct{}{}
	case <-p.closed:
		if err == nil {
			_ = conn.Close()
		}
	}
}

type listener struct {
	port   *Port
	run    Run
	closed chan struct{}
	close  func()
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		select {
		case <-l.closed:
			return nil, net.ErrClosed
		case <-l.port.closed:
			return nil, net.ErrClosed
		case <-l.port.idle:
			l.port.accepts.Go(l.port.acceptOne)
		case next := <-l.port.accepted:
			return next.conn, next.err
		}
	}
}

func (l *listener) Close() error {
	l.close()
	if l.run.Ended.Err() == nil {
		l.port.close()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return l.port.socket.Addr() }
