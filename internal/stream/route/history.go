package route

import (
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/vitals"
)

const (
	// A load must last for so many samples to be evened out at first, to count as a surge, and
	// to count if it is less than one. Anything shorter may be only what producers had held back.
	firstSamples, surgeSamples, keptSamples = 2, 3, 10
	// peakHalfLife is how slowly a lane's peak is forgotten, so that cells are sized for the peak of a day.
	peakHalfLife = 6 * time.Hour
	// usualMemory is how many samples the usual traffic is the mean of.
	usualMemory = 10

	// silentAge is the age at which a busy seat's report counts as missing, and oldAge that at which any does.
	silentAge = 2 * busyReportPeriod
	oldAge    = 2 * reportPeriod

	// A stall is over when no seat has been catching up for stallCalm, or when they
	// have been taking events for longestCatchUp: by then it is demand that keeps them full.
	stallCalm      = 5 * time.Second
	longestCatchUp = 2 * time.Minute
	// stallBelow is the share of its usual traffic below which a cluster with a backlog has a stall.
	stallBelow = 0.9
	// A backlog that has lasted for hinderedSamples while every seat had room is one too, if they then take more.
	hinderedSamples = 5

	// A catalog that takes strainedCatalogMs for most seats has little room for the work of a move.
	strainedCatalogMs = 100

	// narrowMemory is longer than a witness rests.
	narrowMemory = 10 * time.Second
)

// A load is the events a second that each lane brings the busiest seat of its cell.
type load map[lane.ID]float64

// A history is what one deciding broker has seen. One that has just begun to decide assumes the worst.
type history struct {
	began, sampled time.Time
	recent         []load // the last keptSamples, oldest first
	peak           load
	events, usual  float64 // the cluster's a second: in the last sample, and before any backlog

	// Here a stall is not one process's pause, as in vitals.Stalls.
	// It is a backlog that more seats would not cure: the traffic has fallen, since something has failed that
	// all need, or others take the seats' CPU. What they take then and just after is not the demand.
	collapsed, catchingUp time.Time // when it last was

	// easySince is since when there has been traffic, with no backlog, stall or strained catalog. It is zero while that is not so.
	easySince time.Time

	hindered int // samples in a row, of a backlog in which no cell was overloaded

	narrowSeen  map[int32]time.Time // when each seat's link last was found full
	backlogSeen time.Time
	replacing   time.Time // since when spares have stood in for seats, with none of that stored
}

// A receivedReport is a broker's latest report. Age is by the clock of the broker that decides.
type receivedReport struct {
	report
	from Broker
	age  time.Duration
}

// note takes in what is known at every decision.
func (h *history) note(d *draft, findings vitals.Findings, now time.Time) {
	if h.began.IsZero() {
		h.began = now
		h.narrowSeen = map[int32]time.Time{}
		if d.Measured {
			h.collapse(now)
		}
		if d.Backlog.lasts() {
			h.backlogSeen = now
		}
	}
	if findings.Backlog {
		h.backlogSeen = now
	}
	for _, id := range findings.Narrow {
		h.narrowSeen[id] = now
	}
	switch {
	case d.replaced == 0:
		h.replacing = time.Time{}
	case h.replacing.IsZero():
		h.replacing = now
	}
}

func (h *history) collapse(now time.Time) {
	h.collapsed = now
	h.catchingUp = now
}

func (h *history) stalled(now time.Time) bool {
	return now.Sub(h.catchingUp) < stallCalm && now.Sub(h.collapsed) < longestCatchUp
}

// sample takes in the traffic. It is called once in each samplePeriod, after note.
func (h *history) sample(d *draft, reports []receivedReport, now time.Time) {
	var fresh []receivedReport
	var events, starved, missing float64
	backlog, anyNarrow := now.Sub(h.backlogSeen) < samplePeriod, false
	for _, r := range reports {
		// Producers also wait for a slow store, catalog or sequencer, which more seats would only burden.
		// They show as a limit on the seat's requests in flight, or as a backlog of all.
		othersMayHinder := r.Vitals.Limited || backlog
		if r.Full && (!othersMayHinder || now.Sub(h.narrowSeen[r.from.ID]) < narrowMemory) {
			r.Strain = max(r.Strain, 100*fullStrain)
			anyNarrow = true
		}
		rate := r.Traffic.sum()
		switch {
		case r.age >= silentAge && isBusy(rate, d.seatEvents()):
			missing += rate
		case r.age < oldAge:
			fresh = append(fresh, r)
			events += rate
			if r.Starved {
				starved += rate
			}
		}
	}
	latest := d.loadOf(fresh)
	h.recent = append(h.recent[max(0, len(h.recent)+1-keptSamples):], latest)

	overloaded := slices.ContainsFunc(d.loads(d.weigh(latest)), d.overloads)
	// A cold cluster has no usual traffic to fall from.
	released := h.hindered >= hinderedSamples && overloaded && !anyNarrow
	h.hindered++
	if !backlog || overloaded {
		h.hindered = 0
	}
	wasAway := !h.sampled.IsZero() && now.Sub(h.sampled) >= silentAge
	fell := events < stallBelow*h.usual && (backlog || missing > events)
	h.sampled = now
	h.events = events
	switch {
	case wasAway || fell || released || starved > events/2:
		h.collapse(now)
	case d.awaitsZonesClients(now):
		// Counted from the change, so that seats which stay overloaded get help after longestCatchUp.
		if changed := time.UnixMilli(int64(d.lostZones(now).Changed)); changed.After(h.collapsed) {
			h.collapsed = changed
		}
		h.catchingUp = now
	case h.stalled(now) && (backlog || overloaded):
		h.catchingUp = now
	}
	switch {
	case backlog || h.stalled(now) || events <= idleBelow*d.seatEvents() || strainsCatalog(fresh):
		h.easySince = time.Time{}
	case h.easySince.IsZero():
		h.easySince = now
	}
	if h.stalled(now) {
		h.recent = nil // nothing is learned from it
		return
	}
	if !backlog && !d.Backlog.lasts() {
		h.usual += (events - h.usual) / usualMemory
	}
	h.notePeak()
}

func (h *history) easyFor(span time.Duration, now time.Time) bool {
	return !h.easySince.IsZero() && now.Sub(h.easySince) >= span
}

// strainsCatalog reports whether most of the brokers that call the catalog find it slow.
func strainsCatalog(reports []receivedReport) bool {
	var calling, slow int
	for _, r := range reports {
		if delay, known := r.Vitals.Delays[vitals.Catalog]; known && r.Vitals.Working {
			calling++
			if delay.LastingMs >= strainedCatalogMs {
				slow++
			}
		}
	}
	return slow > calling/2
}

// notePeak lets the peak fade by one sample, and raises it to the load that has lasted.
func (h *history) notePeak() {
	const fading = 1 - 0.693*float64(samplePeriod)/float64(peakHalfLife) // 0.693 is ln 2
	if h.peak == nil {
		h.peak = load{}
	}
	for id, events := range h.peak {
		h.peak[id] = events * fading
		if events < 1 {
			delete(h.peak, id) // so deleted lanes go too
		}
	}
	if len(h.recent) < surgeSamples {
		return
	}
	last := h.recent[len(h.recent)-surgeSamples:]
	for id, lasting := range last[0] {
		for _, later := range last[1:] {
			lasting = min(lasting, later[id])
		}
		h.peak[id] = max(h.peak[id], lasting)
	}
}

// lasting returns the lanes' mean load in the last few samples, and each cell's least. All are zero if there are fewer.
func (h *history) lasting(d *draft, samples int) (mean weights, cells []float64) {
	mean, cells = make(weights, len(d.lanes)), make([]float64, len(d.Cells))
	if len(h.recent) < samples {
		return mean, cells
	}
	for n, l := range h.recent[len(h.recent)-samples:] {
		w := d.weigh(l)
		for place := range w {
			mean[place] += w[place] / float64(samples)
		}
		for i, events := range d.loads(w) {
			if n == 0 || events < cells[i] {
				cells[i] = events
			}
		}
	}
	return mean, cells
}

// demand is lasting, over few samples for a cell with a surge and over many for the others, which have the room to wait.
func (h *history) demand(d *draft) (mean weights, cells []float64) {
	mean, cells = h.lasting(d, surgeSamples)
	if !slices.ContainsFunc(cells, d.overloads) {
		return mean, cells
	}
	_, longer := h.lasting(d, keptSamples)
	oneMore, leastOfMore := h.lasting(d, surgeSamples+1)
	// The least of a few samples shows that a load lasts. Only their mean shows its size, since they are noisy.
	for i := range cells {
		lanes := d.lanesOf(i)
		surges := mean.of(lanes) > surgeAbove*d.seatEvents()
		nearly := d.overloads(leastOfMore[i]) && oneMore.of(lanes) > nearSurgeAbove*d.seatEvents()
		if !surges && !nearly {
			cells[i] = longer[i]
		}
	}
	return mean, cells
}

func (d *draft) weigh(l load) weights {
	w := make(weights, len(d.lanes))
	for place, id := range d.lanes {
		w[place] = l[id]
	}
	return w
}

// loadOf adds up reports. Events count for their lane, whichever broker their producer has sent them to.
func (d *draft) loadOf(reports []receivedReport) load {
	if len(d.Cells) == 0 {
		return nil
	}
	// The mates in a lost zone's cells take more, and have the room for it. So that splits no cell, unless they are strained.
	present := float64(len(d.byZone)) / float64(d.zones())

	total := load{}
	cells := make([]float64, len(d.Cells))
	type seat struct {
		cell int
		zone string
	}
	seats := map[seat]float64{}
	for _, r := range reports {
		scale := max(present, float64(r.Strain)/100*d.seatEvents()/max(r.Traffic.sum(), 1))
		for id, events := range r.Traffic {
			weight := float64(max(events, 0)) * scale
			cell := d.cellOf(id)
			total[id] += weight
			cells[cell] += weight
			seats[seat{cell, r.from.Zone}] += weight
		}
	}
	// A cell is too large as soon as one of its seats has too much. So its lanes are scaled to add up to the busiest seat's load.
	busiest := make([]float64, len(d.Cells))
	for s, events := range seats {
		busiest[s.cell] = max(busiest[s.cell], events)
	}
	for id := range total {
		if cell := d.cellOf(id); cells[cell] > 0 {
			total[id] *= busiest[cell] / cells[cell]
		}
	}
	return total
}
