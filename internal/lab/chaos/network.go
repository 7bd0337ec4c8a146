package chaos

import (
	"context"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// impairment is what is wrong between the clients and one broker.
type impairment int32

const (
	healthy impairment = iota
	cut                // nothing passes, and neither side is told
	deaf               // requests arrive, and each reply is lost with its connection
)

// errReplyLost is a real network error, because stock clients retry no other kind.
var errReplyLost = &net.OpError{Op: "read", Net: "tcp", Err: os.NewSyscallError("read", syscall.ECONNRESET)}

// network stands between the load's clients and the cluster.
type network struct {
	// slowness knows a broker by its address.
	slowness slowness

	mu    sync.Mutex
	paths map[string]*atomic.Int32 // an impairment by address
}

func newNetwork() *network { return &network{paths: map[string]*atomic.Int32{}} }

func (n *network) path(address string) *atomic.Int32 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.paths[address] == nil {
		n.paths[address] = new(atomic.Int32)
	}
	return n.paths[address]
}

func (n *network) impair(address string, how impairment) (heal func()) {
	path := n.path(address)
	path.Store(int32(how))
	return func() { path.Store(int32(healthy)) }
}

func (n *network) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &impaired{Conn: conn, path: n.path(address), address: address, slowness: &n.slowness, out: delayLine{sink: conn}}, nil
}

// impaired is a connection that suffers what its path does. Once it has
// swallowed bytes it stays silent, as after a firewall has dropped its state.
type impaired struct {
	net.Conn
	path    *atomic.Int32
	silent  atomic.Bool
	replies int

	address  string
	slowness *slowness
	out      delayLine
}

func (c *impaired) isSilent() bool {
	if impairment(c.path.Load()) == cut {
		c.silent.Store(true)
	}
	return c.silent.Load()
}

func (c *impaired) Write(b []byte) (int, error) {
	if c.isSilent() {
		return len(b), nil
	}
	if err := c.out.write(b, c.slowness.arrival(clients, c.address, len(b))); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (c *impaired) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		c.replies++
		switch {
		case c.isSilent() && err == nil:
		case c.isSilent():
			return 0, err
		// The first reply is the handshake, without which no retry would be sent.
		case impairment(c.path.Load()) == deaf && c.replies > 1:
			c.Close()
			return 0, errReplyLost
		default:
			time.Sleep(time.Until(c.slowness.arrival(c.address, clients, n)))
			return n, err
		}
	}
}
