package compactor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/table/fold"
)

const (
	reassignEvery = 200 * time.Millisecond
	// measureFor spans several rounds even of tables that are folded seldom.
	measureFor = 12 * fold.Period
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
	over     atomic.Bool
	progress fold.Progress
	since    time.Time // when progress.Bytes was zero
}

func (s *stint) wanted() bool { return !s.over.Load() }

// end gives the round that is under way a Period to finish. New weights can move a
// band several times within one round, and it would stand still for that long.
func (s *stint) end(ctx context.Context) {
	s.over.Store(true)
	_ = backoff.Sleep(ctx, fold.Period)
	s.stop()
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
				wg.Go(func() { s.end(ctx) })
				delete(stints, band)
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
