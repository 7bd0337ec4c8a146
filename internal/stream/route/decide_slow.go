package route

// Taking a seat from a slow broker. It moves because it is slow, never because another is better, and nothing moves back.

import (
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/vitals"
)

const (
	// A cell earns one swap in each swapPeriod, and saves up to cellSwaps. With none saved,
	// a second machine that turns slow would keep its seat for most of that time.
	swapPeriod = 30 * time.Second
	cellSwaps  = 3
	// The cluster may swap one seat in seatsPerSwap in that time, or cellSwaps if that is more.
	seatsPerSwap = 4
	// At most one broker in brokersPerSlow is left out, or one of two.
	brokersPerSlow = 3

	// A slow broker is left out for shortestOut, and four times as long at each further strike, up to
	// longestOut. An idle broker shows little of what made it slow, so only another seat can test it.
	shortestOut, longestOut = 15 * time.Second, 30 * time.Minute
	mostStrikes             = 5
	// strikeMemory is how long its strikes are remembered.
	strikeMemory = time.Hour
)

// swapSlow leaves out the slow seats' brokers, worst first, as far as the budgets allow. Spares take their seats.
//
// While seats catch up, after a backlog or a change of zones, any of them may look slow. Then
// only a sick one is swapped, whose delay no backlog explains, and at most one in each swapPeriod.
func (d *draft) swapSlow(o observation) (moves []string) {
	found := slices.Concat(o.findings.Slow, o.findings.Sick)
	behind := d.Backlog.lasts() || d.awaitsZonesClients(o.now)
	if behind {
		// Outages that keep coming are one long backlog, and must not keep a sick seat for ever.
		found = o.findings.Sick[:min(1, len(o.findings.Sick))]
	}
	if len(found) == 0 || behind && d.swappedWithin(swapPeriod, o.now) {
		return nil
	}
	seated := d.seated()
	clusterSwaps := max(cellSwaps, len(seated)/seatsPerSwap)
	paid := map[int]bool{} // the slow seats of one cell move together, as one swap
	for _, finding := range found {
		// A broker may be both slow and sick. It has no seat when it comes up the second time.
		i, has := seated[finding.ID]
		if !has || d.countLeftOut(o) >= mostSlow(len(o.reports)) {
			continue
		}
		at, _ := slices.BinarySearchFunc(d.brokers, finding.ID, compareID)
		slow := d.brokers[at]
		// spend changes nothing by itself. The budgets are charged below, once the swap is certain.
		cellBudget, cellMay := d.Cells[i].Swaps.spend(swapPeriod, cellSwaps, o.now)
		clusterBudget, clusterMay := d.Swaps.spend(swapPeriod/time.Duration(clusterSwaps), clusterSwaps, o.now)
		if !(cellMay || paid[i]) || !clusterMay || !d.isBetterWithout(slow, o) {
			continue
		}
		if !paid[i] {
			d.Cells[i].Swaps = cellBudget
			paid[i] = true
		}
		d.Swaps = clusterBudget
		d.rest(i, i+1, o.now) // what its producers have held back is no surge
		d.passSequencing(i, slow, found)
		d.leaveOut(slow, finding, o)
		delete(seated, slow.ID)
		moves = append(moves, moveSwap)
	}
	return moves
}

// emptyBudgetAfterLongBacklog keeps the seats that are last to catch up from all being swapped at once, which would bring it back.
func (d *draft) emptyBudgetAfterLongBacklog(o observation) {
	if o.stored.Backlog.lasts() && !d.Backlog.lasts() && !d.Backlog.Began.within(2*longestCalm, o.now) {
		d.Swaps = budget(momentOf(o.now.Add(swapPeriod)))
	}
}

// swappedWithin reports whether any seat of the cluster has been swapped in the last span.
func (d *draft) swappedWithin(span time.Duration, now time.Time) bool {
	for _, slow := range d.Slow {
		if slow.Since.within(span, now) {
			return true
		}
	}
	return false
}

// countLeftOut counts only the slow brokers that run.
func (d *draft) countLeftOut(o observation) (n int) {
	for _, r := range o.reports {
		if slow, remembered := d.Slow[r.from.ID]; remembered && !slow.Back {
			n++
		}
	}
	return n
}

// isBetterWithout reports whether the lanes of a slow seat have a better place to go.
func (d *draft) isBetterWithout(slow Broker, o observation) bool {
	if len(d.sparesIn(slow.Zone)) > 0 {
		return d.quietSpares(slow.Zone) > 0
	}
	// The zone's other seats would share its lanes, or else its mates take its clients.
	// That is better only if they would not be late themselves.
	w, _ := o.history.lasting(d, firstSamples)
	others, load := len(d.byZone[slow.Zone])-1, w.of(d.everyLane())
	if others == 0 {
		others = len(d.brokers) - 1
		load *= float64(len(d.byZone))
	}
	return others > 0 && load/float64(others) <= surgeAbove*d.seatEvents()
}

// passSequencing has a well mate sequence the cell of a slow sequencer. It is
// the one with the lowest id, to which that may have handed its bands already.
func (d *draft) passSequencing(cell int, slow Broker, found []vitals.Finding) {
	well := slices.DeleteFunc(d.seatsOf(cell), func(b Broker) bool {
		return slices.ContainsFunc(found, func(f vitals.Finding) bool { return f.ID == b.ID })
	})
	if d.Cells[cell].Sequencer == slow.Zone && len(well) > 0 {
		d.Cells[cell].Sequencer = slices.MinFunc(well, func(a, b Broker) int { return compareID(a, b.ID) }).Zone
	}
}

// leaveOut lists a broker as slow, with one more strike, and gives its seat to a spare if its zone has one.
func (d *draft) leaveOut(slow Broker, finding vitals.Finding, o observation) {
	strikes := min(max(d.Slow[slow.ID].Strikes, 0)+1, mostStrikes)
	unsequenced := slices.ContainsFunc(o.reports, func(r receivedReport) bool { return r.from == slow && r.Unsequenced })
	d.Slow[slow.ID] = slowBroker{Finding: finding, Machine: slow.machine(), Since: momentOf(o.now), Strikes: strikes, Unsequenced: unsequenced}
	d.setBrokers(slices.DeleteFunc(slices.Clone(d.brokers), func(b Broker) bool { return b == slow }))
	d.fillSeats()
}

// takeBack makes spares again of the brokers that have been left out for long enough, and have shown that they are well.
func (d *draft) takeBack(o observation) {
	for id, slow := range d.Slow {
		// Each further strike makes it four times as long.
		out := min(shortestOut<<(2*(min(max(slow.Strikes, 1), mostStrikes)-1)), longestOut)
		// The judge counts every broker without a seat as a spare, also one that is left out for
		// being slow. So one that is absent here has stopped, is drained, or has a seat again.
		at := slices.IndexFunc(o.findings.Spares, func(s vitals.Spare) bool { return s.ID == id })
		switch absent := at < 0; {
		case (slow.Back || absent) && !slow.Since.within(strikeMemory, o.now):
			delete(d.Slow, id)
		case !slow.Since.within(out, o.now) && !absent && !o.findings.Spares[at].Noisy:
			slow.Back = true
			d.Slow[id] = slow
		}
	}
}
