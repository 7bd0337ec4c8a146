package sequence

// A broker that loses much of its time, to stalls or to neighbours on its machine, should delay only its own
// producers until routing has replaced it. Each offer says how much its broker has lately lost. Beside a
// broker that is well, one that stalls gives up the bands that it sequences. If its uploads are long too, it is
// claimed only once it has stored. When all stall alike nothing changes, since either remedy would only add work.
// See journal/slow-seats.md.

import "time"

const (
	// stallingLoss is well above what a busy machine with ordinary neighbours loses.
	stallingLoss = 20
	// longUploads is how many of a mate's uploads a writer's must take to be claimed late. That adds a PUT to its
	// producers' wait, and twice as much once their requests in flight are used up. A shorter hold-up costs less.
	longUploads = 2.5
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

// wellBeside returns the writer with the lowest id that is well beside a loss, or nil.
// All of a cell's bands then choose the same, and so keep sharing their transactions.
func (t *tenure) wellBeside(loss Loss) (well *member) {
	for _, m := range t.members {
		if m.isWriting() && loss.stallsBeside(m.loss) && (well == nil || m.broker < well.broker) {
			well = m
		}
	}
	return well
}

// isLikelyToStall reports whether a claim that m had before its PUT would probably hold up others.
func (t *tenure) isLikelyToStall(m *member) bool {
	if m.record.isOnProbation() {
		return true
	}
	well := t.wellBeside(m.loss)
	return well != nil && float64(m.record.usualUpload()) >= longUploads*float64(well.record.usualUpload())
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
	if well == nil || well.broker == self {
		t.stallingSince = time.Time{}
		return
	}
	if t.stallingSince.IsZero() {
		t.stallingSince = time.Now()
	}
	if time.Since(t.stallingSince) >= lastingStalls && time.Since(t.began) >= maxTruce {
		t.s.metrics.handovers.Inc()
		t.b.endTenure(well.broker, self)
	}
}
