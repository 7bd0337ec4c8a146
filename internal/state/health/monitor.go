// Package health finds the nodes that are so much slower than their peers that work
// should avoid them, and decides when they get it back. A verdict is a hint: a
// wrong one costs time, never an answer.
//
// Policy (judge.go, compare.go) is the pure judge. A Monitor gathers the evidence for
// it, and keeps its verdicts in the catalog for all nodes of one role.
//
// While all is well it sends nothing: each node only times the work that it does anyway.
//
//  1. A node that has become slower than it usually is writes a suspicion, unless it is merely full.
//  2. While there is one, a few suspects and a panel of their peers report their
//     times. That is a probe round. Only a node that has too little work to time makes probes.
//  3. A few nodes, the judges, read the reports and store the verdicts by
//     compare-and-swap. They delete suspicions that have not been renewed, and
//     write one for a node that cannot be judged yet because of an outage.
//
// A round costs no more in a large cluster than in one of 200 nodes, also when all
// of them are slow: suspects wait for a place (round.go). See journal/bounded-health-checks.md.
//
// Every write here is a hint, and safe to lose, repeat or delay. A late suspicion
// causes a needless round, and late verdicts fail their comparison.
package health

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// lookPeriod is how often a busy node looks at its gauges, and a judge at the reports.
	lookPeriod = 200 * time.Millisecond
	// suspicionLife is how long a suspicion keeps a round going. It is renewed after half of that.
	suspicionLife = 6 * time.Second
	// writeTimeout bounds each call to the catalog.
	writeTimeout = 3 * time.Second
)

// Config is what a Monitor needs.
type Config struct {
	Role    string
	Self    Node
	Catalog catalog.Reader
	Cluster *cluster.Cluster
	// Nodes returns the role's running nodes, avoided and drained ones too.
	Nodes func() []Node
	// Busy, if set, returns the names of the nodes that have work, in a role where some have none.
	Busy func() map[string]bool
	// Full, if set, reports whether this node is offered more than it takes.
	Full func() bool
	// Overwhelmed, if set, reports whether it lacks processors, as many others do.
	Overwhelmed func() bool
	// Activity times the node's ordinary work.
	Activity *Activity
	// Gauges are in the order of Policy.Signals.
	Gauges []Gauge
	// OnChange is called when any node's share may have changed. It must not call Sync.
	OnChange   func(*Standings)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Monitor is one node's part in its role's health checks.
type Monitor struct {
	cfg     Config
	keys    keys
	policy  Policy
	mirror  *catalog.Mirror
	metrics *metrics
	news    atomic.Pointer[news]
	shuffle atomic.Pointer[shuffle]
	// lastRound is when this node last heard of any suspicion, or started.
	lastRound atomic.Pointer[time.Time]
}

// News is the standings, with what this node knows about when they came.
type news struct {
	*Standings
	suspected map[string]time.Time // when each suspicion was last written, by this node's clock
	old       chan struct{}        // closed when there is newer
}

// New returns a Monitor that finds everybody healthy until Run or Sync is called.
func New(cfg Config) *Monitor {
	m := &Monitor{cfg: cfg, keys: keys(cfg.Role), policy: NewPolicy()}
	for _, g := range cfg.Gauges {
		m.policy.Signals = append(m.policy.Signals, g.Signal)
	}
	m.news.Store(&news{Standings: &Standings{}, old: make(chan struct{})})
	m.lastRound.Store(new(time.Now()))
	m.mirror = catalog.NewMirror(cfg.Catalog, catalog.MirrorConfig{Range: catalog.Prefix(m.keys.followed()), Hint: true, OnChange: m.observe})
	m.metrics = newMetrics(m)
	return m
}

// Standings returns them as last seen.
func (m *Monitor) Standings() *Standings { return m.news.Load().Standings }

// Sync reads the standings now.
func (m *Monitor) Sync(ctx context.Context) error { return m.mirror.Sync(ctx) }

// Await is Sync for a node that is starting. It fails only if ctx ends.
func (m *Monitor) Await(ctx context.Context) error { return m.mirror.Await(ctx) }

// Run takes part until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, run := range []func(context.Context){m.mirror.Run, m.cfg.Activity.run, m.watchSelf, m.takeRounds, m.judge} {
		wg.Go(func() { run(ctx) })
	}
}

func (m *Monitor) observe(items []catalog.Item) {
	old := m.news.Load()
	next := &news{Standings: m.keys.decode(items), suspected: map[string]time.Time{}, old: make(chan struct{})}
	for name, revision := range next.suspicions {
		next.suspected[name] = time.Now()
		if revision == old.suspicions[name] {
			next.suspected[name] = old.suspected[name]
		}
	}
	m.news.Store(next)
	if len(next.suspicions)+len(old.suspicions) > 0 {
		m.lastRound.Store(new(time.Now()))
	}
	defer close(old.old)

	if maps.Equal(next.Verdicts, old.Verdicts) && maps.Equal(next.Drained, old.Drained) {
		return
	}
	// These are no warnings: the cluster has dealt with it, and the alert is for people.
	if self := m.cfg.Self.Name; next.Share(self) != old.Share(self) {
		m.cfg.Logger.Info("this node's share of the work has changed", "percent", next.Share(self), "reason", cmp.Or(next.Describe(self), "healthy"))
	}
	if m.cfg.OnChange != nil {
		m.cfg.OnChange(next.Standings)
	}
}

// hasFreshSuspicion reports whether a node has a suspicion that needs no renewal yet.
func (n *news) hasFreshSuspicion(name string) bool {
	written, suspected := n.suspected[name]
	return suspected && time.Since(written) < suspicionLife/2
}

// commit reports whether the write is known to have applied.
func (m *Monitor) commit(ctx context.Context, kind requestKind, conds []catalog.Cond, ops ...catalog.Op) bool {
	m.metrics.count(kind)
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	_, err := m.cfg.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{If: conds, Then: ops})
	return err == nil
}

// await returns when the news is old, ctx has ended, or some time has passed.
func (n *news) await(ctx context.Context, most time.Duration) {
	timer := time.NewTimer(most)
	defer timer.Stop()
	select {
	case <-n.old:
	case <-ctx.Done():
	case <-timer.C:
	}
}
