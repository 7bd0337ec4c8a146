package checkup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// Suspects, their neighbours and the panel report every reportPeriod, and others half as often.
	reportPeriod = 400 * time.Millisecond
	// idlePeriod is how often a node looks again without news, in case the running nodes have changed.
	idlePeriod = 30 * time.Second
)

// A Gauge measures one kind of delay.
type Gauge struct {
	Signal health.Signal
	// Recent returns the delay of the node's ordinary work, if it has had any. It may be nil.
	Recent func() (time.Duration, bool)
	// Usual is what Recent is expected to be, until the node knows better.
	Usual time.Duration

	// Examine starts measuring. What it hands to start runs until the examination
	// ends, and read returns the readings so far.
	Examine func(start func(func(context.Context))) (read func() []Reading)
	// Costly says that only suspects, their machines and the panel are examined.
	Costly bool
}

// A Reading is one delay that a Gauge has measured.
type Reading struct {
	Delay time.Duration
	// Peer is the node that was measured, if it is not this one.
	Peer string
	// Client is the host of a client, if the delay is between that and this node.
	Client string
}

// takeExaminations takes part in each, until ctx ends.
func (m *Monitor) takeExaminations(ctx context.Context) {
	for ctx.Err() == nil {
		latest := m.news.Load()
		if len(latest.doubts)+len(latest.Verdicts) > 0 && len(latest.suspects(m.cfg.Nodes())) > 0 {
			m.examine(ctx)
		} else {
			latest.await(ctx, idlePeriod)
		}
	}
}

// examine measures and reports until there are no suspects.
func (m *Monitor) examine(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := func(run func(context.Context)) { wg.Go(func() { run(ctx) }) }
	m.metrics.examinations.Inc()

	self := m.cfg.Self
	reads := make([]func() []Reading, len(m.cfg.Gauges))
	ticks := time.NewTicker(reportPeriod)
	defer ticks.Stop()
	for round := 0; ; round++ {
		latest, nodes := m.news.Load(), m.cfg.Nodes()
		suspects := latest.suspects(nodes)
		if len(suspects) == 0 {
			return
		}
		onPanel := slices.Contains(latest.panel(nodes), self)
		involved := onPanel || slices.ContainsFunc(suspects, func(suspect health.Node) bool {
			return suspect == self || suspect.Machine != "" && suspect.Machine == self.Machine
		})

		var report []reading
		for i, g := range m.cfg.Gauges {
			if reads[i] == nil && (involved || !g.Costly) {
				reads[i] = g.Examine(start)
			}
			if reads[i] == nil {
				continue
			}
			for _, r := range reads[i]() {
				report = append(report, reading{
					Signal: g.Signal.Name, Subject: r.Peer, Client: r.Client, Micros: r.Delay.Microseconds(), Suspect: g.Costly && !onPanel,
				})
			}
		}
		if round > 0 && len(report) > 0 && (involved || round%2 == 0) {
			m.commit(ctx, nil, catalog.Put(m.keys.reports()+self.Name, reportFormat.Marshal(report)))
		}
		select {
		case <-ticks.C:
		case <-ctx.Done():
			return
		}
	}
}
