package sequence

// How a broker stops being a band's sequencer.

import (
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

const (
	// handoverAfter is how long routing must have hinted at another broker, since brokers learn of it at different times.
	handoverAfter = time.Second
	// minTenure keeps a band from being handed on while routing flaps, or brokers take it in turns.
	minTenure = 2 * maxTruce
	// maxHandoverWait bounds the wait for open claims. Their writers offer them again.
	maxHandoverWait = 400 * time.Millisecond
)

// endTenure forgets all that the tenure had, if there is one, and sends its writers to a broker.
func (b *band) endTenure(to, replace int32) {
	t := b.tenure
	if t == nil {
		return
	}
	b.tenure = nil
	t.release()
	for _, m := range t.members {
		m.session.reply(&Redirect{Band: b.id, To: to, Replace: replace})
	}
	b.s.tenures.Add(-1)
}

// startOver is the one remedy for whatever makes a tenure's memory unreliable. Its writers join again.
func (t *tenure) startOver() { t.b.endTenure(t.s.cfg.Broker, Nobody) }

// yield ends a tenure that has found another's entry in its way. That may be unreadable, and nil.
func (t *tenure) yield(found *lane.BandEntry) {
	t.s.metrics.conflicts.Inc()
	winner := holderAfter(found)
	if winner == Nobody || winner == t.s.cfg.Broker {
		t.startOver()
		return
	}
	t.b.takeover.callTruce()
	t.b.endTenure(winner, Nobody)
}

// A handover gives a band to the broker that routing hints at. The sequencer stops claiming, commits
// what is open, and sends the writers on. It is never the other broker that begins, so there is no fight.
type handover struct {
	hintedSince time.Time // zero while routing hints at this broker
	resigning   time.Time // since when no claim has been issued
}

func (t *tenure) considerHandover() {
	self, hinted := t.s.cfg.Broker, t.b.hinted()
	// A slow broker's grudge against the hinted one is probably its own fault. It keeps a band only for a truce.
	evicted := t.s.cfg.LeftOut != nil && t.s.cfg.LeftOut() && time.Since(t.began) >= maxTruce
	leaving := evicted || t.s.draining.Load()
	if hinted == self || t.b.takeover.keepsFrom(hinted) && !evicted || t.stalls(hinted) && !leaving {
		t.handover = handover{}
		return
	}
	if t.hintedSince.IsZero() {
		t.hintedSince = time.Now()
	}
	tooSoon := time.Since(t.hintedSince) < handoverAfter || time.Since(t.began) < minTenure
	// A slow catalog ends brokers' leases, so the hints keep changing. A tenure needs one call
	// for a commit, and its successor would need several in a row before its first.
	if (tooSoon || t.staysToTidy() || t.s.committer.isStrained()) && !leaving {
		return
	}
	if t.resigning.IsZero() {
		t.resigning = time.Now()
	}
	if len(t.open) == 0 || time.Since(t.resigning) >= maxHandoverWait {
		t.s.metrics.handovers.Inc()
		t.b.endTenure(hinted, self)
	}
}
