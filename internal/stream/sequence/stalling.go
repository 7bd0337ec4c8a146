package sequence

// A broker that loses much of its time, to stalls or to neighbours on its machine, must delay only its own
// producers until routing has replaced it. Each offer says how much its broker has lately lost. Beside a
// broker that is well, one that stalls is claimed only once it has stored, and gives up the bands that it sequences.
// When all stall alike nothing changes, since either remedy would only add work. See journal/slow-seats.md.

import "time"

const (
	// stallingLoss is where a writer's stalls begin to cost its mates more than a second PUT costs its own producers.
	stallingLoss = 20
	// wellRatio is how many times less a broker must lose to count as well beside another.
	wellRatio = 3
	// lossLife is how long a Loss says anything about its broker.
	lossLife = 2 * time.Second
	// lastingStalls is longer than one hiccup shows in a Loss. A handover costs more than that did.
	lastingStalls = 600 * time.Millisecond
)

// A Loss is the percentage of the last second in which a broker could not run.
type Loss uint8

// LossOf takes a share, from 0 to 1.
func LossOf(share float64) Loss { return Loss(100 * min(max(share, 0), 1)) }

func (l Loss) stallsBeside(other Loss) bool { return l >= stallingLoss && other <= l/wellRatio }

func (m *member) isWriting() bool { return time.Since(m.lastOffer) < lossLife }

// wellBeside returns the writer with the lowest id that is well beside a loss, or Nobody.
// All of a cell's bands then choose the same, and so keep sharing their transactions.
func (t *tenure) wellBeside(loss Loss) int32 {
	well := Nobody
	for _, m := range t.members {
		if m.isWriting() && loss.stallsBeside(m.loss) && (well == Nobody || m.broker < well) {
			well = m.broker
		}
	}
	return well
}

// isInDoubt reports whether a claim that m had before its PUT would probably hold up others.
func (t *tenure) isInDoubt(m *member) bool {
	return m.record.isOnProbation() || Trial("late") && t.wellBeside(m.loss) != Nobody
}

// stalls reports whether a broker writes this band, and stalls beside this one.
func (t *tenure) stalls(broker int32) bool {
	for _, m := range t.members {
		if m.isWriting() && m.broker == broker {
			return m.loss.stallsBeside(LossOf(t.s.cfg.Lost()))
		}
	}
	return false
}

// handOverIfStalling does not wait for the open claims, since it would take long over them. Their writers offer them again.
func (t *tenure) handOverIfStalling() {
	self, well := t.s.cfg.Broker, t.wellBeside(LossOf(t.s.cfg.Lost()))
	if well == Nobody || well == self || !Trial("hand") {
		t.stallingSince = time.Time{}
		return
	}
	if t.stallingSince.IsZero() {
		t.stallingSince = time.Now()
	}
	if time.Since(t.stallingSince) >= lastingStalls && time.Since(t.began) >= maxTruce {
		t.s.metrics.handovers.Inc()
		t.b.endTenure(well, self)
	}
}
