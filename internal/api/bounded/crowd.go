package bounded

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
)

// A crowd bounds a server's connections. When it is full, the one for whose client the
// server has waited longest makes way, so that unauthenticated clients who fall silent cannot shut
// out clients that have work. Only a connection whose handler is at work on a whole
// request is safe from that.
type crowd struct {
	limit int

	mu      sync.Mutex
	places  map[net.Conn]*list.Element // in waiting, or nil while the server has work
	waiting list.List
}

// track follows the coming and going of connections. net/http calls one active as soon as
// it has headers, which says nothing of its body: a visit knows better.
func (c *crowd) track(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if evicted := c.admit(conn); evicted != nil {
			cut(evicted)
		}
	case http.StateClosed, http.StateHijacked:
		c.mu.Lock()
		defer c.mu.Unlock()
		c.remove(conn)
	}
}

func (c *crowd) admit(conn net.Conn) (evicted net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.places[conn] = c.waiting.PushBack(conn)
	if len(c.places) > c.limit {
		evicted = c.waiting.Front().Value.(net.Conn)
		c.remove(evicted)
	}
	return evicted
}

func (c *crowd) remove(conn net.Conn) {
	if place := c.places[conn]; place != nil {
		c.waiting.Remove(place)
	}
	delete(c.places, conn)
}

// cut closes a connection at once. Closing TLS would first send an alert, and wait for a client that does not read.
func cut(conn net.Conn) {
	if secure, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = secure.NetConn()
	}
	_ = conn.Close()
}

// A visit is one request's part in a crowd.
type visit struct {
	crowd *crowd
	conn  net.Conn
	// waits counts what the server needs from the client: the rest of the body, room for
	// the reply, and in the end the next request. The crowd's mutex guards it.
	waits int
	ended bool
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// visit begins with one wait, for the body.
func (c *crowd) visit(r *http.Request) *visit {
	return &visit{crowd: c, conn: r.Context().Value(connKey{}).(net.Conn), waits: 1}
}

func (v *visit) beginWait() { v.change(+1, false) }
func (v *visit) endWait()   { v.change(-1, false) }
func (v *visit) end()       { v.change(+1, true) }

func (v *visit) change(waits int, ended bool) {
	c := v.crowd
	c.mu.Lock()
	defer c.mu.Unlock()
	place, admitted := c.places[v.conn]
	// A goroutine that a handler has left behind may still read the body.
	if !admitted || v.ended {
		return
	}
	v.waits += waits
	v.ended = ended
	switch {
	case v.waits > 0 && place == nil:
		c.places[v.conn] = c.waiting.PushBack(v.conn)
	case v.waits == 0 && place != nil:
		c.waiting.Remove(place)
		c.places[v.conn] = nil
	}
}
