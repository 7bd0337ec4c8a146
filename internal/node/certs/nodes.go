package certs

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"
)

// What unauthenticated clients get at a port that only nodes may use.
const (
	// handshakeLimit is how long a caller has to show that it is a node.
	handshakeLimit = 10 * time.Second
	// MaxUnauthenticated is how many may be at it at once. It leaves room for every
	// node of a large cluster to call in the same instant.
	MaxUnauthenticated = 1024
)

// ListenForNodes wraps a listener in Mutual, and bounds the callers that have not
// shown a node's certificate. Nodes are not counted, and with too many unauthenticated clients
// the oldest makes way, so that those who connect and wait cannot shut a node out.
func (s *Source) ListenForNodes(listener net.Listener, protocols ...string) net.Listener {
	if s == nil {
		return listener
	}
	return &nodeListener{Listener: listener, config: s.Mutual(protocols...)}
}

type nodeListener struct {
	net.Listener
	config *tls.Config

	mu              sync.Mutex
	unauthenticated list.List // of context.CancelFunc, oldest first
}

// Accept begins the handshake, which ends with the connection at the latest. A
// deadline would not do, because servers and etcd's listener set their own.
func (l *nodeListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := tls.Server(socket, l.config)
	ctx, dismiss := context.WithTimeout(context.Background(), handshakeLimit)
	place := l.enter(dismiss)
	go func() {
		defer l.leave(place)
		if conn.HandshakeContext(ctx) != nil {
			socket.Close()
		}
	}()
	return conn, nil
}

func (l *nodeListener) enter(dismiss context.CancelFunc) *list.Element {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unauthenticated.Len() == MaxUnauthenticated {
		l.unauthenticated.Remove(l.unauthenticated.Front()).(context.CancelFunc)()
	}
	return l.unauthenticated.PushBack(dismiss)
}

func (l *nodeListener) leave(place *list.Element) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unauthenticated.Remove(place).(context.CancelFunc)()
}
