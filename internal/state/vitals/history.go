package vitals

// How the readings of each look become Vitals.

import (
	"math"
	"math/bits"
	"time"
)

const (
	// stallsMet is how many times a request can meet a stall: in the socket, and as its PUT and its commit are answered.
	stallsMet = 3

	// longestCall is the most that a call to the store counts for. In an outage all then look alike.
	longestCall = 2 * time.Second
	// So many calls may hang for the sake of their objects, on a good way to the store.
	hungUploads, hungDownloads = 1, 3

	// A seat is working while workingLooks of the last workingSpan have had segments.
	workingLooks = 2
	workingSpan  = 3 * time.Second

	// newcomerTime is how long a new seat may need for its clients' backlog.
	// While it holds them back it gets longer, up to longestNewcomer.
	newcomerTime, longestNewcomer = 8 * time.Second, 30 * time.Second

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

// A history is what Run remembers.
type history struct {
	*Meter
	from Sources

	signals      map[Signal]series
	waits        map[Signal]series // the readings of waitSignals from the looks that had requests
	clients      map[string]series
	traffic      series // the looks that had segments
	lost         float64
	catalogStuck series

	recentLoad, usualLoad float64 // bytes a second
	record                record
	busy, stolen          float64
	processorsAt          time.Time

	workingSince time.Time // in its present seat; zero if it has none, or has lately had no traffic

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
	switch {
	case !h.seated.Load() || len(h.traffic.within(now, newcomerTime)) == 0:
		h.workingSince = time.Time{}
		h.record = record{}
	case v.Working && h.workingSince.IsZero():
		h.workingSince = now
	}
	if v.Working {
		v.LoadKB = int(h.recentLoad / 1000)
		v.Limited = h.from.Limited != nil && h.from.Limited()
		stillBehind := v.Limited && h.Report().Newcomer && now.Sub(h.workingSince) < longestNewcomer
		v.Newcomer = now.Sub(h.workingSince) < newcomerTime || stillBehind
		v.Clients = h.readClients(now)
		v.WaitsMs = h.waitsMs(now)
		// When all turn slow, the shorter span shows it first. When they recover, the quickest does.
		v.QuickestUploadMs = int(h.signals[Upload].quickest(now, callRule.peakSpan).Milliseconds())
		v.UsualUploadMs = int(h.signals[Upload].within(now, callRule.span).median().Milliseconds())
		uploadMs := h.recentUploadMs(now, v)
		h.record.note(v, uploadMs, h.recentLoad, s.span)
		// A process that is short of CPU finds every call slow.
		starved := h.busy >= fullBusy || v.Delays[CPU].LastingMs >= limits[CPU].behind
		if !starved && h.record.hasDoneBetter(uploadMs) {
			v.HinderedMs = uploadMs
		}
		usedUp := h.busy >= fullBusy || h.from.Strained != nil && h.from.Strained()
		v.Full = usedUp && h.recentLoad >= keptLoad*h.usualLoad && v.HinderedMs == 0
	}
	return &snapshot{Vitals: v, lost: h.lost, busy: h.busy}
}

// recentUploadMs is how long uploads take now. The lasting delay shows a change sooner, and the median a queue that comes and goes.
func (h *history) recentUploadMs(now time.Time, v Vitals) int {
	median := h.signals[Upload].within(now, callRule.span/2).median()
	return max(v.Delays[Upload].LastingMs, int(median.Milliseconds()))
}

func (h *history) add(signal Signal, now time.Time, delay time.Duration) {
	h.signals[signal] = h.signals[signal].with(now, delay)
}

// readSignals adds this look's readings. A kind of call that was not made gets none, and not a zero.
func (h *history) readSignals(now time.Time, s stalls) {
	h.add(Stalls, now, stallsMet*s.wait)
	work := h.work.lap(now)
	h.add(CPU, now, stallsMet*s.wait+max(work.median, work.stuck))

	uploads := h.uploads.lap(now)
	uploaded := h.readStore(Upload, now, uploads, hungUploads)
	downloaded := h.readStore(Download, now, h.downloads.lap(now), hungDownloads)
	if uploaded || downloaded {
		h.traffic = h.traffic.with(now, 0)
	}
	if work.ended+work.waiting+uploads.waiting > 0 || uploaded || downloaded {
		h.noteWaits(now)
	}
	if oldest := h.oldest.Swap(0); oldest > 0 {
		h.add(Lag, now, time.Duration(oldest))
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
