package vitals

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// An older report than freshFor may be from before something slowed everybody.
	freshFor = reportEvery + 2*lookEvery
	// silentAfter is the age of a working seat's report at which it has missed two.
	silentAfter = 3 * reportEvery
	// settledAfter is how long the rest of a burst of reports takes to follow its first.
	settledAfter = 100 * time.Millisecond
	// A catalog that has held others up for troubledCatalogMs may have held one up for seconds.
	troubledCatalogMs = 200

	// sickStallsMs is what a process usually shows that is stopped for about half of the time.
	// It may show as little as leastSickStallsMs for seconds.
	sickStallsMs, leastSickStallsMs = 100, 75

	// lightLoadKB is too little work to explain a delay.
	lightLoadKB = 1000
	// A peer has at least peerShare of a seat's load, or fullPeerShare if the seat is full.
	peerShare, fullPeerShare = 0.5, 0.95
)

// A limit says how much of a signal is too much, in milliseconds.
type limit struct {
	// A seat is slow beyond ratio times its peers' delay, plus floor. The floors
	// are where a delay begins to show in the time from send to consume.
	ratio float64
	floor int
	// A seat without peers looks for a witness from alone on. Zero means never.
	alone int
	// From behind on, a seat is taken to have a backlog, and nobody is slow beside such peers. Zero means never.
	behind int
}

var limits = map[Signal]limit{
	CPU:      {ratio: 3, floor: 30, behind: 150},
	Stalls:   {ratio: 3, floor: 30, alone: 30},
	Upload:   {ratio: 1.25, floor: 80, alone: 250, behind: 1000},
	Download: {ratio: 1.5, floor: 100},
	Catalog:  {ratio: 2, floor: 80, alone: 100, behind: 500},
	Network:  {ratio: 3, floor: 80},
	// The floor is above a delayed acknowledgement, which the kernel counts in a round trip.
	Clients: {ratio: 2, floor: 100},
	Lag:     {floor: 700},
}

// sickLimit is that of Findings.Sick.
var sickLimit = limit{ratio: 2, floor: 250}

// ownSignals are in the order of blame: a broker that stalls finds all its calls slow too.
var ownSignals = []Signal{CPU, Stalls, Catalog, Upload, Download}

// beside returns the most that a seat's delay may be, where its peers' is usual.
func (l limit) beside(usual int) int { return int(l.ratio*float64(usual)) + l.floor }

// Judge returns what the reports show. It has no memory: a Delay has all that is needed of the past.
func Judge(reports []Report) Findings {
	var found Findings
	seats := filter(reports, func(r Report) bool { return r.Seat && r.Vitals.Working })
	slow := map[int32]Finding{}
	for _, seat := range seats {
		finding, outcome := judgeSeat(seat, reports)
		switch outcome {
		case isSlow:
			slow[seat.ID] = finding
		case needsWitness:
			found.NeedsWitness = true
		}
		if outcome == isSlow && len(seats) == 1 {
			// The only backlog is its own, and would last between the witness's reports.
			found.Sick = append(found.Sick, finding)
		} else if finding, sick := judgeWayToStore(seat, seats); sick {
			found.Sick = append(found.Sick, finding)
		} else if finding, sick := judgeLongStalls(seat, seats); sick {
			found.Sick = append(found.Sick, finding)
		}
	}
	// Links come after the seats, since a round trip says nothing if either end is slow by itself.
	for _, finding := range judgeLinks(seats, slow) {
		slow[finding.ID] = finding
	}

	found.Slow = slices.SortedFunc(maps.Values(slow), func(a, b Finding) int {
		return cmp.Or(cmp.Compare(b.DelayMs-b.PeersMs, a.DelayMs-a.PeersMs), cmp.Compare(a.ID, b.ID))
	})
	found.Backlog = hasBacklog(seats, slow)
	found.Narrow = narrowSeats(seats, reports)
	found.Spares = rankSpares(reports, slow)
	return found
}

type outcome int

const (
	isWell outcome = iota
	needsWitness
	isSlow
)

// judgeSeat returns the first signal by which a working seat is slow. isWell only means that nothing is
// proven: it is also the outcome when the seat's report is stale, or when the others are starved too.
func judgeSeat(seat Report, reports []Report) (Finding, outcome) {
	others := filter(reports, func(r Report) bool {
		return r.ID != seat.ID && r.isPresent()
	})
	if seat.Age > silentAfter {
		return judgeSilence(seat, others)
	}
	if seat.Age > freshFor {
		return Finding{}, isWell
	}

	peers := filter(others, seat.hasPeer)
	// Starved processes find every call slow, each by another amount.
	if usual, _ := usualPeak(others, CPU); usual >= limits[CPU].behind {
		return Finding{}, isWell
	}
	if seat.Vitals.Newcomer {
		return judgeNewcomer(seat, others)
	}
	result := isWell
	for _, signal := range ownSignals {
		own, limit := seat.Vitals.Delays[signal].LastingMs, limits[signal]
		usual, known := usualPeak(peers, signal)
		if seat.hasExcuse(signal) {
			continue
		}
		// Where there are peers, CPU has the stalls in it. And peers that are behind themselves are no measure.
		if known && (signal == Stalls || limit.behind > 0 && usual >= limit.behind) {
			continue
		}
		// Without a peer anybody will do, but only for a plain delay that the seat's own work does not explain.
		if !known && limit.alone > 0 && own >= limit.alone && !seat.Vitals.Full {
			usual, known = usualPeak(others, signal)
			if !known {
				result = needsWitness
			}
		}
		if known && own > limit.beside(usual) {
			if !seat.hasKeptWaiting(signal, usual) {
				return Finding{}, isWell // it may be a burst, which makes its calls slow too
			}
			return Finding{ID: seat.ID, Signal: signal, DelayMs: own, PeersMs: usual}, isSlow
		}
	}
	if finding, slow := judgeClients(seat, peers); slow {
		return finding, isSlow
	}
	// So little traffic fills no link, and to leave this broker out may use up the room for one that is sick.
	if seat.Vitals.LoadKB < lightLoadKB {
		return Finding{}, result
	}
	if finding, slow := judgeShrunkLink(seat, others); slow {
		return finding, isSlow
	}
	return Finding{}, result
}

// judgeNewcomer goes by stalls alone. A backlog makes all its work slow, and would do the same to each successor.
func judgeNewcomer(seat Report, others []Report) (Finding, outcome) {
	own := seat.Vitals.Delays[Stalls].LastingMs
	usual, known := usualPeak(others, Stalls)
	switch {
	case seat.hasExcuse(Stalls):
	case own < sickStallsMs && (seat.Vitals.Limited || seat.Vitals.Full): // its own work makes timers that late
	case !known && own >= limits[Stalls].alone:
		return Finding{}, needsWitness
	case known && own > limits[Stalls].beside(usual) && seat.hasKeptWaiting(Stalls, usual):
		return Finding{ID: seat.ID, Signal: Stalls, DelayMs: own, PeersMs: usual}, isSlow
	}
	return Finding{}, isWell
}

// judgeShrunkLink finds a seat whose link still carries its producers' events, but not its consumers' too.
// They fall behind, while the queue that they keep on the link adds too little to an upload to convict it alone.
func judgeShrunkLink(seat Report, others []Report) (_ Finding, slow bool) {
	own := seat.Vitals
	if own.HinderedMs == 0 || own.Delays[Lag].LastingMs <= limits[Lag].floor {
		return Finding{}, false
	}
	// Its record rules out its own load, so any seat will do to rule out the store.
	var bounds []int
	for _, other := range others {
		if v := other.Vitals; v.UsualUploadMs > 0 && !v.Newcomer {
			// A peak far above the median may be a store that is turning slow for all, and may rise further.
			peak := v.Delays[Upload].PeakMs
			bounds = append(bounds, max(peak+(peak-v.UsualUploadMs)/3, worseThanEver.beside(v.UsualUploadMs)))
		}
	}
	if len(bounds) == 0 {
		return Finding{}, false
	}
	usual, _ := usualPeak(others, Upload)
	return Finding{ID: seat.ID, Signal: Upload, DelayMs: own.HinderedMs, PeersMs: usual}, own.HinderedMs > lowerThird(bounds)
}

// hasExcuse reports whether a short wait for CPU says nothing of a seat. With little traffic, one burst of its own work
// sets it apart from its idle peers, and no queue builds up behind it.
func (r Report) hasExcuse(signal Signal) bool {
	return slices.Contains(waitSignals, signal) && r.Vitals.LoadKB < lightLoadKB && r.Vitals.Delays[signal].LastingMs < sickStallsMs
}

// hasKeptWaiting reports whether a seat's requests have for seconds met a delay that is too much beside its peers' usual one.
func (r Report) hasKeptWaiting(signal Signal, usual int) bool {
	// Other signals are the times of requests themselves.
	waited, byTimers := r.Vitals.WaitsMs[signal]
	excused := r.Vitals.LoadKB < lightLoadKB && waited < leastSickStallsMs // as in hasExcuse
	return !byTimers || waited > limits[signal].beside(usual) && !excused
}

// isPresent reports whether a broker's delays show how things are now, for one that is well.
func (r Report) isPresent() bool {
	return r.Age <= freshFor && !r.Avoided && (r.Vitals.Working || r.Vitals.Witness)
}

// judgeWayToStore finds a seat whose every upload is slow while its peers' mostly are not, unless it is starved or full.
func judgeWayToStore(seat Report, seats []Report) (_ Finding, sick bool) {
	own := seat.Vitals
	// Uploads that hang may be what an outage has left.
	hanging := own.Delays[Upload].LastingMs >= int(longestCall.Milliseconds())
	if own.QuickestUploadMs <= sickLimit.floor || !seat.isPresent() || hanging || own.Full || own.Newcomer || own.Delays[CPU].PeakMs >= limits[CPU].behind {
		return Finding{}, false
	}
	var usuals []int
	for _, peer := range seats {
		if peer.ID != seat.ID && peer.isPresent() && seat.hasPeer(peer) && peer.Vitals.UsualUploadMs > 0 {
			usuals = append(usuals, peer.Vitals.UsualUploadMs)
		}
	}
	if len(usuals) == 0 {
		return Finding{}, false
	}
	usual := lowerThird(usuals)
	return Finding{ID: seat.ID, Signal: Upload, DelayMs: own.QuickestUploadMs, PeersMs: usual}, own.QuickestUploadMs > sickLimit.beside(usual)
}

// judgeLongStalls finds a seat that is stopped for much of the time while its peers run. A seat's own work does not stop it.
func judgeLongStalls(seat Report, seats []Report) (_ Finding, sick bool) {
	own := seat.Vitals.Delays[Stalls].LastingMs
	excused := seat.hasExcuse(Stalls) || seat.Vitals.Limited && own < sickStallsMs
	if own < leastSickStallsMs || excused || !seat.isPresent() || seat.Vitals.Full {
		return Finding{}, false
	}
	usual, known := usualPeak(filter(seats, func(r Report) bool { return r.ID != seat.ID && r.isPresent() }), Stalls)
	sick = known && own > limits[Stalls].beside(usual) && usual < sickStallsMs/2 && seat.hasKeptWaiting(Stalls, usual)
	return Finding{ID: seat.ID, Signal: Stalls, DelayMs: own, PeersMs: usual}, sick
}

// hasPeer reports whether another broker has enough work for r to be compared with it.
func (r Report) hasPeer(other Report) bool {
	// A newcomer's peak may be a single lucky call.
	if !other.Seat || !other.Vitals.Working || other.Vitals.Newcomer {
		return false
	}
	share := peerShare
	if r.Vitals.Full {
		share = fullPeerShare
	}
	light := r.Vitals.LoadKB < lightLoadKB
	return light || float64(other.Vitals.LoadKB) >= share*float64(r.Vitals.LoadKB)
}

// judgeSilence blames a seat for its missing reports, if the catalog has been taking those of other seats.
// A witness may have missed an outage, so a lone seat is left to its lease.
func judgeSilence(seat Report, others []Report) (Finding, outcome) {
	// A judge that was paused hears of the others first, perhaps.
	settled := filter(others, func(r Report) bool { return r.Vitals.Working && r.Age >= settledAfter })
	if usual, known := usualPeak(settled, Catalog); !known || usual >= troubledCatalogMs {
		return Finding{}, isWell
	}
	return Finding{ID: seat.ID, Signal: Silent, DelayMs: int(seat.Age.Milliseconds()), PeersMs: int(reportEvery.Milliseconds())}, isSlow
}

// judgeClients compares a seat with others host by host, so that a distant client makes nobody look bad.
// It is slow if it is so for most hosts.
func judgeClients(seat Report, peers []Report) (_ Finding, slow bool) {
	var against []Finding
	compared := 0
	for _, host := range slices.Sorted(maps.Keys(seat.Vitals.Clients)) {
		var peaks []int
		for _, peer := range peers {
			if delay, known := peer.Vitals.Clients[host]; known {
				peaks = append(peaks, delay.PeakMs)
			}
		}
		if len(peaks) == 0 {
			continue
		}
		compared++
		own, usual := seat.Vitals.Clients[host].LastingMs, lowerThird(peaks)
		if own > limits[Clients].beside(usual) {
			against = append(against, Finding{ID: seat.ID, Signal: Clients, DelayMs: own, PeersMs: usual})
		}
	}
	if 2*len(against) <= compared {
		return Finding{}, false
	}
	return against[0], true
}

// judgeLinks finds who is at fault for slow round trips between seats and their sequencer, where
// neither end is slow by itself. It is the sequencer if all its mates agree, and otherwise those who complain.
// A single mate is one word against another, and convicts nobody.
func judgeLinks(seats []Report, slow map[int32]Finding) (found []Finding) {
	// A round trip includes the stalls of both its ends.
	unfit := map[int32]bool{}
	for _, r := range seats {
		_, isSlow := slow[r.ID]
		unfit[r.ID] = isSlow || r.Age > freshFor || r.Vitals.Newcomer || r.Vitals.Delays[Stalls].PeakMs > limits[Stalls].floor
	}
	observers := filter(seats, func(r Report) bool {
		_, measured := r.Vitals.Delays[Network]
		return measured && r.ID != r.Sequencer && !unfit[r.ID] && !unfit[r.Sequencer]
	})
	mates := map[int32]int{}
	complaints := map[int32][]Finding{}
	for _, r := range observers {
		mates[r.Sequencer]++
		others := filter(observers, func(other Report) bool { return other.ID != r.ID })
		own := r.Vitals.Delays[Network].LastingMs
		if usual, known := usualPeak(others, Network); known && own > limits[Network].beside(usual) {
			complaints[r.Sequencer] = append(complaints[r.Sequencer], Finding{ID: r.ID, Signal: Network, DelayMs: own, PeersMs: usual})
		}
	}
	for sequencer, made := range complaints {
		unanimous := len(made) == mates[sequencer]
		switch {
		case unanimous && len(made) > 1:
			made[0].ID = sequencer
			found = append(found, made[0])
		case !unanimous && !anyMateMayFollow(observers, sequencer, made):
			found = append(found, made...)
		}
	}
	return found
}

// anyMateMayFollow reports whether a mate that has not complained has had slow round trips too, and may be about to.
func anyMateMayFollow(observers []Report, sequencer int32, complaints []Finding) bool {
	return slices.ContainsFunc(observers, func(r Report) bool {
		complained := slices.ContainsFunc(complaints, func(f Finding) bool { return f.ID == r.ID })
		return r.Sequencer == sequencer && !complained && r.Vitals.Delays[Network].PeakMs > limits[Network].floor
	})
}

// hasBacklog reports whether over two thirds of the working seats are behind. One sick zone is no backlog.
func hasBacklog(seats []Report, slow map[int32]Finding) bool {
	behind := 0
	for _, seat := range seats {
		// A slow sequencer holds its whole cell back, and to move it is the cure.
		_, sequencerIsSlow := slow[seat.Sequencer]
		heldBack := seat.Vitals.Limited && !sequencerIsSlow
		if heldBack || seat.isDelayed() || seat.Age > silentAfter {
			behind++
		}
	}
	// If every seat is slow, a witness has shown that the cluster is not.
	return 3*behind > 2*len(seats) && len(slow) < len(seats)
}

// isDelayed reports whether one of a broker's own delays is enough to give it a backlog.
func (r Report) isDelayed() bool {
	return slices.ContainsFunc(ownSignals, func(signal Signal) bool {
		return limits[signal].behind > 0 && r.Vitals.Delays[signal].PeakMs >= limits[signal].behind
	})
}

// narrowSeats returns Findings.Narrow.
func narrowSeats(seats, reports []Report) (narrow []int32) {
	keepingUp := filter(reports, func(r Report) bool {
		return r.isPresent() && !r.Vitals.Limited && !r.isDelayed()
	})
	usual, known := usualPeak(keepingUp, Upload)
	for _, seat := range seats {
		if known && seat.Vitals.Delays[Upload].LastingMs > limits[Upload].beside(usual) {
			narrow = append(narrow, seat.ID)
		}
	}
	return narrow
}

// usualPeak returns what a seat's lasting delay is compared with: not the highest of some
// brokers' peaks in a signal, but their lowerThird. It is known if any of them has measured it.
func usualPeak(reports []Report, signal Signal) (ms int, known bool) {
	var peaks []int
	for _, r := range reports {
		if delay, measured := r.Vitals.Delays[signal]; measured {
			peaks = append(peaks, delay.PeakMs)
		}
	}
	if len(peaks) == 0 {
		return 0, false
	}
	return lowerThird(peaks), true
}

// lowerThird returns the value that a third do not exceed. The median will not do, since several can be slow at once.
func lowerThird(values []int) int {
	slices.Sort(values)
	return values[len(values)/3]
}

func filter(reports []Report, keep func(Report) bool) (kept []Report) {
	for _, r := range reports {
		if keep(r) {
			kept = append(kept, r)
		}
	}
	return kept
}
