package vitals

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// lookEvery is how often each signal gets a reading.
	lookEvery = 250 * time.Millisecond
	// reportEvery is how often a working seat reports while nothing changes.
	reportEvery = time.Second
	// alertTick is the mean time between two timers, whose lateness shows stalls. An idle broker has
	// only one or two in each look, since waking is most of what it costs, until one is alarmingLateness late.
	alertTick        = 25 * time.Millisecond
	alarmingLateness = 15 * time.Millisecond
	alarmTime        = 2 * time.Second
)

// Sources are what a Meter asks. All but Store may be nil.
type Sources struct {
	// Store is used only by a witness.
	Store objstore.Store
	// Processors returns, since its last call, the share of its processors that
	// this process has used, and the share that the host has taken from this machine.
	Processors func() (busy, stolen float64)
	// Strained reports whether the broker is offered more than it takes, and Limited whether it holds producers back.
	Strained, Limited func() bool
	// Clients returns the round trips to a few hosts.
	Clients func() map[string]time.Duration
}

// A Meter measures one broker.
type Meter struct {
	work, uploads, downloads, catalog, trips stopwatch
	written                                  atomic.Int64 // bytes, since the last look
	oldest                                   atomic.Int64 // see Delivered

	seated atomic.Bool
	// A witness reports all the while that it is measuring, but is believed only once it is witnessing.
	measuring, witnessing atomic.Bool
	summoned, due         chan struct{}

	latest atomic.Pointer[snapshot]

	// Tests replace these.
	sleep func(context.Context, time.Duration) error
	upTo  func(time.Duration) time.Duration
}

type snapshot struct {
	Vitals
	lost, busy float64
}

// NewMeter returns a Meter that finds nothing until it is Run.
func NewMeter() *Meter {
	m := &Meter{summoned: make(chan struct{}, 1), due: make(chan struct{}, 1), sleep: backoff.Sleep, upTo: rand.N[time.Duration]}
	m.latest.Store(new(snapshot))
	return m
}

// Report returns the Vitals of the last look. The caller must not change their maps.
func (m *Meter) Report() Vitals { return m.latest.Load().Vitals }

// Due has a value whenever a Report should be written: each second for a working
// seat, and at once when a delay has changed much. For other brokers only their noise counts.
func (m *Meter) Due() <-chan struct{} { return m.due }

// SetSeated says whether this broker has a seat.
func (m *Meter) SetSeated(seated bool) { m.seated.Store(seated) }

// Lost returns the share of the last second in which this process was stalled, or waited for a processor.
func (m *Meter) Lost() float64 { return m.latest.Load().lost }

// ShortOfCPU reports whether this process uses nearly all its processors, or has to wait for them.
func (m *Meter) ShortOfCPU() bool {
	const noticedLoss = 0.1
	latest := m.latest.Load()
	return latest.busy >= fullBusy || latest.lost >= noticedLoss
}

// Starved reports whether this process keeps having to wait for a processor.
func (m *Meter) Starved() bool {
	const starvedMs = 60
	return m.Report().Delays[Stalls].LastingMs >= starvedMs
}

// Run measures until ctx ends.
func (m *Meter) Run(ctx context.Context, from Sources) {
	var witness sync.WaitGroup
	defer witness.Wait()
	witness.Go(func() { m.witness(ctx, from.Store) })

	h := history{Meter: m, from: from, signals: map[Signal]series{}, waits: map[Signal]series{}, clients: map[string]series{}}
	var reported Vitals
	var reportedAt, alarmedAt time.Time
	for {
		alert := m.Report().Working || m.measuring.Load() || time.Since(alarmedAt) < alarmTime
		stalls, err := m.watchStalls(ctx, alert)
		if err != nil {
			return
		}
		now := time.Now()
		if stalls.longest >= alarmingLateness {
			alarmedAt = now
		}
		latest := h.look(now, stalls)
		m.latest.Store(latest)

		periodic := latest.Working && now.Sub(reportedAt) > reportEvery-lookEvery/2
		if reportedAt.IsZero() || periodic || m.measuring.Load() || latest.differsFrom(reported) {
			reported = latest.Vitals
			reportedAt = now
			wake.Notify(m.due)
		}
	}
}

// differsFrom reports whether v should not wait for the next periodic report.
func (v Vitals) differsFrom(old Vitals) bool {
	if v.Working != old.Working || v.Noise != old.Noise {
		return true
	}
	if !v.Working {
		return false
	}
	for signal, delay := range v.Delays {
		if delay.differsFrom(old.Delays[signal], limits[signal]) {
			return true
		}
	}
	for signal, waited := range v.WaitsMs {
		if limits[signal].isFar(waited, old.WaitsMs[signal]) {
			return true
		}
	}
	for host, delay := range v.Clients {
		if delay.differsFrom(old.Clients[host], limits[Clients]) {
			return true
		}
	}
	return false
}

func (d Delay) differsFrom(old Delay, l limit) bool {
	return l.isFar(d.PeakMs, old.PeakMs) || l.isFar(d.LastingMs, old.LastingMs) || l.isFar(old.LastingMs, d.LastingMs)
}

func (l limit) isFar(higher, lower int) bool { return higher > lower+lower/4+l.floor/2 }

// stalls are how late the timers of one look were.
type stalls struct {
	span, late, longest time.Duration
	// wait is how long something that arrived at a random moment waited for the process to run again.
	// That is the time in the socket, of which a request itself shows nothing.
	wait time.Duration
}

// watchStalls sleeps for one look. The timers vary, so that they do not fall in step with a CPU quota.
func (m *Meter) watchStalls(ctx context.Context, alert bool) (s stalls, _ error) {
	var squares float64
	for s.span < lookEvery {
		sleep := lookEvery/2 + m.upTo(lookEvery)
		if alert {
			sleep = min(alertTick/2+m.upTo(alertTick), lookEvery-s.span)
		}
		began := time.Now()
		if err := m.sleep(ctx, sleep); err != nil {
			return s, err
		}
		took := time.Since(began)
		late := took - sleep
		s.span += took
		s.late += late
		s.longest = max(s.longest, late)
		squares += float64(late) * float64(late)
	}
	// An arrival meets a stall in proportion to its length, and then waits for half of it.
	s.wait = time.Duration(squares / 2 / float64(s.span))
	return s, nil
}
