// Package cutoff notices when the network has cut a connection's client off.
//
// TCP sends a request again until it arrives, which can be minutes after its client has given up.
// The request then looks like a fresh one after a silence. But the kernel can tell the two
// silences apart: a client that is merely idle answers keepalives. See journal/stale-requests.md.
package cutoff

import (
	"net"
	"sync"
	"time"
)

const (
	// Shortest is the shortest cut that is noticed. It takes two lost keepalives in a row.
	Shortest = 3 * time.Second

	probePeriod = time.Second
	// mostProbes is the most that Linux allows. After so many it closes the connection.
	mostProbes = 127
	// longestDoubt is above the two minutes that TCP's tries are apart at most.
	longestDoubt = 130 * time.Second
)

// A reading is what the kernel knows of a connection's other end.
type reading struct {
	silent     time.Duration // since its last packet
	unanswered bool          // it has been asked more than once meanwhile
	handshakes uint32        // how often the handshake was repeated, if nothing else has been sent
}

// A Watch follows one connection until that is closed. A nil Watch notices nothing.
type Watch struct {
	read func() (_ reading, open bool)

	mu sync.Mutex
	// A request that arrives before until may have been sent at any time since began.
	began, until time.Time
}

// Begin watches a connection that has just been accepted. It returns nil for anything but TCP on Linux.
func Begin(conn net.Conn) *Watch {
	if secure, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = secure.NetConn()
	}
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	w := begin(func() (reading, bool) { return readSocket(tcp) })
	if w != nil {
		// It fails only if the socket is closed already.
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probePeriod, Interval: probePeriod, Count: mostProbes})
	}
	return w
}

func begin(read func() (reading, bool)) *Watch {
	first, open := read()
	if !open {
		return nil
	}
	w := &Watch{read: read}
	// A client sends before it knows that its end of the handshake has arrived. The kernel
	// repeats its own after one second, three, seven and so on, and gives up after a minute.
	if first.handshakes >= 2 {
		w.noteCut(2 * time.Second << min(first.handshakes, 5))
	}
	time.AfterFunc(Shortest, w.look)
	return w
}

// look runs whenever a silence could have become a cut.
func (w *Watch) look() {
	r, open := w.read()
	switch {
	case !open:
	case r.silent < Shortest:
		time.AfterFunc(Shortest-r.silent, w.look)
	default:
		// A client that reads nothing is asked ever more rarely, but answers.
		if r.unanswered {
			w.noteCut(r.silent)
		}
		time.AfterFunc(probePeriod, w.look)
	}
}

// noteCut takes in a cut that has lasted so long by now.
func (w *Watch) noteCut(length time.Duration) {
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.After(w.until) {
		w.began = now.Add(-length - probePeriod) // the last packet to arrive may have passed a lost one
	}
	// TCP doubles its waits, so this covers its next two tries.
	if until := now.Add(min(3*(length+probePeriod), longestDoubt)); until.After(w.until) {
		w.until = until
	}
}

// HeldSince returns when a cut began that may have held back a request which arrived at a moment.
// It returns the zero time if there was none.
func (w *Watch) HeldSince(arrived time.Time) time.Time {
	if w == nil {
		return time.Time{}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if arrived.Before(w.began) || arrived.After(w.until) {
		return time.Time{}
	}
	return w.began
}
