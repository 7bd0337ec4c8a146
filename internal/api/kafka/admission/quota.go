package admission

// Client quotas are enforced as in Kafka since KIP-219. A request that goes over one is
// carried out and answered, the reply tells the client how long to wait, and for that
// long the broker takes nothing more from the connection, whether the client obeys or not.

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/state/quota"
)

// muteCheck is how often a muted connection looks whether the quotas have changed.
const muteCheck = time.Second

// Quotas are those that apply to one client. They never change. The zero value limits nothing.
type Quotas struct {
	set    *quota.Set // in which they were found
	limits *limits    // nil if none applies
}

type limits struct {
	client Name
	byKind [quota.Kinds]quotaLimit
}

// FindQuotas returns a client's quotas in set. authenticated says that it has logged in as its user.
func FindQuotas(set *quota.Set, client Name, authenticated bool) Quotas {
	client.ClientID = Clipped(client.ClientID)
	var found [quota.Kinds]quotaLimit
	for kind := range quota.Kinds {
		found[kind].rate, found[kind].sharers = set.Find(kind, client.User, client.ClientID)
		if authenticated && found[kind].rate != 0 {
			found[kind].user = client.User
		}
	}
	if found == ([quota.Kinds]quotaLimit{}) {
		return Exempt(set)
	}
	return Quotas{set, &limits{client, found}}
}

// Exempt returns the quotas of a client to which none in set applies.
func Exempt(set *quota.Set) Quotas { return Quotas{set: set} }

// From reports whether q was found in set. If not, it is out of date.
func (q Quotas) From(set *quota.Set) bool { return q.set == set }

// Any reports whether any quota applies. If not, there is nothing to measure or to charge.
func (q Quotas) Any() bool { return q.limits != nil }

// Burst returns how far the client may get ahead of its quota of a kind, if it has one.
func (q Quotas) Burst(kind quota.Kind) (amount float64, limited bool) {
	if !q.Any() {
		return 0, false
	}
	rate := q.limits.byKind[kind].rate
	return rate * quotaBurst.Seconds(), rate != 0
}

// Spend adds to what a client owes, and returns for how long it is then over its quota of that kind.
// It mutes nothing. With an amount of zero it only asks.
func (a *Controller) Spend(q Quotas, kind quota.Kind, amount float64) time.Duration {
	if !q.Any() {
		return 0
	}
	return a.meters.charge(kind, q.limits.byKind[kind], amount)
}

// Charge counts a request: its processor time against the quota.Request, and its bytes against
// the quota of its kind, if that is another. If it goes over either, Charge mutes the
// connection, and returns the throttle time for the reply.
func (c *Conn) Charge(q Quotas, kind quota.Kind, work time.Duration, bytes int) (throttle time.Duration) {
	const percent = 100 // of one processor, as Kafka gives that quota
	reason := quota.Request
	throttle = c.controller.Spend(q, reason, work.Seconds()*percent)
	if kind != quota.Request {
		// Both debts are paid off at the same time, so the longer wait covers the other.
		if forBytes := c.controller.Spend(q, kind, float64(bytes)); forBytes > throttle {
			reason = kind
			throttle = forBytes
		}
	}
	if throttle > 0 {
		c.mute(q, reason, throttle)
	}
	return throttle
}

// MuteNewcomer is MuteForDebt at a connection's first request of each kind, since a new connection
// would otherwise be a way round a quota. Only the goroutine that reads may call it.
func (c *Conn) MuteNewcomer(q Quotas, kind quota.Kind) (muted bool) {
	if !q.Any() || c.metered[kind] {
		return false
	}
	c.metered[kind] = true
	return c.MuteForDebt(q, kind)
}

// MuteForDebt mutes the connection if its client is over a quota already.
func (c *Conn) MuteForDebt(q Quotas, kind quota.Kind) (muted bool) {
	delay := c.controller.Spend(q, kind, 0)
	if delay > 0 {
		c.mute(q, kind, delay)
	}
	return delay > 0
}

// A muting is until when a connection's requests are not taken, and by which quotas.
type muting struct {
	until time.Time
	under *quota.Set
}

func (c *Conn) mute(q Quotas, reason quota.Kind, delay time.Duration) {
	next := &muting{time.Now().Add(delay), q.set}
	// A shorter wait does not replace a longer one, unless the quotas have changed in between.
	if last := c.muted.Load(); last == nil || last.until.Before(next.until) || last.under != next.under {
		c.muted.Store(next)
	}
	c.controller.offenders.slowed(q.limits.client, reason.String(), delay)
}

// AwaitUnmuted returns once the connection's next request may be taken, or ctx ends, or any quota changes.
// What the client owes is not forgotten then, and its next request is judged anew.
func (c *Conn) AwaitUnmuted(ctx context.Context) {
	for m := c.muted.Load(); m != nil; m = c.muted.Load() {
		left := time.Until(m.until)
		if left <= 0 || m.under != c.controller.quotas.Current() {
			c.muted.CompareAndSwap(m, nil) // the other goroutine may have muted it again
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(left, muteCheck)):
		}
	}
}
