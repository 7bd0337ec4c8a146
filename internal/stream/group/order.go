package group

import (
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// ErrOldConnection refuses a request whose client may have given up on it, and gone on over another
// connection. Close the connection after answering: more such requests may be queued behind this one.
var ErrOldConnection = fmt.Errorf("the connection is older than a change that this one could undo: %w", kerr.NotCoordinator)

// A Connection is the one that a request came over.
type Connection struct {
	Opened time.Time // no request of it was sent before
	number uint64    // counts up in the order of acceptance
}

// Accept returns the Connection for one that is being accepted now.
func (c *Coordinator) Accept() Connection {
	return Connection{Opened: time.Now(), number: c.connections.Add(1)}
}

// checkFresh refuses a request that may have waited through an absence of this broker.
//
// Compare-and-swap alone does not stop this:
//
//  1. A client sends offset 5 to broker A, which is paused before it acts.
//  2. The client gives up and commits 9 through B, in the same generation.
//  3. B dies. A resumes, reads the group afresh, and only then takes up the request.
//
// A broker reads the routing after it reads a group. So either it knows here that it has been
// away, or its copy of the group is from before B's write, and its own write fails.
func (g *group) checkFresh(conn Connection) error {
	if g.c.cfg.Router.AwaySince(conn.Opened) {
		g.c.metrics.oldConnections.Inc()
		return ErrOldConnection
	}
	return nil
}

// checkOrder refuses a member's request if the member has made one of its kind over a newer connection.
func (g *group) checkOrder(conn Connection, s stream) error {
	if conn.number < g.c.order.last(s) {
		g.c.metrics.oldConnections.Inc()
		return ErrOldConnection
	}
	return g.checkFresh(conn)
}

// A stream is one member's requests of one kind. A client may keep a connection for each kind.
type stream struct {
	group, member string
	kind          streamKind
}

type streamKind int

const (
	commits streamKind = iota
	heartbeats
)

// orderKeys is how many streams a connectionOrder surely remembers. It keeps at most twice as many.
const orderKeys = 256 << 10

// A connectionOrder remembers the newest connection of each stream. A member that gives up on a
// request gives up on its connection too, so whatever comes over an older one was held back.
// Clients outside a group have no id, and as in Kafka their requests apply in the order of arrival.
//
// It outlives the groups in memory, which are dropped after every failure. It need not be
// stored, because no connection outlives its broker.
type connectionOrder struct {
	seed maphash.Seed

	mu            sync.Mutex
	recent, older map[uint64]uint64 // the newest connection, by the hash of the stream
	forgotten     uint64            // the newest connection of the streams that were dropped
}

func newConnectionOrder() *connectionOrder {
	return &connectionOrder{seed: maphash.MakeSeed(), recent: map[uint64]uint64{}}
}

// last returns the number of the stream's newest connection, or zero.
func (o *connectionOrder) last(s stream) uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.find(maphash.Comparable(o.seed, s))
}

func (o *connectionOrder) find(key uint64) uint64 {
	if last, known := o.recent[key]; known {
		return last
	}
	if last, known := o.older[key]; known {
		return last
	}
	return o.forgotten
}

// note records that a request of the stream has been carried out.
func (o *connectionOrder) note(s stream, conn Connection) {
	o.mu.Lock()
	defer o.mu.Unlock()
	key := maphash.Comparable(o.seed, s)
	last := o.find(key)
	if len(o.recent) >= orderKeys {
		o.forgetOlder()
	}
	o.recent[key] = max(last, conn.number)
	delete(o.older, key)
}

// forgetOlder makes room. Forgetting costs some clients a reconnect, and lets no old connection through.
func (o *connectionOrder) forgetOlder() {
	for _, last := range o.older {
		o.forgotten = max(o.forgotten, last)
	}
	o.older = o.recent
	o.recent = map[uint64]uint64{}
}
