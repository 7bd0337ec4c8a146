package kafka

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/stream/intake"
)

// maxNamedBytes is how much of a client id tells clients apart.
const maxNamedBytes = 256

// A tenantName says among whom a broker is shared. It is the user, since a client can
// make up anything else. Without one, it is the client id and the host.
type tenantName struct{ user, clientID, host string }

// A tenant is all connections that have one tenantName.
type tenant struct {
	name   tenantName
	shares [purposes]share
	// shedAt is when it last lost a connection, in Unix nanoseconds. See awaitReadmission.
	shedAt      atomic.Int64
	readmitting chan struct{}
	excess      excess
	turnstile   chan struct{}       // see conn_pressure.go
	changing    *semaphore.Weighted // see awaitOwnChanges
	flow        intake.Flow
	conns       int // guarded by the tenants' mutex
}

// tenants are those that have a connection.
type tenants struct {
	mu     sync.Mutex
	byName map[tenantName]*tenant
	count  atomic.Int32 // of byName
}

func newTenant(name tenantName) *tenant {
	t := &tenant{name: name, turnstile: make(chan struct{}, runtime.GOMAXPROCS(0))}
	t.changing = semaphore.NewWeighted(changingParts)
	t.readmitting = make(chan struct{}, 1)
	t.excess.turn, t.excess.fell = make(chan struct{}, 1), make(chan struct{}, 1)
	for p := range t.shares {
		for line := range t.shares[p].turns {
			t.shares[p].turns[line] = make(chan struct{}, 1)
		}
	}
	return t
}

func (ts *tenants) join(name tenantName) *tenant {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.byName == nil {
		ts.byName = map[tenantName]*tenant{}
	}
	t := ts.byName[name]
	if t == nil {
		t = newTenant(name)
		ts.byName[name] = t
		ts.count.Add(1)
	}
	t.conns++
	return t
}

func (ts *tenants) leave(t *tenant) {
	if t == nil {
		return
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t.conns--
	if t.conns == 0 {
		delete(ts.byName, t.name)
		ts.count.Add(-1)
	}
}

// joinTenant makes the connection a tenant's, for good.
func (c *conn) joinTenant(clientID string) {
	name := tenantName{user: c.login.User()}
	if name.user == access.Anonymous {
		name.clientID, name.host = clipped(clientID), c.who.host
	}
	c.tenant = c.server.tenants.join(name)
	c.held.SetOwner(name)
	c.awaitReadmission()
}

// A tenant that has lost a connection within shedMemory gets a new one every readmissionGap.
const (
	shedMemory     = 2 * time.Second
	readmissionGap = 100 * time.Millisecond
)

// awaitReadmission keeps a tenant that is shed from coming straight back, since reading
// and decoding what will be shed again takes as much work as if it were not.
func (c *conn) awaitReadmission() {
	t := c.tenant
	lately := func() bool { return time.Since(time.Unix(0, t.shedAt.Load())) < shedMemory }
	if !lately() {
		return
	}
	select {
	case t.readmitting <- struct{}{}:
		defer func() { <-t.readmitting }()
	case <-c.reading.Done():
		return
	}
	if lately() {
		time.Sleep(readmissionGap)
	}
}

// shedding is told of each connection that the Server's held closes.
func (s *Server) shedding(name tenantName, heldBytes int) {
	s.offenders.shed(name, heldBytes)
	s.tenants.mu.Lock()
	defer s.tenants.mu.Unlock()
	if t := s.tenants.byName[name]; t != nil {
		t.shedAt.Store(time.Now().UnixNano())
	}
}

// clipped returns a client id that can be kept, logged and used as a label.
func clipped(clientID string) string {
	return strings.ToValidUTF8(strings.Clone(clientID[:min(len(clientID), maxNamedBytes)]), "?")
}

// noticedWait is the wait for memory from which a greedy tenant is said to be slowed.
const noticedWait = 100 * time.Millisecond

// claim waits for the tenant's turn at a budget.
func (c *conn) claim(ctx context.Context, b *budget, bytes int) (claim, error) {
	if got, ok := b.tryClaim(c.tenant, bytes); ok {
		return got, nil
	}
	began := time.Now()
	got, err := b.claim(ctx, c.tenant, bytes)
	if waited := time.Since(began); got.greedy && waited >= noticedWait {
		c.server.offenders.slowed(c.tenant.name, fairShare, waited)
	}
	return got, err
}
