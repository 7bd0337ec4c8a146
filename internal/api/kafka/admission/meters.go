package admission

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/quota"
)

const (
	// quotaBurst is how far ahead of its quota a client may get.
	quotaBurst = time.Second
	// maxThrottle is the most that a reply can say.
	maxThrottle = math.MaxInt32 * time.Millisecond

	// MaxMeters bounds the clients whose use is counted apart, and maxUserMeters those of one user,
	// who can make up client ids. A user's further clients share one count, with no other user's.
	MaxMeters     = 1 << 15
	maxUserMeters = MaxMeters / 4
	meterSweepGap = 10 * time.Second
)

// A quotaLimit is the quota of one kind that applies to a client.
type quotaLimit struct {
	rate    float64      // zero if there is none
	sharers quota.Entity // all who are counted together
	user    string       // the client's; empty in an open cluster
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
	// A client has a meter of its own while there is room. After that it shares one with the rest of its user's.
	key := meterKey{kind: kind, sharers: l.sharers}
	full := len(ms.byKey) >= MaxMeters || l.user != "" && ms.byUser[l.user] >= maxUserMeters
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
