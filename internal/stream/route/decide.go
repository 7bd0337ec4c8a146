package route

// All that is ever decided about cells, as one pure function. See journal/cells.md.
//
// A move costs its events in flight a second acknowledgement, and gives work to a broker with no
// connections or caches. In a cluster that is late already, that work keeps it late. So every
// move has a cause in the cell that it changes, and a bound, and a backlog of all causes none.

import (
	"math"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/vitals"
)

const (
	// When many seats are away at once, a zone or the whole cluster is probably restarting, and the first
	// brokers to be back would keep all seats. So the spares that stand in for them are stored only
	// once no broker has come or gone for settleTime, or after longestUnsettled.
	manyAbsent       = 0.1
	settleTime       = 10 * time.Second
	longestUnsettled = time.Minute

	// A backlog is over after a calm as long as itself, within these bounds. So a hiccup holds up no swap for long.
	shortestCalm, longestCalm = 3 * time.Second, 15 * time.Second
	// returnTime is how long after an outage a backlog is assumed. By then the seats' reports show it.
	returnTime = 6 * time.Second
	// relapseTime is how soon after its end a backlog must return to count as the same.
	relapseTime = 30 * time.Second

	// rankRest is the least time between two changes of the spares' stored order.
	rankRest = 10 * time.Second
)

// The kinds of move, as the log and the metrics name them.
const (
	moveReplace = "replace" // a spare took the seat of a broker that has gone, or one on a crowded machine
	moveSwap    = "swap"    // a slow broker lost its seat
	moveSplit   = "split"
	moveEven    = "even"  // all cut points moved at once
	moveShift   = "shift" // one cut point or sequencer moved, or a lost zone's seats were given up
	moveMerge   = "merge"
)

// An observation is all that a decision is made from.
type observation struct {
	now    time.Time
	stored seating
	fitted *draft // stored, fitted to the brokers and topics
	// reports has one for each broker, with those that are left out, and unchanged says for how long none has come or gone.
	reports   []receivedReport
	unchanged time.Duration
	findings  vitals.Findings
	history   *history
}

// decide returns the seating that should be stored, which is usually the one that is, and its moves.
func decide(o observation) (_ seating, moves []string) {
	// Spares already stand in for the absent seats, since every broker fits the cells by itself. While
	// that is not stored, a broker that returns has its seat again. So until things settle, no move is stored.
	if o.fitted.replaced > 0 && !o.settled() {
		next := o.stored.clone()
		next.Backlog = o.backlog()
		next.LostZones = o.fitted.lostZones(o.now)
		return next, nil
	}
	d := o.fitted.clone()
	d.Backlog = o.backlog()
	d.LostZones = d.lostZones(o.now)
	d.emptyBudgetAfterLongBacklog(o)
	moves = slices.Repeat([]string{moveReplace}, d.replaced)
	d.takeBack(o)

	// Seats are given by the latest ranking, which is otherwise stored only now and then.
	moved := d.clone()
	moved.rank(o)
	// The most urgent rule comes first, and the first that makes a move ends the decision.
	rules := []func(observation) []string{
		moved.swapSlow, moved.evenOutFirst, moved.relieve, moved.sizeByLoad, moved.mergeSurplus, moved.reshapeIdle, moved.adjust,
	}
	for _, rule := range rules {
		if made := rule(o); len(made) > 0 {
			return moved.seating, append(moves, made...)
		}
	}
	// No rule has made a move. What they have found out about the load is kept all the same.
	d.Measured = moved.Measured
	d.Sized = moved.Sized
	d.Surplus = moved.Surplus
	// On one machine the order tells nothing.
	if !d.Ranked.within(rankRest, o.now) && !d.Backlog.lasts() && (onSeveralMachines(d.brokers) || len(d.Noisy) > 0) {
		d.rank(o)
	}
	return d.seating, moves
}

// backlog returns what should be stored of it. Only present evidence begins one, and only a
// calm since its stored beginning ends it. So two deciders that differ do not take turns.
func (o observation) backlog() backlog {
	b, seen := o.stored.Backlog, o.history.backlogSeen
	switch {
	case b.lasts():
		calm := min(max(seen.Sub(time.UnixMilli(int64(b.Began))), shortestCalm), longestCalm)
		if o.now.Sub(seen) >= calm && !b.Began.within(calm, o.now) {
			b.Ended = momentOf(o.now)
		}
	case !o.findings.Backlog: // there is none, and none begins
	case b.Ended.within(relapseTime, o.now): // the last one goes on
		b.Ended = 0
	default:
		b = backlog{Began: momentOf(o.now)}
	}
	return b
}

// settled reports whether the spares that stand in for absent seats should keep them.
func (o observation) settled() bool {
	seats, _ := o.fitted.countSeats()
	// In a backlog a broker has probably just missed a renewal, and will be back before its clients have left.
	if float64(o.fitted.absent) <= math.Max(1, manyAbsent*float64(seats)) && !o.stored.Backlog.lasts() {
		return o.unchanged > exodusGap // or all leases may be about to end
	}
	return o.unchanged >= settleTime || o.now.Sub(o.history.replacing) >= longestUnsettled
}

// rank takes in how quiet the spares are.
func (d *draft) rank(o observation) {
	var quiet, noisy []int32
	for _, spare := range o.findings.Spares {
		if spare.Noisy {
			noisy = append(noisy, spare.ID)
		} else {
			quiet = append(quiet, spare.ID)
		}
	}
	slices.Sort(noisy)
	if !slices.Equal(quiet, d.Quiet) || !slices.Equal(noisy, d.Noisy) {
		d.Quiet = quiet
		d.Noisy = noisy
		d.Ranked = momentOf(o.now)
	}
}
