// Package relay hands a batch on to its lane's usual broker, the one that Metadata
// names as its leader, if the producer has sent it to another.
//
// Any broker can write any lane, but brokers that write one together race for
// each commit, and its consumers must fetch from the store what the others
// wrote. Clients that ignore Metadata, or come through a load balancer, cause
// that in every lane. One hop inside the zone is cheaper.
//
// Like routing, this is a hint. Only idempotent batches are relayed, so if the
// other broker fails or is slow, this one writes them itself, and the lane
// keeps one copy. It also writes a batch that fits its topic's limit only while
// compressed: batches are relayed uncompressed, so the other broker refuses that one.
//
// Invariant: all that a connection has in flight for one lane takes one path,
// so a producer's batches reach the lane in the order in which they were sent.
package relay

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// ClientID marks the requests of a relay, which must not be relayed again.
const ClientID = "tarn-relay"

const (
	// lingerAfterMove is how long a broker goes on writing a lane that has left
	// it. Most clients have followed by then, and never have to change paths.
	lingerAfterMove = 3 * time.Second
	// restAfterFailure is how long a broker that failed is left alone.
	restAfterFailure = 5 * time.Second
)

// Config is what a Relay needs.
type Config struct {
	Router interface {
		Current() *route.Table
		Self() route.Broker
	}
	Writer interface{ Submit(*ingest.Request) }
	// Dial returns a connection to a broker's Kafka port that may produce to
	// every topic. If it is nil, nothing is relayed.
	Dial       func(ctx context.Context, address string) (net.Conn, error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Relay chooses the path of each lane, and holds the links to other brokers.
type Relay struct {
	cfg               Config
	batches, failures prometheus.Counter
	tasks             sync.WaitGroup
	plan              atomic.Pointer[plan]
	breaks            atomic.Int64 // how many links have failed

	mu    sync.Mutex
	links map[route.Broker]*link
	ended bool
}

// A plan is the path of every lane. It never changes.
type plan struct {
	routes  *route.Table
	links   map[lane.ID]*link // has no lane that this broker writes
	expires time.Time         // if not zero
	breaks  int64             // the Relay's, before any link was chosen
}

func (r *Relay) current(p *plan) bool {
	return p.routes == r.cfg.Router.Current() && p.breaks == r.breaks.Load() && (p.expires.IsZero() || time.Now().Before(p.expires))
}

func (p *plan) expireBy(t time.Time) {
	if p.expires.IsZero() || t.Before(p.expires) {
		p.expires = t
	}
}

// New returns a Relay. Run it, to stop it.
func New(cfg Config) *Relay {
	metrics := promauto.With(cfg.Registerer)
	r := &Relay{
		cfg: cfg, links: map[route.Broker]*link{},
		batches: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tarn_relay_batches_total", Help: "Batches sent on to their lane's usual broker.",
		}),
		failures: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tarn_relay_failures_total", Help: "Times that another broker failed with batches in hand, which were then written here.",
		}),
	}
	r.plan.Store(&plan{})
	return r
}

// Run waits until ctx ends, and then gives what is in flight to the Writer.
func (r *Relay) Run(ctx context.Context) {
	<-ctx.Done()
	r.mu.Lock()
	r.ended = true
	for _, l := range r.links {
		l.fail(ctx.Err())
	}
	r.mu.Unlock()
	r.tasks.Wait()
}

// currentPlan makes plans only when they are asked for, so an idle broker does
// nothing here.
func (r *Relay) currentPlan() *plan {
	if p := r.plan.Load(); r.cfg.Dial == nil || r.current(p) {
		return p
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.plan.Load(); r.current(p) {
		return p
	}
	p := &plan{routes: r.cfg.Router.Current(), breaks: r.breaks.Load()}
	if !r.ended {
		r.dropLinks(p)
		r.choosePaths(p)
	}
	r.plan.Store(p)
	return p
}

// dropLinks ends the links to brokers that are gone, and forgets those that have rested.
func (r *Relay) dropLinks(p *plan) {
	live := map[route.Broker]bool{}
	for _, b := range p.routes.Brokers {
		live[b] = true
	}
	for b, l := range r.links {
		if !live[b] {
			l.fail(errGone)
		}
		if failed := l.failedAt(); !failed.IsZero() && time.Since(failed) >= restAfterFailure {
			delete(r.links, b)
		}
	}
}

// choosePaths gives a link to each lane that is to be relayed. This broker writes the others.
func (r *Relay) choosePaths(p *plan) {
	self, now := r.cfg.Router.Self(), time.Now()
	zone := p.routes.InZone(self.Zone)
	p.links = map[lane.ID]*link{}
	for _, id := range p.routes.Lanes() {
		usual := zone.Lane(id)
		// The lane is this broker's own, or the hop would leave the zone.
		if usual.ID == self.ID || p.routes.Lane(id).ID == self.ID || usual.Zone != self.Zone {
			continue
		}
		if left := p.routes.Departed(id); now.Sub(left) < lingerAfterMove {
			p.expireBy(left.Add(lingerAfterMove))
			continue
		}
		if r.links[usual] == nil {
			r.links[usual] = newLink(r, usual)
		}
		if failed := r.links[usual].failedAt(); failed.IsZero() {
			p.links[id] = r.links[usual]
		} else {
			p.expireBy(failed.Add(restAfterFailure))
		}
	}
}
