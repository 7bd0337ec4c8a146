package kafka

// Showing aliases to a client that tells brokers apart by their addresses.
//
// Each alias gets its own spelling of the broker's host (habit.Respell). Something on the way may not take those, such
// as a proxy that ends TLS, and partitions at an address that cannot be reached would stop. So they are on trial
// until the producer has come through a second connection. See journal/librdkafka-connections.md.

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/api/kafka/habit"
	"github.com/tarnhq/tarn/internal/stream/route"
)

const (
	// respellingTrial is enough to drain a connection, open another and log in. A
	// client whose brokers cannot be reached asks for Metadata about once a second.
	respellingTrial = 3 * time.Second
	// A trial also fails if the producer had nothing more to send, so there is another after respellingPause.
	respellingPause = 5 * time.Minute
)

// respelled is the aliases of one reply, as such a client is shown them.
//
// It never forgets an id, and each costs it a thread and three file descriptors. So these
// ids do not say whose they are: when lanes move, they stay and their addresses change.
type respelled struct {
	withTLS bool
	ids     map[int32]int32                // by the id that other clients would be shown
	used    [maxConnectionsPerBroker]int32 // how many brokers have each spelling
}

func (r *respelled) add(alias route.Broker) route.Broker {
	spelling := alias.ID % maxConnectionsPerBroker
	id := aliasID(r.used[spelling], spelling)
	r.used[spelling]++
	r.ids[alias.ID] = id
	alias.ID = id
	alias.Host = habit.Respell(alias.Host, uint8(spelling), r.withTLS)
	return alias
}

// idOf returns the id that a leader is shown under. A broker's own stays as it is.
func (r *respelled) idOf(leader int32) int32 { return cmp.Or(r.ids[leader], leader) }

// A respelling is one connection's trial.
type respelling struct {
	failed atomic.Pointer[time.Time]

	// The rest is the writing goroutine's.
	began  time.Time
	passed bool
}

// mayRespell reports whether the client can be shown other spellings of all brokers' hosts.
func (c *conn) mayRespell() bool {
	if failed := c.respelling.failed.Load(); failed != nil && time.Since(*failed) < respellingPause {
		return false
	}
	lacksSpellings := func(b route.Broker) bool { return !habit.CanRespell(b.Host, c.sealed != nil) }
	return !slices.ContainsFunc(c.server.cfg.Router.Current().Brokers, lacksSpellings)
}

// tryRespelling reports whether a reply to Metadata should show them. It begins and ends trials.
func (c *conn) tryRespelling() bool {
	if !c.mayRespell() {
		return false
	}
	trial := &c.respelling
	if trial.began.IsZero() {
		trial.began = time.Now()
	}
	if trial.passed || time.Since(trial.began) < respellingTrial {
		return true
	}
	producer := c.starvation.producer.Load()
	isSecond := func(other *conn) bool { return other != c && other.starvation.carries(*producer) }
	trial.passed = producer != nil && slices.ContainsFunc(c.server.open.all(), isSecond)
	if !trial.passed {
		trial.began = time.Time{}
		trial.failed.Store(new(time.Now()))
	}
	return trial.passed
}
