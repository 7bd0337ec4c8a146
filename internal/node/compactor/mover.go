package compactor

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/crew"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/fold"
)

const (
	// Each compactor that could store a plan waits one turnLength for each that is before it, so usually only one tries.
	turnLength = lookEvery
	// maxTurns bounds that for taking bands. It matters when most are too busy, so then too only a few try.
	maxTurns = 5

	// A compactor shows that it is quick by a read of the catalog and a PUT within quickWithin.
	// That holds for quickFor. After each failure it waits twice as long for its next try.
	quickWithin              = time.Second
	quickFor                 = fold.Period
	minProbeGap, maxProbeGap = lookEvery, 15 * time.Second
	moreProbes               = 4
)

// A mover is one compactor's part in changing the plan. While all is well it sends nothing.
type mover struct {
	roster *roster
	bands  *bands
	store  objstore.Store
	logger *slog.Logger
	moves  *prometheus.CounterVec

	quickUntil, probeAt time.Time
	probeGap            time.Duration

	takeable, better wish
	planned          catalog.Revision // of the plan that takeable is about
	balanced         *duties          // the last that Balance was asked about
	balance          crew.Plan
	balanceAfter     time.Duration
}

// A wish times for how long there has been a reason to change the plan.
type wish struct {
	since time.Time // zero while there is none
}

// hasLasted is told each time whether there is a reason.
func (w *wish) hasLasted(reason bool, wait time.Duration) bool {
	switch {
	case !reason:
		w.since = time.Time{}
	case w.since.IsZero():
		w.since = time.Now()
	}
	return reason && time.Since(w.since) >= wait
}

func newMover(roster *roster, bands *bands, store objstore.Store, logger *slog.Logger, reg prometheus.Registerer) *mover {
	auto := promauto.With(reg)
	share := func() int {
		if roster.isDrained() {
			return 0
		}
		return bands.standing.share()
	}
	if reg != nil {
		reg.MustRegister(health.Collector{Self: roster.name, Share: share, Reasons: roster.avoided})
	}
	return &mover{
		roster: roster, bands: bands, store: store, logger: logger,
		moves: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_compactor_moves_total", Help: "Bands that this compactor has moved, by reason: overdue (it took them) or balance.",
		}, []string{"reason"}),
	}
}

// Run takes part until ctx ends.
func (m *mover) Run(ctx context.Context) {
	for {
		look := time.NewTimer(lookEvery)
		select {
		case <-ctx.Done():
			look.Stop()
			return
		case <-look.C:
		case <-m.roster.wakeMover:
			look.Stop()
		}
		if m.bands.standing.isRested() && m.hasTime(ctx) && m.staysQuick(ctx) {
			m.bands.standing.rise()
		}
		m.take(ctx)
		m.rebalance(ctx)
	}
}

// take relieves a compactor whose bands are overdue, if this one has the time.
func (m *mover) take(ctx context.Context) {
	d := m.roster.duties()
	if d.planned != m.planned { // another has taken some, and the turns have changed
		m.planned = d.planned
		m.takeable = wish{}
	}
	_, turn, ok := m.takeFrom(d)
	turn = min(turn, maxTurns)
	if m.bands.machine.isFull() { // those with processors to spare come first
		turn += maxTurns + 1
	}
	if !m.takeable.hasLasted(ok, time.Duration(turn)*turnLength) || !m.hasTime(ctx) {
		return
	}
	d = m.roster.duties() // the round may have ended during the probe
	if next, _, ok := m.takeFrom(d); ok {
		m.storePlan(ctx, d, next, "overdue")
		m.takeable = wish{}
	}
}

// takeFrom is crew.View.Take, with what only this compactor knows.
func (m *mover) takeFrom(d *duties) (next crew.Plan, turn int, ok bool) {
	if !m.bands.standing.mayTake() {
		return nil, 0, false
	}
	return d.Take(m.roster.name, d.owners, func(band index.Band) bool {
		// From one full machine to another, a band would only make others late.
		pointless := d.Members[d.owners[band]].Crowded && m.bands.machine.isFull()
		return pointless || m.bands.standing.isSpent(band)
	})
}

// hasTime reports whether this compactor could do more. Having nothing to do does not show that: the store may be slow for all.
func (m *mover) hasTime(ctx context.Context) bool {
	switch now := time.Now(); {
	case m.bands.isPressed() || now.Before(m.probeAt):
		return false
	case now.Before(m.quickUntil):
		return true
	}
	if m.probe(ctx) != nil {
		m.putOffProbes()
		return false
	}
	m.probeGap = 0
	m.quickUntil = time.Now().Add(quickFor)
	return !m.bands.isPressed()
}

// staysQuick is for a compactor that has been slow, since one probe can be luck.
func (m *mover) staysQuick(ctx context.Context) bool {
	for range moreProbes {
		if m.probe(ctx) != nil {
			m.putOffProbes()
			return false
		}
	}
	return true
}

func (m *mover) putOffProbes() {
	m.probeGap = min(max(2*m.probeGap, minProbeGap), maxProbeGap)
	m.probeAt = time.Now().Add(backoff.Jitter(m.probeGap))
	m.quickUntil = time.Time{}
}

func (m *mover) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, quickWithin)
	defer cancel()
	reading, stop := context.WithTimeout(ctx, quickWithin/4) // a round makes several reads
	defer stop()
	if _, err := catalog.Get(reading, m.roster.cluster.Catalog(), crew.PlanKey); err != nil {
		return err
	}
	return objstore.ProbeWrite(ctx, m.store)
}

// rebalance stores a better plan once it has been so for long enough.
func (m *mover) rebalance(ctx context.Context) {
	d := m.roster.duties()
	turn := slices.Index(d.fittest, m.roster.name)
	if turn >= 0 && d != m.balanced {
		m.balanced = d
		before := m.balanceAfter
		m.balance, m.balanceAfter = d.Balance()
		if m.balanceAfter < before { // a new reason, such as a member that may be back in a moment
			m.better = wish{}
		}
	}
	if m.better.hasLasted(turn >= 0 && m.balance != nil, m.balanceAfter+time.Duration(turn)*turnLength) {
		m.storePlan(ctx, d, m.balance, "balance")
		m.better = wish{}
	}
}

// storePlan also removes the reports of compactors that have left.
func (m *mover) storePlan(ctx context.Context, d *duties, next crew.Plan, reason string) {
	txn := catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(crew.PlanKey, d.planned)},
		Then: []catalog.Op{catalog.Put(crew.PlanKey, next.Encode())},
	}
	departed := m.roster.departed()
	for _, name := range departed[:min(len(departed), catalog.MaxOps/2)] {
		txn.Then = append(txn.Then, catalog.Delete(catalog.Key(crew.ReportPrefix+name)))
	}
	if m.roster.write(ctx, txn) != nil {
		_ = backoff.Sleep(ctx, turnLength) // by when the winner's plan is here
		return
	}
	moved := 0
	for band, post := range next {
		if post.Owner != d.owners[band] {
			moved++
		}
	}
	if moved > 0 {
		m.moves.WithLabelValues(reason).Add(float64(moved))
		m.logger.Info("moved bands between compactors", "bands", moved, "reason", reason)
	}
}
