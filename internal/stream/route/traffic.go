package route

import (
	"context"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// Reports are outside the prefix that every broker follows.
	trafficPrefix = "traffic/"

	// samplePeriod is how often a broker looks at its traffic. All look at the same
	// moments, so that a lane which moves is not counted twice.
	samplePeriod = time.Second
	// reportPeriod is how often it reports while its traffic is steady.
	reportPeriod = 10 * time.Second
	// It reports at once when its traffic has changed by jumpShare, and by jumpFloor of a writer's capacity.
	jumpShare, jumpFloor = 0.15, 0.05

	maxLaneTraffic = math.MaxInt32 / 1024
)

var trafficFormat = envelope.Format{Tag: "RT", Version: 2, Oldest: 1}

// traffic is one broker's events a second, by lane.
type traffic map[lane.ID]int32

// A report is what a broker tells the planner. Version 1 was the traffic alone. It reads as
// an empty report, which is right, since its broker has stopped.
type report struct {
	Traffic traffic `json:"Traffic"`
	Full    bool    `json:"Full,omitempty"` // see Config.Full
}

func trafficKey(id int32) string { return fmt.Sprintf("%s%010d", trafficPrefix, id) }

// A meter turns a broker's samples into reports.
type meter struct {
	reported traffic // nil until the first report, and after one that failed
	full     bool    // as reported
	rate     float64 // the sum of reported
	events   map[lane.ID]int
	span     time.Duration // that events cover
}

func rateOf(events map[lane.ID]int, span time.Duration) (perSecond float64) {
	for _, n := range events {
		perSecond += float64(n) / span.Seconds()
	}
	return perSecond
}

// add takes the events of a span of time, and returns a report if one is due.
func (m *meter) add(events map[lane.ID]int, span time.Duration, capacity int, full bool) (_ report, due bool) {
	change := math.Abs(rateOf(events, span) - m.rate)
	jumped := capacity > 0 && (change > max(jumpShare*m.rate, jumpFloor*float64(capacity)) || full != m.full)
	if jumped || m.span == 0 {
		m.events = map[lane.ID]int{}
		m.span = 0
	}
	for id, n := range events {
		m.events[id] += n
	}
	m.span += span
	if !jumped && m.span < reportPeriod-samplePeriod/2 {
		return report{}, false
	}

	rates := traffic{}
	m.rate = 0
	for id, n := range m.events {
		rates[id] = int32(min(float64(n)/m.span.Seconds(), maxLaneTraffic))
		m.rate += float64(rates[id])
	}
	m.span = 0
	due = m.reported == nil || !maps.Equal(rates, m.reported) || full != m.full
	m.reported = rates
	m.full = full
	return report{Traffic: rates, Full: full}, due
}

// report keeps this broker's traffic in the catalog until ctx ends.
func (r *Router) report(ctx context.Context) {
	var m meter
	var s strain
	for since := time.Now(); awaitTick(ctx, 0) == nil; {
		now := time.Now()
		span := now.Sub(since)
		if span < samplePeriod/2 {
			continue // too short to tell a rate from
		}
		since = now
		events, capacity := r.cfg.Traffic(), r.view.Load().writerCapacity()
		if r.cfg.Busy != nil {
			s.weigh(events, rateOf(events, span), r.cfg.Busy(), capacity)
		}
		full := r.cfg.Full != nil && r.cfg.Full()
		r.overloaded.Store(capacity > 0 && (full || rateOf(events, span) > recruitAbove*float64(capacity)))
		report, due := m.add(events, span, capacity, full)
		if !due {
			continue
		}
		writing, cancel := context.WithTimeout(ctx, reportPeriod)
		err := r.commit(writing, nil, catalog.Put(trafficKey(r.cfg.Self.ID), trafficFormat.Marshal(report)))
		cancel()
		if err != nil {
			r.cfg.Logger.Debug("cannot report this broker's traffic", "error", err)
			m = meter{}
		}
	}
}

// awaitTick sleeps until the clock next shows offset past a whole samplePeriod.
func awaitTick(ctx context.Context, offset time.Duration) error {
	now := time.Now()
	next := now.Add(-offset).Truncate(samplePeriod).Add(samplePeriod + offset)
	return backoff.Sleep(ctx, next.Sub(now))
}
