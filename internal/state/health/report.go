package health

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// The nodes of a round report every reportPeriod.
	reportPeriod = 500 * time.Millisecond
	// idlePeriod is how often a node looks again without news, in case the running nodes have changed.
	idlePeriod = 30 * time.Second
)

// A Gauge measures one kind of delay.
type Gauge struct {
	Signal Signal
	// Recent returns the delay of the node's ordinary work, if it has had any. It may be nil.
	Recent func() (time.Duration, bool)
	// Usual is what Recent is expected to be, until the node knows better.
	Usual time.Duration

	// Measure starts measuring for a round, and read returns the readings so far.
	Measure func(*Turn) (read func() []Reading)
}

// A Reading is one delay that a Gauge has measured.
type Reading struct {
	Delay time.Duration
	// Peer is the node that was measured, if it is not this one.
	Peer string
	// Client is the host of a client, if the delay is between that and this node.
	Client string
}

// A Turn is one node's time in a round.
type Turn struct {
	start func(func(context.Context)) // what it is given runs until the turn ends
	count func(requestKind)
	peers []Node // to ping; it changes between reads
}

// takeRounds takes part in each that includes this node, until ctx ends.
func (m *Monitor) takeRounds(ctx context.Context) {
	for ctx.Err() == nil {
		latest := m.news.Load()
		switch r := m.round(latest); {
		case r.includes(m.cfg.Self):
			m.takeTurn(ctx)
		case len(r.suspects) > 0:
			latest.await(ctx, restPeriod) // a place comes free without news when a suspicion gets old
		default:
			latest.await(ctx, idlePeriod)
		}
	}
}

// takeTurn measures and reports for as long as the round includes this node.
func (m *Monitor) takeTurn(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.metrics.tookTurn()

	turn := &Turn{count: m.metrics.count, start: func(run func(context.Context)) { wg.Go(func() { run(ctx) }) }}
	var reads []func() []Reading
	for _, g := range m.cfg.Gauges {
		reads = append(reads, g.Measure(turn))
	}
	ticks := time.NewTicker(reportPeriod)
	defer ticks.Stop()
	for {
		r := m.round(m.news.Load())
		if !r.includes(m.cfg.Self) {
			return
		}
		turn.peers = r.pingedBy(m.cfg.Self)
		report := reportFormat.Marshal(m.report(r, reads))
		m.commit(ctx, reportRequest, nil, catalog.Put(m.keys.reports()+m.cfg.Self.Name, report))
		select {
		case <-ticks.C:
		case <-ctx.Done():
			return
		}
	}
}

// report returns what this node has to tell. Even an empty one shows that it reaches the catalog.
func (m *Monitor) report(r round, reads []func() []Reading) []reading {
	report := []reading{}
	if m.merelyFull() {
		return append(report, reading{Signal: fullSignal})
	}
	onPanel := func(name string) bool {
		return slices.ContainsFunc(r.panel, func(node Node) bool { return node.Name == name })
	}
	for i, g := range m.cfg.Gauges {
		for _, got := range reads[i]() {
			subject := cmp.Or(got.Peer, m.cfg.Self.Name)
			report = append(report, reading{
				Signal: g.Signal.Name, Subject: got.Peer, Client: got.Client, Micros: got.Delay.Microseconds(),
				// A client may talk to no node of the panel, so there any node will do for comparison.
				Suspect: !onPanel(subject) && got.Client == "",
			})
		}
	}
	return report
}
