// Package bounded is an HTTP server that no client can make hold more than its
// Limits, or wait for long. See docs/operate/security.md.
package bounded

import (
	"cmp"
	"container/list"
	"context"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/api/cutoff"
)

const (
	maxHeaderBytes = 32 << 10
	idleTimeout    = 2 * time.Minute
)

// Limits bound what clients can make a server hold. Zero takes the default.
type Limits struct {
	Connections int   // 2,048
	BodyBytes   int64 // 4 MiB
	// MemoryBytes is for connections, the bodies of their requests, and replies that
	// they have not read: 256 MiB. Beyond it, the host with the most loses connections.
	MemoryBytes int
	// Shedding, if set, is told of each such connection.
	Shedding func(host string, heldBytes int)
	// Timeout is how long a client may take over its handshake, over its
	// headers, and for each stall in a body or a reply: 10 s.
	Timeout time.Duration
	// Drain is how long requests may take to finish once the server stops: 5 s.
	Drain time.Duration
}

// Serve answers the listener's clients until ctx ends, and closes it. It speaks
// HTTP/1.1 only, so that a bound on connections is a bound on requests.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, limits Limits) error {
	timeout := cmp.Or(limits.Timeout, 10*time.Second)
	crowd := &crowd{limit: cmp.Or(limits.Connections, 2048), places: map[net.Conn]*list.Element{}}
	memory := newMemory(limits)
	server := &http.Server{
		Handler: paced(handler, crowd, timeout, cmp.Or(limits.BodyBytes, 4<<20)),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			ctx = context.WithValue(ctx, openedKey{}, time.Now().Add(-queuedFor(conn)))
			ctx = context.WithValue(ctx, cutsKey{}, cutoff.Begin(conn))
			return withConn(memory.open(ctx, conn), conn)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			memory.track(conn, state)
			crowd.track(conn, state)
		},
		ReadHeaderTimeout: timeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          log.New(serverLog{}, "", 0),
		Protocols:         new(http.Protocols),
	}
	server.Protocols.SetHTTP1(true)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	defer server.Close()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cmp.Or(limits.Drain, 5*time.Second))
	defer cancel()
	_ = server.Shutdown(ctx) // what is left is cut off
	<-failed
	return nil
}

type openedKey struct{}

// Opened returns when a request's connection reached this machine. The kernel goes on taking
// connections while the process is paused, so that can be long before Serve accepted it.
func Opened(r *http.Request) time.Time {
	opened, _ := r.Context().Value(openedKey{}).(time.Time)
	return opened
}

type cutsKey struct{}

// CutOff reports whether the network has lately cut a request's client off, and so may have held the request back.
func CutOff(r *http.Request) bool {
	cuts, _ := r.Context().Value(cutsKey{}).(*cutoff.Watch)
	return !cuts.HeldSince(time.Now()).IsZero()
}

// serverLog drops failed handshakes, with which an unauthenticated client could fill the log.
type serverLog struct{}

func (serverLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "TLS handshake error") {
		return io.Discard.Write(line)
	}
	slog.Error(strings.TrimSpace(string(line)))
	return len(line), nil
}
