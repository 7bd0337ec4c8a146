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

	// longestCall is the most that a call to the store counts for. In an outage all then look alike.
	longestCall = 2 * time.Second
	// So many calls may hang for the sake of their objects, on a good way to the store.
	hungUploads, hungDownloads = 1, 3

	// A seat is working while workingLooks of the last workingSpan have had segments.
	workingLooks = 2
	workingSpan  = 3 * time.Second

	recentLoadTime, usualLoadTime = 500 * time.Millisecond, 20 * time.Second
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

	h := history{Meter: m, from: from, signals: map[Signal]series{}, clients: map[string]series{}}
	var reported Vitals
	var reportedAt time.Time
	for {
		tick := idleTick
		if m.seated.Load() && h.hasTraffic(time.Now()) {
			tick = workingTick
		}
		stalls, err := m.watchStalls(ctx, tick)
		if err != nil {
			return
		}
		now := time.Now()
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
func (m *Meter) watchStalls(ctx context.Context, tick time.Duration) (s stalls, _ error) {
	var squares float64
	for s.span < lookEvery {
		sleep := min(tick/2+m.upTo(tick), lookEvery-s.span)
		began := time.Now()
		if err := m.sleep(ctx, sleep); err != nil {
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

	signals      map[Signal]series
	clients      map[string]series
	traffic      series // the looks that had segments
	lost         float64
	catalogStuck series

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

	v := Vitals{Working: h.seated.Load() && h.hasTraffic(now), Witness: h.witnessing.Load(), Noise: h.noise, Delays: map[Signal]Delay{}}
	for signal, readings := range h.signals {
		if delay, known := readings.delay(now, ruleOf(signal)); known {
			v.Delays[signal] = delay
		}
	}
	// A call that hangs is no lasting delay, since the report would arrive only after the outage. It does tell of one.
	if stuck := h.catalogStuck.within(now, catalogRule.peakSpan).highest(1); stuck >= lookEvery/2 {
		delay := v.Delays[Catalog]
		delay.PeakMs = max(delay.PeakMs, int(stuck.Milliseconds()))
		v.Delays[Catalog] = delay
	}
	if v.Working {
		usedUp := h.busy >= fullBusy || h.from.Strained != nil && h.from.Strained()
		v.LoadKB = int(h.recentLoad / 1000)
		v.Full = usedUp && h.recentLoad >= keptLoad*h.usualLoad
		v.Limited = h.from.Limited != nil && h.from.Limited()
		v.Clients = h.readClients(now)
	}
	return &snapshot{Vitals: v, lost: h.lost, busy: h.busy}
}

func (h *history) add(signal Signal, now time.Time, delay time.Duration) {
	h.signals[signal] = h.signals[signal].with(now, delay)
}

func (h *history) readSignals(now time.Time, s stalls) {
	h.add(Stalls, now, stallsMet*s.wait)
	work := h.work.lap(now)
	h.add(CPU, now, stallsMet*s.wait+max(work.median, work.stuck))

	uploaded := h.readStore(Upload, now, h.uploads.lap(now), hungUploads)
	downloaded := h.readStore(Download, now, h.downloads.lap(now), hungDownloads)
	if uploaded || downloaded {
		h.traffic = h.traffic.with(now, 0)
	}
	calls := h.catalog.lap(now)
	h.catalogStuck = h.catalogStuck.with(now, calls.stuck)
	if calls.ended > 0 {
		h.add(Catalog, now, calls.median)
	}
	if pings := h.trips.lap(now); pings.ended > 0 {
		h.add(Network, now, pings.median)
	}
}

// readStore goes by the fastest call, since a bad way slows them all. Others may be what an outage has left.
func (h *history) readStore(signal Signal, now time.Time, calls lap, mayHang int) (read bool) {
	switch {
	case calls.ended > 0:
		h.add(signal, now, min(calls.fastest, longestCall))
	case calls.waiting > mayHang && calls.stuck >= lookEvery:
		h.add(signal, now, min(calls.stuck, longestCall))
	default:
		return false
	}
	return true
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
	late := max(readings.last(stallRule.fewest).highest(2), readings.mean())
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
