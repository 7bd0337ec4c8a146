package nodestats

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// maxReportsPerS is what all nodes together may cost the catalog. The more
	// there are, the less often each reports.
	maxReportsPerS = 50
	// askEvery lets two asks in a row be lost.
	askEvery = askLife / 4
	// linger keeps the samples while a page reloads.
	linger = 10 * time.Second
	// forgetAfter is how long a node is shown as silent before it is unlisted.
	// If it is alive after all, its next report lists it again.
	forgetAfter = 10 * time.Minute
)

// A Monitor gathers all nodes' reports while somebody looks.
type Monitor struct {
	catalog catalog.Reader
	cluster *cluster.Cluster
	wake    chan struct{}

	mu     sync.Mutex
	looked time.Time
	state  gathered
}

// gathered is what has arrived since somebody began to look.
type gathered struct {
	nodes map[string]*node // by key
	// Reports have been able to arrive from since until heard.
	since, heard time.Time
	asked        time.Time // by any Monitor
}

type node struct {
	Identity
	trouble string
	heard   time.Time // zero if it is only listed
	ageMs   int64
	lives   map[uint64]*heardLife // by process
}

type heardLife struct {
	// began is the process's start by this node's clock. The report that
	// travelled fastest tells it best.
	began   time.Time
	samples []sample
}

// NewMonitor returns a Monitor, which works while Run runs.
func NewMonitor(cat catalog.Reader, c *cluster.Cluster) *Monitor {
	return &Monitor{catalog: cat, cluster: c, wake: make(chan struct{}, 1)}
}

// Look returns what is known now, without waiting for anything. The first call
// starts the gathering, which goes on for as long as calls keep coming.
func (m *Monitor) Look() View {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.looked = time.Now()
	select {
	case m.wake <- struct{}{}:
	default:
	}
	return m.state.view(m.looked)
}

// Run serves until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	retry := backoff.Backoff{Min: Step / 4, Max: Step / 4}
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.wake:
		}
		for m.wanted() {
			if m.gather(ctx); retry.Wait(ctx) != nil {
				return
			}
		}
	}
}

// wanted drops what was gathered once nobody looks any more.
func (m *Monitor) wanted() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.looked) > linger {
		m.state = gathered{}
		return false
	}
	if m.state.nodes == nil {
		m.state = gathered{nodes: map[string]*node{}, since: time.Now()}
	}
	return true
}

// gather returns when nobody looks, or its watch breaks or falls silent.
func (m *Monitor) gather(ctx context.Context) {
	reading, cancel := context.WithTimeout(ctx, callTimeout)
	view, err := m.catalog.Read(reading, catalog.Latest, catalog.Prefix(nodePrefix))
	if cancel(); err != nil {
		return
	}
	m.list(view.Ranges[0])

	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	watching.Go(func() {
		defer stop()
		_ = m.catalog.Watch(ctx, catalog.Prefix(prefix), view.Revision, m.receive)
	})
	ticker := time.NewTicker(Step / 2)
	defer ticker.Stop()
	for began, history := time.Now(), true; ; {
		m.mu.Lock()
		g, now := &m.state, time.Now()
		next := ask{Steps: g.steps(), History: history, SpreadMs: int64(len(g.nodes)) * 1000 / maxReportsPerS}
		due := history || now.Sub(g.asked) > askEvery
		over := now.Sub(m.looked) > linger || g.blind(now) && now.Sub(began) > g.timeout()
		gone := g.gone(now)
		m.mu.Unlock()
		if over {
			return
		}
		if due && write(ctx, m.cluster, catalog.Put(askKey, askFormat.Marshal(next))) {
			history = false
		}
		if gone != "" {
			write(ctx, m.cluster, catalog.Delete(catalog.Key(gone)))
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// list takes only the names from stored reports, since their age is unknown.
func (m *Monitor) list(items []catalog.Item) {
	m.mu.Lock()
	defer m.mu.Unlock()
	nodes := map[string]*node{}
	for _, item := range items {
		if r, err := decodeReport(item.Value); err == nil {
			nodes[item.Key] = cmp.Or(m.state.nodes[item.Key], &node{Identity: r.Identity})
		}
	}
	m.state.nodes = nodes
}

func (m *Monitor) receive(changes []catalog.Change) {
	m.mu.Lock()
	defer m.mu.Unlock()
	g, now := &m.state, time.Now()
	// Nodes could not answer while the catalog was away, so their time starts again.
	if g.heard.IsZero() || now.Sub(g.heard) > g.every()+Step {
		g.since = now
	}
	g.heard = now
	for _, c := range changes {
		if !strings.HasPrefix(c.Key, nodePrefix) {
			g.asked = now
		} else if c.Deleted {
			delete(g.nodes, c.Key)
		} else if r, err := decodeReport(c.Value); err == nil {
			g.nodes[c.Key] = cmp.Or(g.nodes[c.Key], &node{})
			g.nodes[c.Key].take(r, now)
		}
	}
}

func (n *node) take(r *report, now time.Time) {
	n.Identity, n.trouble, n.ageMs, n.heard = r.Identity, r.trouble, r.ageMs, now
	began := now.Add(-time.Duration(r.ageMs) * time.Millisecond)
	if n.lives == nil {
		n.lives = map[uint64]*heardLife{}
	}
	life := cmp.Or(n.lives[r.process], &heardLife{began: began})
	if began.Before(life.began) {
		life.began = began
	}
	life.samples = append(life.samples, r.samples...)
	slices.SortFunc(life.samples, func(a, b sample) int { return cmp.Compare(a.endMs, b.endMs) })
	life.samples = newest(slices.Compact(life.samples), windowSteps)
	n.lives[r.process] = life
	maps.DeleteFunc(n.lives, func(_ uint64, l *heardLife) bool {
		return len(l.samples) == 0 || now.Sub(l.at(l.samples[len(l.samples)-1].endMs)) > Window
	})
}

func (l *heardLife) at(ms int64) time.Time { return l.began.Add(time.Duration(ms) * time.Millisecond) }

func (g *gathered) steps() int {
	return 1 + max(len(g.nodes)-1, 0)/(maxReportsPerS*int(Step/time.Second))
}

// every is the time between one node's reports.
func (g *gathered) every() time.Duration { return time.Duration(g.steps()) * Step }

// timeout lets one report be lost, and the next be slow.
func (g *gathered) timeout() time.Duration { return 2*g.every() + 2*Step }

// blind reports whether nothing arrives at all. That says nothing of the nodes,
// since the Monitor's own would be heard if the catalog worked.
func (g *gathered) blind(now time.Time) bool {
	return !g.since.IsZero() && now.Sub(later(g.since, g.heard)) > g.every()+Step
}

// silence is how long n has said nothing while it could have been heard.
func (g *gathered) silence(n *node) time.Duration { return g.heard.Sub(later(g.since, n.heard)) }

// gone returns the key of a node that should be unlisted, if there is one.
func (g *gathered) gone(now time.Time) string {
	for key, n := range g.nodes {
		if g.silence(n) > forgetAfter && !g.blind(now) {
			return key
		}
	}
	return ""
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
