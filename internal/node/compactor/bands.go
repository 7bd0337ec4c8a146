package compactor

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/crew"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/internal/table/fold"
)

const (
	// lookEvery is how often a compactor looks at its rounds, and at the others' reports.
	lookEvery = 200 * time.Millisecond
	// measureFor spans several rounds even of tables that are folded seldom.
	measureFor = 12 * fold.Period
	// measureIdleFor is for a band that has no weight yet, so that a cold cluster is soon even.
	measureIdleFor = 4 * fold.Period
	// fileWeight is how many bytes of events take as long as a file and its commit, however small. See journal/overdue-folds.md.
	fileWeight = 1 << 20
	// maxOverstay bounds how long a round goes on after its band has moved.
	maxOverstay = time.Minute
	// writeTimeout bounds each write of a report or a plan. A report that has not shown up is written again after as long.
	writeTimeout = 3 * time.Second
)

// bands keeps a fold running for each band that this compactor owns, and tells the others how that goes.
type bands struct {
	roster    *roster
	folder    *fold.Folder
	committer *commit.Committer
	standing  *standing
	machine   *machine
	behind    atomic.Bool
	short     atomic.Bool
	untried   atomic.Bool // it has been dealt a band, and has yet to see how long that takes

	lateAt atomic.Pointer[time.Time] // when one of its own rounds last was

	report   atomic.Pointer[[]byte] // as it should be stored
	reported chan struct{}          // has an element if that may have changed

	// These belong to Run.
	stints  map[index.Band]*stint
	awaited map[index.Band]time.Time // since when, of those that their last owner has yet to let go of

	owned, late prometheus.Gauge
}

// A stint is this compactor's work on one band.
type stint struct {
	stop     context.CancelFunc
	progress fold.Progress
	since    time.Time // when progress.Bytes was zero
	movedAt  time.Time // zero until the band has moved, which is final
}

func newBands(roster *roster, standing *standing, machine *machine, folder *fold.Folder, committer *commit.Committer, reg prometheus.Registerer) *bands {
	auto := promauto.With(reg)
	return &bands{
		roster: roster, folder: folder, committer: committer, standing: standing, machine: machine,
		reported: make(chan struct{}, 1), stints: map[index.Band]*stint{},
		owned: auto.NewGauge(prometheus.GaugeOpts{Name: "tarn_compactor_bands", Help: "Bands that this compactor folds."}),
		late:  auto.NewGauge(prometheus.GaugeOpts{Name: "tarn_compactor_bands_behind", Help: "Bands that are folded without a rest."}),
	}
}

// Behind reports whether folding needs all that this compactor has.
func (b *bands) Behind() bool { return b.behind.Load() }

// IsShort reports whether folding needs all that this machine has. The compactor
// that is late may be another, which shares the machine or could leave it a band.
func (b *bands) IsShort() bool { return b.short.Load() }

// isPressed reports whether this compactor is behind or may be, or was late so recently that it would be no quicker than another.
func (b *bands) isPressed() bool {
	const lately = 4 * fold.Period
	lateAt := b.lateAt.Load()
	return b.Behind() || b.untried.Load() || lateAt != nil && time.Since(*lateAt) < lately
}

// Run follows the roster until ctx ends.
func (b *bands) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { b.keepReporting(ctx) })
	b.updateReport(b.roster.duties())
	began := time.Now()
	tick := time.NewTicker(lookEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		case <-b.roster.wakeBands:
			// Compactors that start together first have to hear of each other.
			if time.Since(began) < lookEvery {
				continue
			}
		}
		d := b.roster.duties()
		b.machine.measure()
		b.standing.observe(d, b.machine.isFull())
		b.endStints(d)
		for _, band := range b.startable(d) {
			ctx, stop := context.WithCancel(ctx)
			s := &stint{stop: stop, since: time.Now()}
			s.progress.Warm = time.Since(began) > fold.Period && !b.Behind()
			s.progress.Rival.Store(b.roster.heldByAnother(band))
			b.stints[band] = s
			wg.Go(func() { b.folder.Run(ctx, band, &s.progress) })
			for _, t := range b.roster.topics.Current().All() {
				if index.FirstBand(t) == band && index.SpansBands(t) { // so other bands' files may be waiting
					b.committer.Nudge(t.ID)
				}
			}
		}
		if rates := b.measure(d); len(rates) > 0 {
			wg.Go(func() { b.roster.publish(ctx, rates) })
		}
		b.updateReport(d)
		b.short.Store(b.machine.isFull() && (b.isPressed() || d.HasOverdue()))
	}
}

// endStints lets the round of a band that has moved come to its end, since the next owner waits for that.
//
// It waits only until the round is overdue, and then the two race. The round gets longer than that if this
// compactor's own bands can spare the time, or a band that moves again would never get anywhere.
func (b *bands) endStints(d *duties) {
	for band, s := range b.stints {
		isOwn := d.owners[band] == b.roster.name
		if isOwn && s.movedAt.IsZero() {
			continue
		}
		if s.movedAt.IsZero() {
			s.movedAt = time.Now()
		}
		timeout := maxOverstay
		if b.Behind() {
			timeout = fold.Period
		}
		ended := s.progress.Finish()
		if ended || !isOwn && time.Since(s.movedAt) >= timeout {
			s.stop()
			delete(b.stints, band)
		}
	}
}

// startable returns the bands that have come to this compactor, once their last owner is done with them or overdue.
func (b *bands) startable(d *duties) (ready []index.Band) {
	awaited := map[index.Band]time.Time{}
	for band, owner := range d.owners {
		if owner != b.roster.name || b.stints[band] != nil {
			continue
		}
		since, known := b.awaited[band]
		if !known {
			since = time.Now()
		}
		taken := d.Plan[band].TakenFrom != "" && b.standing.isJustTaken(band)
		if !taken && b.roster.heldByAnother(band) && time.Since(since) < fold.Late {
			awaited[band] = since
		} else {
			ready = append(ready, band)
		}
	}
	b.awaited = awaited
	return ready
}

// measure notes which bands are behind, and returns the rates that are newly known.
func (b *bands) measure(d *duties) map[index.Band]int64 {
	rates, late := map[index.Band]int64{}, 0
	untried := len(b.awaited) > 0
	for band, s := range b.stints {
		if d.owners[band] != b.roster.name {
			continue
		}
		untried = untried || !s.progress.Tried.Load() && d.Plan[band].TakenFrom == ""
		behind := s.progress.Behind.Load()
		if behind {
			late++
		}
		span := measureFor
		if d.Weights[band] == minWeight {
			span = measureIdleFor
		}
		if took := time.Since(s.since); took >= span {
			rate := int64(float64(s.progress.Bytes.Swap(0)+fileWeight*s.progress.Files.Swap(0)) / took.Seconds())
			s.since = time.Now()
			// A band that is behind has more to do than was done. Calling it light would give its compactor more.
			if !behind || rate > d.Weights[band] {
				rates[band] = rate
			}
		}
	}
	b.behind.Store(late > 0)
	b.untried.Store(untried)
	b.owned.Set(float64(len(b.stints)))
	b.late.Set(float64(late))
	return rates
}

func (b *bands) updateReport(d *duties) {
	lateness := map[index.Band]fold.Lateness{}
	for band, s := range b.stints {
		if d.owners[band] == b.roster.name {
			lateness[band] = s.progress.Lateness()
		}
		if lateness[band] != fold.OnTime {
			b.lateAt.Store(new(time.Now()))
		}
	}
	for _, id := range b.committer.Overdue() {
		// The folds of a table in one band speak for it. Among thousands of those, some commit is always unlucky.
		t := b.roster.topics.Current().ByID(id)
		if t != nil && index.SpansBands(t) && d.owners[index.FirstBand(t)] == b.roster.name {
			lateness[index.FirstBand(t)] = max(lateness[index.FirstBand(t)], fold.Overdue)
		}
	}
	report := crew.Report{Share: b.standing.share(), Bands: slices.Sorted(maps.Keys(b.stints))}
	worst := fold.OnTime
	for _, band := range slices.Sorted(maps.Keys(lateness)) {
		if lateness[band] >= fold.Overdue {
			report.Overdue = append(report.Overdue, band)
		}
		worst = max(worst, lateness[band])
	}
	report.Urgent = worst >= fold.Urgent && d.IsRationSpent()
	// One that stands still is probably broken too, and any machine is better.
	report.Crowded = worst >= fold.Overdue && worst < fold.Stalled && b.machine.isFull() && d.IsOverloaded()
	b.report.Store(new(report.Encode()))
	wake.Notify(b.reported)
}

// keepReporting writes the report whenever it has changed, or is missing.
func (b *bands) keepReporting(ctx context.Context) {
	var written []byte
	var writtenAt time.Time
	retry := backoff.Backoff{Min: lookEvery, Max: writeTimeout}
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.reported:
		}
		value := *b.report.Load()
		missing := !b.roster.hasReported() && time.Since(writtenAt) > writeTimeout
		if bytes.Equal(value, written) && !missing {
			continue
		}
		written = nil
		if b.roster.write(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(crew.ReportPrefix+b.roster.name, value)}}) != nil {
			_ = retry.Wait(ctx) // the loop sees if ctx has ended
			continue
		}
		retry.Reset()
		written = value
		writtenAt = time.Now()
	}
}

// write stores a hint.
func (r *roster) write(ctx context.Context, txn catalog.Txn) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	_, err := r.cluster.Commit(ctx, cluster.NoObjects, txn)
	return err
}
