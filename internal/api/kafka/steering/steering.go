// Package steering answers one question for the Kafka server: where should this client go?
//
// Any broker can serve any partition, but a lane is cheapest where it is written. Package route decides which
// broker that is. This package gets each client to follow, and Kafka's protocol gives it two means:
//
//   - It chooses what a reply to Metadata shows: which brokers there are, and which of them
//     "leads" each partition ([Conn.View], view.go).
//   - It refuses a partition with [ErrMoved], which makes the client ask for Metadata
//     again ([Conn.Produce] and [Conn.Fetch]).
//
// A broker has one [Controller], and each connection a [Conn], which remembers what its client has been
// told. These are the reasons for a refusal:
//
//	The partition's lane has left this broker                 moves.go
//	Another broker has gone silent, or this one is avoided    warn.go
//	This broker is stopping, is drained, or was just away     leaving.go
//	The producer would be faster with more connections        starved.go, aliases.go
//
// A refusal is never free. Some clients stall on it and some drop events, and a batch without a sequence
// number can be overtaken while it is retried. So most rules here are about when not to refuse, and
// they ask package quirk what the client will do. One that stays is served, unless this broker is leaving.
//
// Order is not kept here but at the commit, by state/lane. [Conn.Routing] only tells the write path which
// leaders a producer was shown. The package touches no socket and encodes nothing. Sending a long replay to a
// spare broker is part of a Fetch, in package kafka. See journal/policy-out-of-the-connection.md.
package steering

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/api/kafka/quirk"
	"github.com/tarnhq/tarn/internal/state/fanout"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// ErrMoved refuses a batch, or a partition of a fetch. The client is told NOT_LEADER_OR_FOLLOWER.
var ErrMoved = errors.New("this partition has moved; ask for metadata, or send it here again")

// Router is the part of route.Router that a Controller uses.
type Router interface {
	Current() *route.Table
	Steady(context.Context) *route.Table
	Self() route.Broker
	Avoided() bool
	Sync(context.Context) error
	AwaySince(time.Time) bool
	Confirm(context.Context, []route.Broker)
	From(zone string) route.Viewpoint
	WithLeaving([]route.Broker) []route.Broker
	DrainedSince() time.Time
	AnyDismissing() bool
	WroteLately(broker int32) bool
}

// Config is what a Controller needs.
type Config struct {
	Router Router
	Topics *topic.Registry
	Fanout *fanout.Registry // without it, only those who ask get more connections
	// Crowded reports whether the broker has too many connections to invite more.
	Crowded func() bool
	Logger  *slog.Logger
}

// A Controller steers one broker's clients. It is safe for concurrent use.
type Controller struct {
	cfg      Config
	contact  contact
	warned   atomic.Pointer[time.Time] // see Warn
	stopping atomic.Pointer[time.Time] // see BeginStop
}

// New returns a Controller. It starts no goroutine.
func New(cfg Config) *Controller { return &Controller{cfg: cfg} }

// Routes returns the routing to show to a client in a zone.
func (s *Controller) Routes(zone string) *route.Table {
	table := s.cfg.Router.Current()
	if s.contact.lost() {
		table = table.Others()
	}
	return table.InZone(zone)
}

// steadyRoutes is Routes for Metadata, by which a producer changes brokers. It may wait a moment.
func (s *Controller) steadyRoutes(ctx context.Context, zone string) *route.Table {
	if s.contact.lost() {
		return s.Routes(zone)
	}
	return s.cfg.Router.Steady(ctx).InZone(zone)
}

// A Conn is one connection's part in steering.
//
// It has no lock. The goroutine that reads the connection calls Produce, Routing and Starved,
// and the one that writes it calls the rest. They share only one atomic flag.
type Conn struct {
	controller *Controller
	opened     time.Time
	client     *quirk.Client

	produceMoves moves
	starvation   starvation

	fetchMoves moves
}

// Open begins to steer a connection. The caller keeps client up to date.
func (s *Controller) Open(opened time.Time, client *quirk.Client) *Conn {
	c := &Conn{controller: s, opened: opened, client: client}
	// A new connection has followed fresh metadata, so it need not hear of earlier moves.
	// But a client that an avoided broker has dismissed may come straight back, without asking.
	if !s.cfg.Router.Avoided() {
		c.produceMoves.told = opened
		c.fetchMoves.told = opened
	}
	return c
}

// A Produce is a request whose batches have been checked, and are about to go to the write path.
type Produce struct {
	From    Client
	Acked   bool // it has not acks=0, so its client will hear of a refusal
	Arrived time.Time
	// Unanswered is how many of the connection's earlier requests have no reply yet.
	Unanswered int32
	// Batches are refused by setting their Err. Those that have one already are passed over.
	Batches []ingest.Batch
}

// A Verdict is what the connection must do, beside telling the client of its refused batches.
type Verdict struct {
	// Drain: answer what has been read, and close. This client cannot safely be refused a batch.
	Drain bool
	// Prompting: all batches are refused for a moment, so read the next without waiting for a flush.
	Prompting bool
}

// Produce refuses some of a request's batches, if its producer should ask for Metadata. Only to grant
// a starved producer more connections does it wait, for the catalog.
func (c *Conn) Produce(ctx context.Context, p *Produce) (v Verdict) {
	if !p.Acked {
		return v // it would not hear, and a close would drop events unnoticed
	}
	v.Drain = c.redirect(p)
	c.refuseWhileUnlisted(p.Batches)
	v.Prompting = c.feedStarved(ctx, p)
	return v
}

// Fetch refuses a partition or two, if a consumer should ask for Metadata. The fetch must then be answered
// without waiting for events. Consumers are told at once, since all of them go on fetching while they ask.
func (c *Conn) Fetch(zone string, wants []read.PartitionFetch) (refused bool) {
	warned := c.warnConsumer(wants)
	moved := c.redirectConsumer(zone, wants)
	return warned || moved
}
