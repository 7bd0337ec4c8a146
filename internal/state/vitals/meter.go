package vitals

import (
	"context"
	"math"
	"math/bits"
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
	// These are the mean times between two timers, whose lateness shows stalls.
	workingTick, idleTick = 25 * time.Millisecond, 100 * time.Millisecond

	// stallsMet is how many times a request can meet a stall: in the socket, and as its PUT and its commit are answered.
	stallsMet = 3

	// A seat is working while workingLooks of the last workingSpan have had segments.
	workingLooks = 2
	workingSpan  = 3 * time.Second

	recentLoadTime, usualLoadTime = 1500 * time.Millisecond, 20 * time.Second
	// A seat that has fallen sick is short of something too, but keeps less than keptLoad of its usual load.
	keptLoad = 0.6
	// fullBusy is the share of its processors from which a broker's own work explains its delays.
	fullBusy = 0.7

	// quietNoise is the most delay of grade 0. Each percent of stolen CPU counts as stolenNoise.
	quietNoise  = 15 * time.Millisecond
	stolenNoise = 2 * time.Millisecond
	// noiseHold is how long a grade lasts. It bounds a spare's reports.
	noiseHold = 15 * time.Second
	// processorsEvery is how often the operating system is asked, and stolenTime what stolen CPU is averaged over.
	processorsEvery = 2 * time.Second
	stolenTime      = 6 * time.Second
)

// Sources are what a Meter asks. All but Store may be nil.
type Sources struct {
	// Store is untimed. Only a witness uses it.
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

	seated, witnessing atomic.Bool
	summoned, due      chan struct{}

	latest atomic.Pointer[snapshot]
}

type snapshot struct {
	Vitals
	lost float64
}

// NewMeter returns a Meter that finds nothing until it is Run.
func NewMeter() *Meter {
	m := &Meter{summoned: make(chan struct{}, 1), due: make(chan struct{}, 1)}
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

// Starved reports whether this process keeps having to wait for a processor.
func (m *Meter) Starved() bool { return m.Report().Delays[Stalls].LastingMs >= limits[Stalls].alone }

// Run measures until ctx ends.
func (m *Meter) Run(ctx context.Context, from Sources) {
	var witness sync.WaitGroup
	defer witness.Wait()
	witness.Go(func() { m.witness(ctx, from.Store) })

	h := history{Meter: m, from: from, signals: map[Signal]series{}, clients: map[string]series{}}
	var reported Vitals
	var reportedAt time.Time
	for {
		tick := idleTick
		if m.seated.Load() {
			tick = workingTick
		}
		stalls, err := watchStalls(ctx, tick)
		if err != nil {
			return
		}
		now := time.Now()
		latest := h.look(now, stalls)
		m.latest.Store(latest)

		periodic := latest.Working && now.Sub(reportedAt) > reportEvery-lookEvery/2
		if reportedAt.IsZero() || periodic || m.witnessing.Load() || latest.differsFrom(reported) {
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
	for host, delay := range v.Clients {
		if delay.differsFrom(old.Clients[host], limits[Clients]) {
			return true
		}
	}
	return false
}

func (d Delay) differsFrom(old Delay, l limit) bool {
	far := func(higher, lower int) bool { return higher > lower+lower/4+l.floor/2 }
	return far(d.PeakMs, old.PeakMs) || far(d.LastingMs, old.LastingMs) || far(old.LastingMs, d.LastingMs)
}

// stalls are how late the timers of one look were.
type stalls struct {
	span, late time.Duration
	// wait is how long something that arrived at a random moment waited for the process to run again.
	// That is the time in the socket, of which a request itself shows nothing.
	wait time.Duration
}

// watchStalls sleeps for one look. The timers vary, so that they do not fall in step with a CPU quota.
func watchStalls(ctx context.Context, tick time.Duration) (s stalls, _ error) {
	var squares float64
	for s.span < lookEvery {
		sleep := min(tick/2+rand.N(tick), lookEvery-s.span)
		began := time.Now()
		if err := backoff.Sleep(ctx, sleep); err != nil {
			return s, err
		}
		took := time.Since(began)
		late := took - sleep
		s.span += took
		s.late += late
		squares += float64(late) * float64(late)
	}
	// An arrival meets a stall in proportion to its length, and then waits for half of it.
	s.wait = time.Duration(squares / 2 / float64(s.span))
	return s, nil
}

// A history is what Run remembers.
type history struct {
	*Meter
	from Sources

	signals map[Signal]series
	clients map[string]series
	traffic series // the looks that had segments
	lost    float64

	recentLoad, usualLoad float64 // bytes a second
	busy, stolen          float64
	processorsAt          time.Time

	noise   int
	noiseAt time.Time // when it last was that noisy
}

func (h *history) hasTraffic(now time.Time) bool {
	return len(h.traffic.within(now, workingSpan)) >= workingLooks
}

// look takes a reading of each signal, and sums them up.
func (h *history) look(now time.Time, s stalls) *snapshot {
	h.readSignals(now, s)
	h.readLoad(now, s.span)
	h.gradeNoise(now)
	h.lost = smooth(h.lost, float64(s.late)/float64(s.span), s.span, time.Second/2)

	v := Vitals{Working: h.seated.Load() && h.hasTraffic(now), Noise: h.noise, Delays: map[Signal]Delay{}}
	for signal, readings := range h.signals {
		rule := callRule
		if signal == CPU || signal == Stalls {
			rule = stallRule
		}
		if delay, known := readings.delay(now, rule); known {
			v.Delays[signal] = delay
		}
	}
	if v.Working {
		usedUp := h.busy >= fullBusy || h.from.Strained != nil && h.from.Strained()
		v.LoadKB = int(h.recentLoad / 1000)
		v.Full = usedUp && h.recentLoad >= keptLoad*h.usualLoad
		v.Limited = h.from.Limited != nil && h.from.Limited()
		v.Clients = h.readClients(now)
	}
	return &snapshot{Vitals: v, lost: h.lost}
}

func (h *history) readSignals(now time.Time, s stalls) {
	read := func(signal Signal, w *stopwatch, fewestStuck int) bool {
		delay, known := w.look(now, fewestStuck)
		if known {
			h.signals[signal] = h.signals[signal].with(now, delay)
		}
		return known
	}
	// One object may hang by itself.
	uploaded, downloaded := read(Upload, &h.uploads, 2), read(Download, &h.downloads, 4)
	read(Catalog, &h.catalog, 1)
	read(Network, &h.trips, 1)
	if uploaded || downloaded {
		h.traffic = h.traffic.with(now, 0)
	}

	work, worked := h.work.look(now, 1)
	if !worked {
		work = 0
	}
	h.signals[Stalls] = h.signals[Stalls].with(now, stallsMet*s.wait)
	h.signals[CPU] = h.signals[CPU].with(now, stallsMet*s.wait+work)
}

func (h *history) readLoad(now time.Time, span time.Duration) {
	rate := float64(h.written.Swap(0)) / span.Seconds()
	h.recentLoad = smooth(h.recentLoad, rate, span, recentLoadTime)
	h.usualLoad = smooth(h.usualLoad, rate, span, usualLoadTime)
	if h.from.Processors == nil || now.Sub(h.processorsAt) < processorsEvery {
		return
	}
	busy, stolen := h.from.Processors()
	h.busy = busy
	h.stolen = smooth(h.stolen, stolen, now.Sub(h.processorsAt), stolenTime)
	h.processorsAt = now
}

func (h *history) readClients(now time.Time) map[string]Delay {
	if h.from.Clients == nil {
		return nil
	}
	for host, trip := range h.from.Clients() {
		h.clients[host] = h.clients[host].with(now, trip)
	}
	delays := map[string]Delay{}
	for host, readings := range h.clients {
		delay, known := readings.delay(now, callRule)
		if !known {
			delete(h.clients, host)
			continue
		}
		delays[host] = delay
	}
	return delays
}

// gradeNoise rises at the second stall, which is before a seat on the same machine is found slow.
func (h *history) gradeNoise(now time.Time) {
	readings := h.signals[Stalls]
	late := max(readings.last(stallRule.of).highest(2), readings.mean())
	noise := late + time.Duration(100*h.stolen*float64(stolenNoise))
	grade := bits.Len64(uint64(noise / quietNoise))
	if grade >= h.noise || now.Sub(h.noiseAt) >= noiseHold {
		h.noise = grade
		h.noiseAt = now
	}
}

// smooth returns a moving average over about memory, after a span with another value.
func smooth(average, value float64, span, memory time.Duration) float64 {
	return value + (average-value)*math.Exp(-span.Seconds()/memory.Seconds())
}
