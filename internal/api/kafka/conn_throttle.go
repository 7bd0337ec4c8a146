package kafka

// Client quotas are enforced as in Kafka since KIP-219. A request that goes over one is
// carried out and answered, the reply tells the client how long to wait, and for that
// long the broker takes nothing more from the connection, whether the client obeys or not.

import (
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/quota"
)

const (
	// quotaBurst is how far ahead of its quota a client may get.
	quotaBurst = time.Second
	// maxThrottle is the most that a reply can say.
	maxThrottle = math.MaxInt32 * time.Millisecond
	// muteCheck is how often a muted connection looks whether the quotas have changed.
	muteCheck = time.Second

	// maxMeters bounds the clients whose use is counted apart, and maxUserMeters those of one user,
	// who can make up client ids. A user's further clients share one count, with no other user's.
	maxMeters     = 1 << 15
	maxUserMeters = maxMeters / 4
	meterSweepGap = 10 * time.Second

	// Go does not tell a goroutine's processor time, and most of a request's life is waiting.
	// So decoding, checking and compressing are timed, and the rest is estimated.
	requestWork = 20 * time.Microsecond
	thingWork   = 500 * time.Nanosecond
)

// A quotaLimit is the quota of one kind that applies to a caller.
type quotaLimit struct {
	rate    float64 // zero if there is none
	sharers quota.Entity
	user    string // the caller's; empty in an open cluster
}

type limits [quota.Kinds]quotaLimit

// withQuotas returns who with the quotas of this moment. Unless they or the client
// id have changed, that is one comparison, and all that an unlimited client pays.
func (c *conn) withQuotas(who *caller) *caller {
	set := c.server.cfg.Quotas.Current()
	if set == who.quotas {
		return who
	}
	renewed := *who
	renewed.quotas, renewed.limits = set, nil
	var found limits
	for kind := range quota.Kinds {
		found[kind].rate, found[kind].sharers = set.Find(kind, c.login.User(), clipped(who.clientID))
		if who.isUser && found[kind].rate != 0 {
			found[kind].user = c.login.User()
		}
	}
	if found != (limits{}) && !c.peer {
		renewed.limits = &found
	}
	return &renewed
}

// startWork and endWork enclose work that does not wait.
func (r *request) startWork() (began time.Time) {
	if r.who.limits != nil {
		began = time.Now()
	}
	return began
}

func (r *request) endWork(began time.Time, things int) {
	if !began.IsZero() {
		r.busy += time.Since(began) + time.Duration(things)*thingWork
	}
}

// byteQuota returns the kind of quota that counts a request's bytes, if any does.
func byteQuota(key kmsg.Key) (_ quota.Kind, counted bool) {
	if key == kmsg.Fetch {
		return quota.Fetch, true
	}
	return quota.Produce, key == kmsg.Produce
}

// charge counts a request against its caller's quotas. If that is too much, it sets the
// request's throttle time and mutes the connection.
func (c *conn) charge(r *request, bytes int) {
	if r.who.limits == nil {
		return
	}
	const percent = 100
	reason := quota.Request
	delay := c.server.meters.charge(reason, r.who.limits[reason], (r.busy+requestWork).Seconds()*percent)
	if kind, counted := byteQuota(r.api.key); counted {
		if forBytes := c.server.meters.charge(kind, r.who.limits[kind], float64(bytes)); forBytes > delay {
			reason, delay = kind, forBytes
		}
	}
	if delay > 0 {
		r.throttleMillis = int32((delay + time.Millisecond - 1) / time.Millisecond)
		c.mute(r.who, reason, delay)
	}
}

// A muting is why and until when a connection's requests are not taken.
type muting struct {
	until time.Time
	under *quota.Set
}

// A muter is safe for concurrent use. Its zero value is not muted.
type muter struct{ atomic.Pointer[muting] }

func (c *conn) mute(who *caller, reason quota.Kind, delay time.Duration) {
	next := &muting{time.Now().Add(delay), who.quotas}
	if last := c.muted.Load(); last == nil || last.until.Before(next.until) || last.under != next.under {
		c.muted.Store(next)
	}
	c.server.offenders.slowed(tenantName{c.login.User(), clipped(who.clientID), who.host}, reason.String(), delay)
}

// awaitUnmuted also returns if the connection stops reading, or any quota changes.
// What the client owes is not forgotten, and its next request is judged anew.
func (c *conn) awaitUnmuted() {
	for m := c.muted.Load(); m != nil; m = c.muted.Load() {
		left := time.Until(m.until)
		if left <= 0 || m.under != c.server.cfg.Quotas.Current() {
			c.muted.CompareAndSwap(m, nil)
			continue
		}
		select {
		case <-c.reading.Done():
			return
		case <-time.After(min(left, muteCheck)):
		}
	}
}

// muteNewcomer mutes a connection for what its client owes already, at its first request
// of each kind, and reports whether it did. Or a new connection would be a way round.
func (c *conn) muteNewcomer(r *request) (muted bool) {
	if r.who.limits == nil {
		return false
	}
	kind, counted := byteQuota(r.api.key)
	if !counted {
		kind = quota.Request
	}
	// A client that is refused this never gets far enough to be told why.
	if c.metered[kind] || r.api.key == kmsg.ApiVersions {
		return false
	}
	c.metered[kind] = true
	return c.muteForDebt(r.who, kind)
}

func (c *conn) muteForDebt(who *caller, kind quota.Kind) (muted bool) {
	if who.limits == nil {
		return false
	}
	delay := c.server.meters.charge(kind, who.limits[kind], 0)
	if delay > 0 {
		c.mute(who, kind, delay)
	}
	return delay > 0
}

// meters count what clients have used of their quotas. They outlive connections.
type meters struct {
	mu     sync.Mutex
	byKey  map[meterKey]meter
	byUser map[string]int // how many each has started
	swept  time.Time
}

type meterKey struct {
	kind    quota.Kind
	sharers quota.Entity
	restOf  string // in place of sharers: the user whose further clients it counts
}

// A meter is a leaky bucket: what was owed at a moment, and how fast that falls.
type meter struct {
	owed, rate float64
	at         time.Time
	startedBy  string
}

func (m meter) owedAt(now time.Time) float64 {
	return max(0, m.owed-now.Sub(m.at).Seconds()*m.rate)
}

// charge adds to what is owed, and returns how long it takes for that to be within the burst.
func (ms *meters) charge(kind quota.Kind, l quotaLimit, amount float64) time.Duration {
	if l.rate == 0 {
		return 0
	}
	ms.mu.Lock()
	defer ms.mu.Unlock()
	now := time.Now()
	if ms.byKey == nil {
		ms.byKey, ms.byUser = map[meterKey]meter{}, map[string]int{}
	}
	if now.Sub(ms.swept) >= meterSweepGap {
		ms.sweep(now)
	}
	key := meterKey{kind: kind, sharers: l.sharers}
	full := len(ms.byKey) >= maxMeters || l.user != "" && ms.byUser[l.user] >= maxUserMeters
	if _, known := ms.byKey[key]; !known && full {
		key = meterKey{kind: kind, restOf: l.user}
	}
	m, known := ms.byKey[key]
	if !known {
		m.startedBy = l.user
		ms.byUser[l.user]++
	}
	owed := m.owedAt(now) + amount
	ms.byKey[key] = meter{owed, l.rate, now, m.startedBy}
	seconds := min(owed/l.rate-quotaBurst.Seconds(), maxThrottle.Seconds()-1)
	return time.Duration(max(seconds, 0) * float64(time.Second))
}

// sweep forgets the meters on which nothing is owed. The mutex is held.
func (ms *meters) sweep(now time.Time) {
	maps.DeleteFunc(ms.byKey, func(_ meterKey, m meter) bool { return m.owedAt(now) == 0 })
	clear(ms.byUser)
	for _, m := range ms.byKey {
		ms.byUser[m.startedBy]++
	}
	ms.swept = now
}
