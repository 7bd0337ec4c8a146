package admission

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

// A Name says who a client is. A tenant's has only the User, since a client can make up
// anything else. If that is access.Anonymous, it has the ClientID and the Host as well.
type Name struct{ User, ClientID, Host string }

// A tenant is all connections that have one Name.
type tenant struct {
	name   Name
	shares [purposes]share
	// shedAt is when it last lost a connection, in Unix nanoseconds. See awaitReadmission.
	shedAt      atomic.Int64
	readmitting chan struct{}
	excess      excess              // see inflate.go
	turnstile   chan struct{}       // see pressure.go
	changing    *semaphore.Weighted // see changes.go
	flow        intake.Flow
	conns       int // guarded by the tenants' mutex
}

// tenants are those that have a connection.
type tenants struct {
	mu     sync.Mutex
	byName map[Name]*tenant
	count  atomic.Int32 // of byName
}

func newTenant(name Name) *tenant {
	t := &tenant{name: name, turnstile: make(chan struct{}, runtime.GOMAXPROCS(0))}
	t.changing = semaphore.NewWeighted(changingParts)
	t.readmitting = make(chan struct{}, 1)
	t.excess.turn = make(chan struct{}, 1)
	t.excess.fell = make(chan struct{}, 1)
	for p := range t.shares {
		for line := range t.shares[p].turns {
			t.shares[p].turns[line] = make(chan struct{}, 1)
		}
	}
	return t
}

func (ts *tenants) join(name Name) *tenant {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.byName == nil {
		ts.byName = map[Name]*tenant{}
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

// Join makes the connection a tenant's, for good. Call it at the first request after the login, before any
// method that reserves or waits. It may itself wait a moment, if the tenant has just lost a connection.
func (c *Conn) Join(ctx context.Context, client Name) {
	name := Name{User: client.User}
	if name.User == access.Anonymous {
		name.ClientID = Clipped(client.ClientID)
		name.Host = client.Host
	}
	c.tenant = c.controller.tenants.join(name)
	c.held.SetOwner(name)
	c.awaitReadmission(ctx)
}

// Joined reports whether Join has been called.
func (c *Conn) Joined() bool { return c.tenant != nil }

// A tenant that has lost a connection within shedMemory gets a new one every readmissionGap.
const (
	shedMemory     = 2 * time.Second
	readmissionGap = 100 * time.Millisecond
)

// awaitReadmission keeps a tenant that is shed from coming straight back, since reading
// and decoding what will be shed again takes as much work as if it were not.
func (c *Conn) awaitReadmission(ctx context.Context) {
	t := c.tenant
	lately := func() bool { return time.Since(time.Unix(0, t.shedAt.Load())) < shedMemory }
	if !lately() {
		return
	}
	// The tenant's new connections sleep one after another, so that many come back no faster than one.
	select {
	case t.readmitting <- struct{}{}:
		defer func() { <-t.readmitting }()
	case <-ctx.Done():
		return
	}
	if lately() {
		time.Sleep(readmissionGap)
	}
}

// shedding is told of each connection that is closed for what its tenant holds.
func (a *Controller) shedding(name Name, heldBytes int) {
	a.offenders.shed(name, heldBytes)
	a.tenants.mu.Lock()
	defer a.tenants.mu.Unlock()
	if t := a.tenants.byName[name]; t != nil {
		t.shedAt.Store(time.Now().UnixNano())
	}
}

// Clipped returns a client id that can be kept, logged and used as a label.
func Clipped(clientID string) string {
	return strings.ToValidUTF8(strings.Clone(clientID[:min(len(clientID), maxNamedBytes)]), "?")
}
