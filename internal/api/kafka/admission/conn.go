package admission

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/api/shed"
	"github.com/tarnhq/tarn/internal/state/quota"
	"github.com/tarnhq/tarn/internal/stream/intake"
)

// noticedWait is the wait for its turn from which a greedy tenant is reported as slowed.
const noticedWait = 100 * time.Millisecond

// A Conn is one connection's part in admission.
//
// Until Join it belongs to no tenant, and can only hold memory. From then on the goroutines that read and
// write the connection may use it at once, but for the methods that say otherwise.
type Conn struct {
	controller *Controller
	tenant     *tenant // nil until Join
	held       *shed.Conn[Name]

	muted   atomic.Pointer[muting] // nil unless it is over a quota
	metered [quota.Kinds]bool      // see MuteNewcomer
}

// Open begins to count a connection from host. If the broker needs its memory or its
// place back, abort is called, which must close it. That can happen before Open returns.
func (a *Controller) Open(host string, abort func()) *Conn {
	return &Conn{controller: a, held: a.held.Open(Name{Host: host}, a.connCost, abort)}
}

// LoggedIn counts what the connection holds as its user's, and no longer as its host's.
func (c *Conn) LoggedIn(user string) { c.held.SetOwner(Name{User: user}) }

// Close forgets the connection and what it holds. Its reservations are released one by one, by whoever has them.
func (c *Conn) Close() {
	c.held.Leave()
	c.controller.tenants.leave(c.tenant)
}

// Hold counts bytes that are allocated already, or with a negative number no longer counts them.
// It never waits, but may close connections, this one included.
func (c *Conn) Hold(bytes int) { c.held.Hold(bytes) }

// Free undoes Hold.
func (c *Conn) Free(bytes int) { c.held.Free(bytes) }

// TryReserve is Reserve for a caller that would rather not wait. A refused reservation holds nothing.
func (c *Conn) TryReserve(p Purpose, bytes int) (_ Reservation, ok bool) {
	return c.controller.budgets[p].tryReserve(c.tenant, bytes)
}

// Reserve waits for the tenant's turn at a budget, and until the bytes are free. It fails only when ctx ends.
func (c *Conn) Reserve(ctx context.Context, p Purpose, bytes int) (Reservation, error) {
	if got, ok := c.TryReserve(p, bytes); ok {
		return got, nil // the usual way, which reads no clock
	}
	began := time.Now()
	got, err := c.controller.budgets[p].reserve(ctx, c.tenant, bytes)
	// A modest reservation that waits is the victim, and not the offender.
	if waited := time.Since(began); got.greedy && waited >= noticedWait {
		c.reportSlowed(waited)
	}
	return got, err
}

// Flow returns the tenant's place in the queue of package intake.
func (c *Conn) Flow() *intake.Flow { return &c.tenant.flow }

func (c *Conn) reportSlowed(by time.Duration) {
	c.controller.offenders.slowed(c.tenant.name, fairShare, by)
}
