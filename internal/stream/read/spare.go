package read

// Finding how much of the link and the processors is spare for replays.
//
// Whatever fills up first, a queue forms in front of it, and every small request then waits. So while
// the pace holds a replay back, the broker times small reads of the catalog. The rate rises while they
// are as quick as usual, and falls when they are not. If the catalog itself is slow, replays
// only lose speed. See journal/pacing-replay.md.

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	probeEvery = 50 * time.Millisecond
	// spareLife is how long a rate is kept after it last held something back.
	spareLife = 10 * time.Second
	// probeKey is never written.
	probeKey = "cluster/probe"

	// A probe is late if it takes twice the usual time, and this much more.
	lateSlack = 4 * time.Millisecond
	// The usual time is the lower quartile of the last rememberedProbes. It is never taken to be more than
	// maxUsualQueue over the least, or a queue that lasts would come to seem usual.
	rememberedProbes = 256
	maxUsualQueue    = 10 * time.Millisecond
	// leastDrift is how much the least time rises at each probe, so that a longer way is learned in the end.
	leastDrift = 10 * time.Microsecond

	// These change the rate at each probe. It grows quickly until a probe is late, and again after calmProbes.
	quickGrowth, slowGrowth, shrinkage = 1.25, 1.04, 0.6
	calmProbes                         = 40
	// lateProbes in a row cut the rate. The next cut waits for cutRest, in which loads under way end.
	lateProbes = 2
	cutRest    = 200 * time.Millisecond
	// A probe that is later than that has met a link which is far too narrow.
	steepShrinkage = 0.1
)

// A queueGauge turns the times of probes into changes of the rate.
type queueGauge struct {
	times    []time.Duration
	least    time.Duration
	late     int // in a row
	cautious int // probes until the rate grows quickly again
	cutAt    time.Time
}

func (g *queueGauge) limit() time.Duration {
	if len(g.times) == 0 {
		return probeEvery
	}
	sorted := slices.Sorted(slices.Values(g.times))
	return 2*min(sorted[len(sorted)/4], g.least+maxUsualQueue) + lateSlack
}

// answered remembers how long a probe took.
func (g *queueGauge) answered(took time.Duration) {
	if len(g.times) == 0 {
		g.least = took
	}
	g.least = min(g.least+leastDrift, took)
	g.times = append(g.times[max(len(g.times)+1-rememberedProbes, 0):], took)
}

// judge returns what to multiply the rate by. hindered says that the rate has held something back since the last call.
func (g *queueGauge) judge(lateBy time.Duration, hindered bool, now time.Time) float64 {
	if lateBy > 0 {
		g.late++
		if g.late < lateProbes || now.Sub(g.cutAt) < cutRest {
			return 1
		}
		g.cutAt = now
		g.cautious = calmProbes
		if lateBy > cutRest {
			return steepShrinkage
		}
		return shrinkage
	}
	g.late = 0
	switch {
	case !hindered:
		return 1
	case g.cautious > 0:
		g.cautious--
		return slowGrowth
	}
	return quickGrowth
}

// findSpare probes whenever the pace holds something back, until ctx ends.
func (r *Reader) findSpare(ctx context.Context) {
	var gauge queueGauge
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.pace.hindered:
		}
		r.probeWhileHindered(ctx, &gauge)
		r.spareRate.Set(r.pace.scale(0, time.Now()))
	}
}

// probeWhileHindered returns once replays have ended, or have long needed less than the rate.
func (r *Reader) probeWhileHindered(ctx context.Context, gauge *queueGauge) {
	ticker := time.NewTicker(probeEvery)
	defer ticker.Stop()
	var answer chan time.Duration // of the one probe that is under way
	var asked time.Time
	for hinderedAt := time.Now(); time.Since(hinderedAt) < spareLife; {
		if answer == nil {
			answer = r.probe()
			asked = time.Now()
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}

		limit, took := gauge.limit(), time.Since(asked)
		select {
		case took = <-answer:
			answer = nil
			gauge.answered(took)
		default:
		}
		hindered := false
		select {
		case <-r.pace.hindered:
			hindered = true
			hinderedAt = time.Now()
		default:
		}
		if took > limit || answer == nil {
			r.spareRate.Set(r.pace.scale(gauge.judge(took-limit, hindered, time.Now()), time.Now()))
		}
	}
}

// probe returns a channel that gets the time of one read. A failure counts as the longest.
func (r *Reader) probe() chan time.Duration {
	answer := make(chan time.Duration, 1)
	began := time.Now()
	r.spawn(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
		defer cancel()
		if _, err := r.cfg.Catalog.Read(ctx, catalog.Latest, catalog.Key(probeKey)); err != nil {
			answer <- catalogTimeout
			return
		}
		answer <- time.Since(began)
	})
	return answer
}
