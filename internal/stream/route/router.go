// Package route suggests which broker a client should use for each lane and
// each consumer group.
//
// It is only a hint. Any broker serves any partition, and two brokers that
// disagree cost conflicts in the catalog, never a wrong answer. So there is no
// election: every broker computes the same table from the same list of brokers.
package route

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	brokerPrefix = "brokers/"
	// brokerTTL is how long a dead broker stays in Metadata.
	brokerTTL = 2 * time.Second
)

var brokerFormat = envelope.Format{Tag: "BR", Version: 1}

// A Broker is what clients are told about one.
type Broker struct {
	ID   int32
	Host string
	Port int32
	Zone string `json:",omitempty"`
}

// A Router announces one broker, and follows the others.
type Router struct {
	catalog catalog.Catalog
	topics  *topic.Registry
	self    Broker
	log     *slog.Logger
	mirror  *catalog.Mirror

	leave   func()
	leaving chan struct{}
	members atomic.Pointer[[]Broker]

	mu    sync.Mutex // held to replace table
	table atomic.Pointer[Table]
}

// New returns a Router for the broker self.
func New(cat catalog.Catalog, topics *topic.Registry, self Broker, log *slog.Logger) *Router {
	r := &Router{catalog: cat, topics: topics, self: self, log: log, leaving: make(chan struct{})}
	r.leave = sync.OnceFunc(func() { close(r.leaving) })
	r.members.Store(&[]Broker{})
	r.mirror = catalog.NewMirror(cat, catalog.MirrorConfig{Range: catalog.Prefix(brokerPrefix), OnChange: r.observe})
	return r
}

// Run announces the broker until Leave, and follows the others until ctx ends.
func (r *Router) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { r.mirror.Run(ctx) })

	present, withdraw := context.WithCancel(ctx)
	defer withdraw()
	wg.Go(func() {
		r.catalog.Announce(present, fmt.Sprintf("%s%010d", brokerPrefix, r.self.ID), brokerFormat.Marshal(r.self), brokerTTL)
	})
	select {
	case <-r.leaving:
	case <-ctx.Done():
	}
}

// Leave withdraws the broker, so that clients are sent elsewhere.
func (r *Router) Leave() { r.leave() }

// Self returns the broker that r announces.
func (r *Router) Self() Broker { return r.self }

// Announced reports whether the catalog lists this broker.
func (r *Router) Announced() bool { return slices.Contains(*r.members.Load(), r.self) }

// Sync reads the list of brokers now.
func (r *Router) Sync(ctx context.Context) error { return r.mirror.Sync(ctx) }

func (r *Router) observe(items []catalog.Item) {
	var members []Broker
	for _, item := range items {
		var b Broker
		if err := brokerFormat.Unmarshal(item.Value, &b); err != nil {
			r.log.Warn("ignoring a broker", "key", item.Key, "error", err)
			continue
		}
		members = append(members, b)
	}
	slices.SortFunc(members, func(a, b Broker) int { return cmp.Compare(a.ID, b.ID) })
	if !slices.Equal(members, *r.members.Load()) {
		r.members.Store(&members)
	}
}

// Current returns the routing for the brokers and topics as last seen. It is
// the same pointer for as long as neither changes.
func (r *Router) Current() *Table {
	fresh := func(t *Table) bool {
		return t != nil && t.members == r.members.Load() && t.topics == r.topics.Current()
	}
	if t := r.table.Load(); fresh(t) {
		return t
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if t := r.table.Load(); fresh(t) {
		return t
	}
	members := r.members.Load()
	brokers := *members
	if len(brokers) == 0 {
		brokers = []Broker{r.self}
	}
	t := newTable(brokers, r.topics.Current())
	t.members = members
	r.table.Store(t)
	return t
}
