package route

// The brokers that decide: what they read, and how they store the outcome.

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/state/vitals"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// sampleOffset leaves time for the brokers' reports to be committed.
	sampleOffset = 200 * time.Millisecond
	// A decision follows each change of the reports or the brokers, with at least decisionRest and at most decisionPeriod between two.
	decisionRest   = 50 * time.Millisecond
	decisionPeriod = 500 * time.Millisecond
	decideTimeout  = 5 * time.Second

	// oldPlanKey is where releases up to level 5 kept their routing.
	oldPlanKey = prefix + "plan"
)

// decides reports whether a broker is one of the two that decide: the member with the lowest id, and the next
// on another machine. One alone might be the slow one. Both store by compare-and-swap, so any number is safe.
func (v *view) decides(self Broker) bool {
	if len(v.members) < 2 {
		return slices.Contains(v.members, self)
	}
	first := v.members[0]
	// This is -1 if all share a machine, and then the next by id decides.
	second := slices.IndexFunc(v.members, func(b Broker) bool { return b.machine() != first.machine() })
	return self == first || self == v.members[max(second, 1)]
}

// decideInTurn decides whenever this broker is one that should, until ctx ends.
func (r *Router) decideInTurn(ctx context.Context) {
	for ctx.Err() == nil {
		changed := r.Changed()
		if r.view.Load().decides(r.cfg.Self) {
			r.runDecider(ctx)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// A storedReport is one of the keys under trafficPrefix. A damaged one holds an empty report.
type storedReport struct {
	report
	revision catalog.Revision
	seen     time.Time // when this broker first saw that revision
}

// followReports returns the mirror's OnChange, which keeps reports up to date.
func followReports(reports *atomic.Pointer[map[string]storedReport], changed chan<- struct{}) func([]catalog.Item) {
	var known map[string]storedReport
	return func(items []catalog.Item) {
		next := make(map[string]storedReport, len(items))
		for _, item := range items {
			stored := known[item.Key]
			if stored.revision != item.Revision {
				stored = storedReport{revision: item.Revision, seen: time.Now()}
				if trafficFormat.Unmarshal(item.Value, &stored.report) != nil {
					stored.report = report{}
				}
			}
			next[item.Key] = stored
		}
		known = next
		reports.Store(&next)
		wake.Notify(changed)
	}
}

// runDecider returns when this broker should no longer decide.
func (r *Router) runDecider(ctx context.Context) {
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var reports atomic.Pointer[map[string]storedReport]
	reported := make(chan struct{}, 1)
	mirror := catalog.NewMirror(r.cfg.Catalog, catalog.MirrorConfig{Range: catalog.Prefix(trafficPrefix), Hint: true, OnChange: followReports(&reports, reported)})
	following.Go(func() { mirror.Run(ctx) })

	var d decider
	for r.view.Load().decides(r.cfg.Self) {
		changed := r.Changed()
		if stored := reports.Load(); stored != nil {
			if err := r.decideOnce(ctx, &d, *stored); err != nil && !errors.Is(err, catalog.ErrConflict) {
				r.cfg.Logger.Debug("cannot update the cells", "error", err)
			}
		}
		if backoff.Sleep(ctx, decisionRest) != nil {
			return
		}
		select {
		case <-reported:
		case <-changed:
		case <-time.After(min(decisionPeriod-decisionRest, untilTick(time.Now(), sampleOffset))):
		case <-ctx.Done():
			return
		}
	}
}

// decideOnce judges the reports, and stores the seating that follows, if that differs from the stored one.
// The commit requires the stored one to be unchanged, so a late decision cannot undo the other decider's.
func (r *Router) decideOnce(ctx context.Context, d *decider, stored map[string]storedReport) error {
	t, running, now := r.Current(), r.Running(), time.Now()
	// After a stall of the catalog the brokers come back one by one.
	if len(t.from.members) == 0 || r.SteadyFor() > 0 {
		return nil
	}
	// Every running broker gets a report, which is empty if it has stored none.
	var reports []receivedReport
	current := map[string]bool{}
	for _, b := range running {
		current[trafficKey(b.ID)] = true
		received := receivedReport{from: b}
		if s, found := stored[trafficKey(b.ID)]; found {
			received.report = s.report
			received.age = now.Sub(s.seen)
		}
		reports = append(reports, received)
	}
	findings := vitals.Judge(t.vitalsOf(reports))
	// Producers come back one by one, so the first seats to get what has waited would pass for slow ones.
	if r.cfg.FollowsOutage && now.Sub(r.began) < returnTime {
		findings.Backlog = true
	}
	if findings.NeedsWitness && r.cfg.Vitals != nil {
		r.cfg.Vitals.Witness()
	}
	next, moves := d.next(t, reports, findings, now)
	value := seatingFormat.Marshal(next)
	if bytes.Equal(value, seatingFormat.Marshal(t.from.seating)) {
		return nil
	}

	ops := []catalog.Op{catalog.Put(seatingKey, value)}
	if t.from.seatingRevision == 0 {
		ops = append(ops, catalog.Delete(catalog.Key(oldPlanKey)))
	}
	// Reports have no lease, so those of brokers that have gone are deleted here.
	for key, s := range stored {
		if !current[key] && now.Sub(s.seen) >= oldAge && len(ops) < catalog.MaxOps/2 {
			ops = append(ops, catalog.Delete(catalog.Key(key)))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, decideTimeout)
	defer cancel()
	if t.from.seating.End > t.topics.Lanes() {
		// The cells of topics that this broker has not heard of would pass for empty ones.
		if err := r.cfg.Topics.Sync(ctx); err != nil || r.cfg.Topics.Current() != t.topics {
			return err
		}
	}
	err := r.commit(ctx, []catalog.Cond{catalog.Unchanged(seatingKey, t.from.seatingRevision)}, ops...)
	if err == nil {
		r.logMoves(t.from.seating, next, moves)
	}
	if err == nil || errors.Is(err, catalog.ErrConflict) {
		_ = r.mirror.Sync(ctx) // the watch may be slow, and the next decision would only conflict
	}
	return err
}

// vitalsOf returns what vitals.Judge is to know of the brokers that are not drained.
func (t *Table) vitalsOf(reports []receivedReport) (all []vitals.Report) {
	for _, r := range reports {
		if _, drained := t.from.drained[r.from]; drained {
			continue
		}
		v := vitals.Report{ID: r.from.ID, Machine: r.from.machine(), Avoided: t.from.avoids(r.from.ID), Age: r.age, Vitals: r.Vitals}
		if cell, seated := t.seated[r.from.ID]; seated {
			sequencer, _ := t.cells.sequencer(cell)
			v.Seat = true
			v.Sequencer = sequencer.ID
		}
		all = append(all, v)
	}
	return all
}

// A decider is what one broker remembers between its decisions.
type decider struct {
	history    history
	nextSample time.Time
}

// next takes in one report for each running broker, and returns what decide makes of all that d has seen.
func (d *decider) next(t *Table, reports []receivedReport, findings vitals.Findings, now time.Time) (seating, []string) {
	d.history.note(t.cells, findings, now)
	if !now.Before(d.nextSample) {
		d.history.sample(t.cells, reports, now)
		d.nextSample = now.Add(untilTick(now, sampleOffset))
	}
	return decide(observation{
		now: now, stored: t.from.seating, fitted: t.cells,
		unchanged: now.Sub(t.from.since), findings: findings, reports: reports, history: &d.history,
	})
}

func (r *Router) logMoves(before, next seating, moves []string) {
	for _, kind := range moves {
		r.moves.WithLabelValues(kind).Inc()
	}
	if len(moves) > 0 {
		r.cfg.Logger.Info("moving lanes", "moves", slices.Compact(moves), "cells_before", len(before.Cells), "cells", len(next.Cells))
	}
	wasOut := before.leftOut()
	for id, finding := range next.leftOut() {
		if _, known := wasOut[id]; !known {
			r.cfg.Logger.Warn("a slow broker has lost its seat", "broker", id, "reason", finding.Reason())
		}
	}
	switch {
	case next.Backlog.lasts() && !before.Backlog.lasts():
		r.cfg.Logger.Info("most writers are late; none is replaced for being slow until they have caught up")
	case before.Backlog.lasts() && !next.Backlog.lasts():
		r.cfg.Logger.Info("the writers have caught up")
	}
}
