// Package checkup gathers the evidence that package health judges, and keeps its
// verdicts in the catalog for all nodes of one role.
//
// While all is well it sends nothing: each node only times the work that it does
// anyway. Those times cannot be compared, because nodes have different work and
// some have none. So:
//
//  1. A node that has become slower than it usually is writes a doubt.
//  2. While there is a doubt, every node makes the same probes and writes reports.
//     That is an examination.
//  3. A few nodes, the judges, read the reports and store the verdicts by
//     compare-and-swap. They delete doubts that have not been renewed, and
//     write one for a node that cannot be judged yet because of an outage.
//
// Every write here is a hint, and safe to lose, repeat or delay. A late doubt
// causes a needless examination, and late verdicts fail their comparison.
package checkup

import (
	"cmp"
	"context"
	"hash/fnv"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// lookPeriod is how often a busy node looks at its gauges, and a judge at the reports.
	lookPeriod = 200 * time.Millisecond
	// doubtLife is how long a doubt keeps an examination going. It is renewed after half of that.
	doubtLife = 6 * time.Second
	// writeTimeout bounds each call to the catalog.
	writeTimeout = 3 * time.Second
	// usualTime is how long a delay must last to count as usual.
	usualTime = 20 * time.Second

	// panelSize nodes make the costly probes for comparison's sake, and the first judges of them judge.
	panelSize = 9
	judges    = 3
)

// Config is what a Monitor needs.
type Config struct {
	Role    string
	Self    health.Node
	Catalog catalog.Reader
	Cluster *cluster.Cluster
	// Nodes returns the role's running nodes, avoided and drained ones too.
	Nodes func() []health.Node
	// Busy, if set, returns the names of the nodes that have work, in a role where some have none.
	Busy func() map[string]bool
	// Activity times the node's ordinary work.
	Activity *Activity
	// Gauges are in the order of health.Policy.Signals.
	Gauges []Gauge
	// OnChange is called when any node's share may have changed. It must not call Sync.
	OnChange   func(*Standings)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Monitor is one node's part in its role's checkups.
type Monitor struct {
	cfg     Config
	keys    keys
	policy  health.Policy
	mirror  *catalog.Mirror
	metrics *metrics
	news    atomic.Pointer[news]
}

// News is the standings, with what this node knows about when they came.
type news struct {
	*Standings
	doubted map[string]time.Time // when each doubt was last written, by this node's clock
	old     chan struct{}        // closed when there is newer
}

// New returns a Monitor that finds everybody healthy until Run or Sync is called.
func New(cfg Config) *Monitor {
	m := &Monitor{cfg: cfg, keys: keys(cfg.Role), policy: health.NewPolicy()}
	for _, g := range cfg.Gauges {
		m.policy.Signals = append(m.policy.Signals, g.Signal)
	}
	m.news.Store(&news{Standings: &Standings{}, old: make(chan struct{})})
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
	for _, run := range []func(context.Context){m.mirror.Run, m.cfg.Activity.run, m.watchSelf, m.takeExaminations, m.judge} {
		wg.Go(func() { run(ctx) })
	}
}

func (m *Monitor) observe(items []catalog.Item) {
	old := m.news.Load()
	next := &news{Standings: m.keys.decode(items), doubted: map[string]time.Time{}, old: make(chan struct{})}
	for name, revision := range next.doubts {
		next.doubted[name] = time.Now()
		if revision == old.doubts[name] {
			next.doubted[name] = old.doubted[name]
		}
	}
	m.news.Store(next)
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

// suspects returns the nodes that an examination is for now, if there is to be one.
func (n *news) suspects(nodes []health.Node) (suspects []health.Node) {
	for _, node := range nodes {
		written, doubted := n.doubted[node.Name]
		// A doubt outlasts its node's verdict, because the idle nodes of its machine are still being examined.
		inDoubt := doubted && time.Since(written) < doubtLife
		retesting := n.Verdicts[node.Name].Phase == health.Retesting && !n.Drained[node.Name]
		if inDoubt || retesting {
			suspects = append(suspects, node)
		}
	}
	return suspects
}

// hasFreshDoubt reports whether a node has a doubt that needs no renewal yet.
func (n *news) hasFreshDoubt(name string) bool {
	written, doubted := n.doubted[name]
	return doubted && time.Since(written) < doubtLife/2
}

// panel returns the same few working nodes on every node, from as many machines as it can.
func (s *Standings) panel(nodes []health.Node) []health.Node {
	var firsts, others []health.Node
	machines := map[string]bool{}
	for _, node := range shuffled(nodes) {
		switch {
		case s.Share(node.Name) == 0:
		case machines[node.Machine]:
			others = append(others, node)
		default:
			machines[node.Machine] = true
			firsts = append(firsts, node)
		}
	}
	all := append(firsts, others...)
	return all[:min(len(all), panelSize)]
}

// shuffled returns nodes in an order that depends only on their names.
func shuffled(nodes []health.Node) []health.Node {
	ranks := make(map[string]uint64, len(nodes))
	for _, node := range nodes {
		ranks[node.Name] = Rank(node.Name)
	}
	return slices.SortedFunc(slices.Values(nodes), func(a, b health.Node) int {
		return cmp.Or(cmp.Compare(ranks[a.Name], ranks[b.Name]), cmp.Compare(a.Name, b.Name))
	})
}

// Rank orders names at random, and alike on every node.
func Rank(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	// FNV alone leaves names that differ in their last letter side by side.
	x := h.Sum64()
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// watchSelf doubts this node whenever its ordinary work is much slower than usual.
func (m *Monitor) watchSelf(ctx context.Context) {
	usual := make([]time.Duration, len(m.cfg.Gauges))
	for i, g := range m.cfg.Gauges {
		usual[i] = g.Usual
	}
	for last := time.Now(); m.cfg.Activity.awaitLook(ctx) == nil; {
		weight := min(float64(time.Since(last))/float64(usualTime), 0.5)
		last = time.Now()
		if m.Standings().Share(m.cfg.Self.Name) == 0 {
			continue // and it does not get used to being slow
		}
		for i, g := range m.cfg.Gauges {
			if g.Recent == nil {
				continue
			}
			recent, known := g.Recent()
			if !known {
				continue
			}
			if recent > g.Signal.Limit(usual[i]) {
				m.doubt(ctx, g.Signal.Name)
			}
			// So when all are slow for good, the doubts die away.
			usual[i] += time.Duration(weight * float64(recent-usual[i]))
		}
	}
}

func (m *Monitor) doubt(ctx context.Context, signal string) {
	self := m.cfg.Self.Name
	if m.news.Load().hasFreshDoubt(self) || len(m.cfg.Nodes()) < 2 {
		return
	}
	m.metrics.doubts.WithLabelValues(signal).Inc()
	m.commit(ctx, nil, catalog.Put(m.keys.doubts()+self, nil))
}

// commit reports whether the write is known to have applied.
func (m *Monitor) commit(ctx context.Context, conds []catalog.Cond, ops ...catalog.Op) bool {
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
