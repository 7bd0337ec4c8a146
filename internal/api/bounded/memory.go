package bounded

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/tarnhq/tarn/internal/api/shed"
)

const (
	// connCost is for a connection's buffers, TLS and stacks.
	connCost = 48 << 10
	// A handler is taken to keep so many times what it has read of a body, until it
	// returns, and so many times what it is writing, since buffers grow by doubling.
	bodyGrowth, replyGrowth = 4, 2
)

// memory counts what each connection holds, in the name of its host.
type memory struct {
	pool  shed.Pool[string]
	conns sync.Map // net.Conn to *shed.Conn[string]
}

type heldKey struct{}

func newMemory(limits Limits) *memory {
	return &memory{pool: shed.Pool[string]{Bytes: cmp.Or(limits.MemoryBytes, 256<<20), Shedding: limits.Shedding}}
}

func (m *memory) open(ctx context.Context, conn net.Conn) context.Context {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	held := m.pool.Open(host, connCost, func() { cut(conn) })
	m.conns.Store(conn, held)
	return context.WithValue(ctx, heldKey{}, held)
}

func (m *memory) track(conn net.Conn, state http.ConnState) {
	if state != http.StateClosed && state != http.StateHijacked {
		return
	}
	if held, known := m.conns.LoadAndDelete(conn); known {
		held.(*shed.Conn[string]).Leave()
	}
}

func heldBy(r *http.Request) *shed.Conn[string] {
	return r.Context().Value(heldKey{}).(*shed.Conn[string])
}
