package compactor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/table/fold"
)

const (
	reassignEvery = 200 * time.Millisecond
	// measureFor spans several rounds even of tables that are folded seldom.
	measureFor = 12 * fold.Period
	// maxOverstay bounds how long a round goes on after its band has moved.
	maxOverstay = time.Minute
)

// bands keeps a fold running for each band that this compactor owns.
type bands struct {
	crew   *crew
	folder *fold.Folder
	behind atomic.Bool

	owned, late prometheus.Gauge
}

// A stint is this compactor's work on one band.
type stint struct {
	stop     context.CancelFunc
	progress fold.Progress
	since    time.Time // when progress.Bytes was zero

	mu      sync.Mutex
	movedAt time.Time // zero while the band is this compactor's
	over    bool      // the Folder has been told to begin no more rounds, which is final
}

func (s *stint) wanted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.over = s.over || !s.movedAt.IsZero()
	return !s.over
}

// resume is for a band that is this compactor's. It reports whether the stint can go on.
func (s *stint) resume() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.movedAt = time.Time{}
	return !s.over
}

// leave is for a band that has moved. It reports whether the round that is under way may go on.
//
// A band can move several times within one round, and would stand still if each move threw that away.
// So the round gets a Period, and longer if the compactor's own bands can spare the time.
func (s *stint) leave(busy bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.movedAt.IsZero() {
		s.movedAt = time.Now()
	}
	if busy {
		return time.Since(s.movedAt) < fold.Period
	}
	return time.Since(s.movedAt) < maxOverstay
}

func newBands(crew *crew, folder *fold.Folder, reg prometheus.Registerer) *bands {
	auto := promauto.With(reg)
	return &bands{
		crew: crew, folder: folder,
		owned: auto.NewGauge(prometheus.GaugeOpts{Name: "tarn_compactor_bands", Help: "Bands that this compactor folds."}),
		late:  auto.NewGauge(prometheus.GaugeOpts{Name: "tarn_compactor_bands_behind", Help: "Bands that are folded without a rest."}),
	}
}

// Behind reports whether folding needs all that this compactor has.
func (b *bands) Behind() bool { return b.behind.Load() }

// Run follows the crew's assignment until ctx ends.
func (b *bands) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	stints := map[index.Band]*stint{}
	tick := time.NewTicker(reassignEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		owners := b.crew.assignment()
		b.endStints(stints, owners)
		for band, owner := range owners {
			if owner == b.crew.name && stints[band] == nil {
				ctx, stop := context.WithCancel(ctx)
				s := &stint{stop: stop, since: time.Now()}
				stints[band] = s
				wg.Go(func() { b.folder.Run(ctx, band, s.wanted, &s.progress) })
			}
		}
		rates, late := map[index.Band]int64{}, 0
		for band, s := range stints {
			if owners[band] != b.crew.name {
				continue
			}
			behind := s.progress.Behind.Load()
			if behind {
				late++
			}
			if took := time.Since(s.since); took >= measureFor {
				rate := int64(float64(s.progress.Bytes.Swap(0)) / took.Seconds())
				// A band that is behind has more to do than was done. Calling it light
				// would move bands, and throw away the very rounds that are slow.
				if s.since = time.Now(); !behind || rate > b.crew.weight(band) {
					rates[band] = rate
				}
			}
		}
		b.behind.Store(late > 0)
		b.owned.Set(float64(len(stints)))
		b.late.Set(float64(late))
		if len(rates) > 0 {
			wg.Go(func() { b.crew.publish(ctx, rates) })
		}
	}
}

// endStints stops and removes those that cannot go on.
func (b *bands) endStints(stints map[index.Band]*stint, owners map[index.Band]string) {
	for band, s := range stints {
		var goesOn bool
		if owners[band] == b.crew.name {
			goesOn = s.resume()
		} else {
			goesOn = s.leave(b.Behind())
		}
		if !goesOn {
			s.stop()
			delete(stints, band)
		}
	}
}
