package sequence

// Entries are committed in order, so a claim that its writer does not store holds up all behind it.
// The sequencer then cuts: an opener takes that claim's position, and the offers behind it are claimed again.

import (
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// cutMemory is how long each cut for slowness lengthens a band's timeouts.
const cutMemory = 5 * time.Second

// needsWriter reports whether e cannot be committed until its writer has done more.
func (e *openEntry) needsWriter() bool {
	return e.offer != nil && e.encoded == nil && (!e.offer.report.Stored || e.isOutdated())
}

// isOutdated reports whether e's writer has withdrawn a batch since it was made.
func (e *openEntry) isOutdated() bool {
	return e.offer != nil && e.encoded == nil && e.hasWithdrawn()
}

// hasWithdrawn is isOutdated for a claim that may be sealed.
func (e *openEntry) hasWithdrawn() bool { return len(e.offer.report.Withdrawn) > e.withdrawn }

func (e *openEntry) isCarried() bool { return e.offer.report.Carries == e.claim.Term }

func (t *tenure) cutIfHeldUp() {
	for i, e := range t.open {
		switch {
		case !e.needsWriter():
			continue
		case e.offer.member == nil:
			// Its writer has left or given up, so nobody is going to complete this claim.
			t.cut(i, reasonAbandoned)
		case e.isOutdated():
			// The claim gives offsets to a batch that may no longer be written, and a claim is never changed.
			t.cut(i, reasonWithdrawn)
		case t.holdsUpOthers(i):
			e.offer.member.record.causedCut()
			t.slowCuts = append(t.slowCuts, time.Now())
			t.cut(i, reasonSlowWriter)
		default:
			continue
		}
		return
	}
}

// holdsUpOthers reports whether another writer has timed out behind an open entry.
func (t *tenure) holdsUpOthers(i int) bool {
	if time.Since(t.open[i].made) < minTimeout || time.Now().Before(t.graceUntil) {
		return false
	}
	// If one writer after another is slow, the cause is not theirs, and cuts would only add to it.
	t.slowCuts = slices.DeleteFunc(t.slowCuts, func(at time.Time) bool { return time.Since(at) > cutMemory })
	factor := 1 + len(t.slowCuts)
	for _, behind := range t.open[i+1:] {
		o := behind.offer
		if o == nil {
			// An earlier cut waits here, and with it everybody who is to be claimed again.
			return slices.ContainsFunc(t.members, func(m *member) bool {
				return m != t.open[i].offer.member && len(m.waiting) > 0 && m.waiting[0].hasTimedOut(behind.made, factor)
			})
		}
		if o.member != nil && o.member != t.open[i].offer.member && o.hasTimedOut(behind.made, factor) {
			return true
		}
	}
	return false
}

// hasTimedOut reports whether o is stored, and has waited for long since then and since another moment.
func (o *offer) hasTimedOut(since time.Time, factor int) bool {
	if o.stored.IsZero() {
		return false
	}
	// Its own upload is the first sign of a store that has just become slow for all.
	timeout := o.member.record.bounded(time.Duration(factor) * max(o.member.record.timeout(), o.stored.Sub(o.arrived)))
	return min(time.Since(o.stored), time.Since(since)) >= timeout
}

// wouldHoldUpOthers reports whether an upload took so long that it would have caused a cut.
func (t *tenure) wouldHoldUpOthers(uploader *member, took time.Duration) bool {
	return took > minTimeout && slices.ContainsFunc(t.members, func(m *member) bool {
		return m != uploader && took > m.record.timeout()*(timeoutUploads+1)/timeoutUploads
	})
}

// noteOwnStall gives the writers' messages time to arrive, after this broker has stood still.
func (t *tenure) noteOwnStall(length time.Duration) {
	t.graceUntil = time.Now().Add(min(length, minTimeout))
	t.lastProgress = time.Now()
}

// cut drops the open entries from the i-th on, none of which has been sent, and opens a term in their place.
func (t *tenure) cut(i int, reason string) {
	// Each claim was sequenced on top of those before it, so they are undone newest
	// first. That also returns each writer's offers to their order.
	for _, e := range slices.Backward(t.open[i:]) {
		e.tentative.Undo()
		if e.offer != nil {
			t.requeue(e.offer)
		}
	}
	t.open = slices.Delete(t.open, i, len(t.open))

	// The dropped claims may be in the bucket already. If their positions were claimed again in the
	// same term, a restore could not tell which claim was committed. A new term tells it.
	opener := t.b.id.Opener(t.tip(), t.s.cfg.Broker, t.tip().TimeMs)
	t.voidImagesFrom(opener.Position)
	err := t.extend(&openEntry{entry: opener, tentative: lane.NewTentative(), encoded: opener.Encode(), oldest: cluster.NoObjects})
	if err != nil {
		t.s.warn("cannot open a term; loading the band again", "band", t.b.id, "error", err)
		t.startOver()
		return
	}
	t.s.metrics.terms.WithLabelValues(reason).Inc()
}

// requeue has an offer that has lost its claim wait for another, ahead of its writer's later ones.
func (t *tenure) requeue(o *offer) {
	o.open = nil
	if o.member == nil {
		delete(t.offers, o.Segment)
		return
	}
	o.late = true
	o.member.waiting = slices.Insert(o.member.waiting, 0, o)
}

// reportStalls tells the writers who have done their part, and see nothing come of it.
func (t *tenure) reportStalls() {
	if !t.isBusy() || time.Since(t.lastProgress) < 2*minTimeout {
		return
	}
	// Another sequencer would have to wait for a slow writer, or to load, just as well.
	hindered := len(t.open) == 0 || t.open[0].needsWriter()
	for _, o := range t.offers {
		if o.member == nil || o.stored.IsZero() {
			continue
		}
		timeout := 2*o.member.record.timeout() + timeoutUploads*t.s.committer.usual()
		waited := min(time.Since(o.stored), time.Since(t.lastProgress), time.Since(o.member.lastStalled))
		if hindered {
			timeout += o.member.record.bounded(maxTimeout)
		} else {
			waited = min(waited, time.Since(t.open[0].made))
		}
		if !hindered && t.open[0].late.storing {
			// A writer whose own PUT was as slow would store the claim no sooner, and would have to begin again.
			timeout = max(timeout, 2*o.stored.Sub(o.arrived))
		}
		if waited >= timeout {
			o.member.lastStalled = time.Now()
			o.member.session.reply(&Stalled{Band: t.b.id})
			t.s.metrics.stalls.Inc()
		}
	}
}
