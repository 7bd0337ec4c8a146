package ingest

// An offer's way from its flush to its result. sequence/protocol.go has the rules.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

var (
	errNoResult = errors.New("the catalog or the band's sequencer did not answer in time")
	errNoClaim  = fmt.Errorf("%w: it is committed, but its offsets were lost on the way", ErrUnknown)
)

// An offer is one band's blocks in one segment.
type offer struct {
	band           lane.Band
	upload         *upload
	blocks         []*block
	batches, bytes int

	// The rest is guarded by sequencers.mu, and does not change once done is closed.
	done chan struct{}

	encoded bool
	request *sequence.Offer // as it was first sent, or nil
	resent  bool
	claims  []*sequence.Claim // one for each term, by term
	report  sequence.Report
	// deferred says that the PUT should not wait for a claim.
	deferred bool
	revoked  map[*Batch]bool

	// Either err is set, or the claim that the catalog holds, and the result that says so.
	err       error
	committed *sequence.Claim
	result    *sequence.Result
	// timedOut says that err is only for want of time. That does not wrap its cause, which producers must not go by.
	timedOut bool
}

func (o *offer) settled() bool { return o.err != nil || o.committed != nil }

func (o *offer) claimOf(term lane.Position) *sequence.Claim {
	for _, c := range o.claims {
		if c.Term == term {
			return c
		}
	}
	return nil
}

// storable returns the newest claim, unless it may not go into a segment.
func (o *offer) storable() *sequence.Claim {
	if len(o.claims) == 0 || o.settled() {
		return nil
	}
	c := o.claims[len(o.claims)-1]
	if !o.hasWithdrawals(c) {
		return nil
	}
	return c
}

// withdraw keeps the indexes sorted.
func (o *offer) withdraw(index int32) {
	if at, found := slices.BinarySearch(o.report.Withdrawn, index); !found {
		o.report.Withdrawn = slices.Insert(o.report.Withdrawn, at, index)
	}
}

// hasWithdrawals reports whether c writes no batch that has been withdrawn. A retry is not refused, but writes nothing.
func (o *offer) hasWithdrawals(c *sequence.Claim) bool {
	return !slices.ContainsFunc(o.report.Withdrawn, func(index int32) bool {
		return c.Outcomes[index].Err == nil && !c.Outcomes[index].Repeats
	})
}

// enqueue gives the offers of a flush their places in their bands' orders.
func (s *sequencers) enqueue(uploads []*upload) {
	s.mu.Lock()
	defer s.unlock()
	for _, u := range uploads {
		for _, o := range u.offers {
			b := s.band(o.band)
			if len(b.offers) == 0 && time.Since(b.heard) > welcomeLife {
				// An offer says how far its band was committed, and a sequencer searches from there if it is sent again.
				// What a quiet writer knows of that may have been trimmed, so it asks for a fresh Welcome first.
				b.link = nil
			}
			b.offers = append(b.offers, o)
			b.offered = time.Now()
			s.seek(b)
		}
	}
	nudge(s.busy)
}

// offer asks for the claims of a segment that has been encoded.
func (s *sequencers) offer(u *upload) {
	s.mu.Lock()
	defer s.unlock()
	for _, o := range u.offers {
		o.encoded = true
		s.sendNew(s.bands[o.band])
	}
}

// sendNew sends the offers that have never been sent. Segments are encoded side by
// side, so one may have to wait for an earlier one.
func (s *sequencers) sendNew(b *band) {
	if b.link == nil {
		return
	}
	for _, o := range b.offers {
		if !o.encoded {
			return
		}
		if o.request != nil {
			continue
		}
		o.request = &sequence.Offer{
			Band: o.band, Segment: o.upload.name, Broker: s.cfg.Broker, Era: o.upload.era, Blocks: o.offeredBlocks(), Term: b.term, After: b.head,
			Loss: sequence.LossOf(s.cfg.Lost()),
		}
		s.post(b.link, o.request)
		if o.report.Sealed {
			s.sendReport(o)
		}
	}
}

// sendAll is for a band that has a new sequencer.
func (s *sequencers) sendAll(b *band) {
	for _, o := range b.offers {
		if o.request == nil {
			break
		}
		// A copy, since the sequencer may share the first. It keeps the first sending's
		// After: the offer may have been committed anywhere since then.
		again := *o.request
		again.Term = b.term
		again.Resent = true
		again.Loss = sequence.LossOf(s.cfg.Lost())
		o.resent = true
		s.post(b.link, &again)
		s.sendReport(o)
		s.metrics.resent.Inc()
	}
	s.sendNew(b)
}

// sendReport does nothing for an offer that the sequencer lacks. The report goes with it later.
func (s *sequencers) sendReport(o *offer) {
	to := s.bands[o.band].link
	if to == nil || o.request == nil {
		return
	}
	report := o.report
	report.Withdrawn = slices.Clone(report.Withdrawn)
	report.Band = o.band
	report.Segment = o.upload.name
	s.post(to, &report)
}

// seal returns the claims for u's trailer. It does not wait long for them: a claim that
// comes later is stored by its sequencer, and meanwhile the other bands need not wait.
func (s *sequencers) seal(ctx context.Context, u *upload) (claims [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, u.timeout)
	defer cancel()
	for ctx.Err() == nil && s.expectsClaims(u) {
		select {
		case <-u.news:
		case <-ctx.Done():
		}
	}

	s.mu.Lock()
	defer s.unlock()
	for _, o := range u.offers {
		if o.settled() {
			continue
		}
		// The trailer is fixed from here on. The sequencer must store any claim that it does not carry.
		o.report.Sealed = true
		if c := o.storable(); c != nil {
			// No report is needed yet: this reaches the sequencer together with the news that the segment is stored.
			o.report.Carries = c.Term
			claims = append(claims, c.Encoded)
		} else {
			s.sendReport(o)
		}
	}
	return claims
}

func (s *sequencers) expectsClaims(u *upload) bool {
	s.mu.Lock()
	defer s.unlock()
	return slices.ContainsFunc(u.offers, func(o *offer) bool { return !o.settled() && !o.deferred && o.storable() == nil })
}

// stored reports that a copy of u's segment is in the bucket.
func (s *sequencers) stored(u *upload, which uint8) {
	s.mu.Lock()
	defer s.unlock()
	for _, o := range u.offers {
		if !o.settled() {
			// An upload can take seconds, in which a user may have lost the right to write.
			s.judgeRights(o)
			o.report.Stored = true
			o.report.Copy = which
			o.report.Trailer = u.trailer
			s.bands[o.band].wait.upload = time.Since(u.flushed)
			s.sendReport(o)
		}
	}
}

// awaitResult returns once o is settled. It gives o up when running ends, or when its upload
// times out. One that has by then been claimed again may wait until a deadline.
func (s *sequencers) awaitResult(running context.Context, o *offer, timedOut <-chan struct{}, ifClaimedAgain time.Time) {
	select {
	case <-o.done:
		return
	case <-timedOut:
	}
	if s.wasClaimedAgain(o) && o.settlesBy(running, ifClaimedAgain) {
		return
	}
	s.abandon(errNoResult, o)
}

func (o *offer) settlesBy(running context.Context, deadline time.Time) bool {
	select {
	case <-o.done:
		return true
	case <-running.Done():
	case <-time.After(time.Until(deadline)):
	}
	return false
}

func (s *sequencers) wasClaimedAgain(o *offer) bool {
	s.mu.Lock()
	defer s.unlock()
	return len(o.claims) > 1
}

// abandon gives up those of the offers that are not settled.
func (s *sequencers) abandon(reason error, offers ...*offer) {
	s.mu.Lock()
	defer s.unlock()
	for _, o := range offers {
		if o.settled() {
			continue
		}
		o.timedOut = errors.Is(reason, errNoResult) || catalog.IsTimeout(reason)
		// The offer may still be committed, if its claim is stored already. That is why
		// a sent offer fails as ErrUnknown.
		o.report.Abandoned = true
		s.sendReport(o)
		o.err = failure(reason, o.request != nil)
		s.settle(o)
	}
}

// failure returns what producers are told of an offer that is not known to be committed. One that
// may have had a claim is never "not written", since a restore adopts claims that never committed.
func failure(reason error, mayBeClaimed bool) error {
	switch {
	case mayBeClaimed:
		return fmt.Errorf("%w: %v", ErrUnknown, reason)
	case errors.Is(reason, ErrRefused):
		return reason
	}
	return fmt.Errorf("%w: %v", ErrRefused, reason)
}

// settle takes an offer that has its fate out of its band's order.
func (s *sequencers) settle(o *offer) {
	b := s.bands[o.band]
	b.offers = slices.DeleteFunc(b.offers, func(other *offer) bool { return other == o })
	close(o.done)
	nudge(o.upload.news)
	s.sendNew(b)
}

// find returns the unsettled offer that a reply names, or nil.
func (s *sequencers) find(id lane.Band, segment string) *offer {
	for _, o := range s.band(id).offers {
		if o.request != nil && o.request.Segment == segment {
			return o
		}
	}
	return nil
}

func (s *sequencers) takeClaim(c *sequence.Claim) {
	o := s.find(c.Band, c.Segment)
	if o == nil || o.claimOf(c.Term) != nil || len(c.Outcomes) != o.batches {
		return
	}
	// Claims may come from two sequencers, in either order. All are kept, since the Result may name any of their terms.
	at := 0
	for at < len(o.claims) && o.claims[at].Term < c.Term {
		at++
	}
	o.claims = slices.Insert(o.claims, at, c)
	if o.report.Sealed {
		s.sendReport(o) // the sequencer must store this one
	}
	nudge(o.upload.news)
}

func (s *sequencers) takeDeferral(d *sequence.Deferred) {
	if o := s.find(d.Band, d.Segment); o != nil {
		o.deferred = true
		nudge(o.upload.news)
	}
}

func (s *sequencers) takeResult(r *sequence.Result) {
	o := s.find(r.Band, r.Segment)
	if o == nil {
		return
	}
	if r.Err == nil {
		s.bands[r.Band].noteHead(r.Position)
		s.bands[r.Band].wait.end()
	}
	switch claim := o.claimOf(r.Term); {
	case errors.Is(r.Err, topic.ErrNotFound):
		o.err = r.Err
	case r.Err != nil:
		// Unclaimed speaks only of this sending. An earlier one may have had a claim, which a restore could adopt.
		o.err = failure(r.Err, o.resent || !r.Unclaimed)
	case claim == nil:
		// The offer is committed, but the Claim with its offsets was lost on the way.
		o.err = errNoClaim
		o.result = r // for recoverClaim
	default:
		o.committed = claim
		o.result = r
	}
	// The result may be from an earlier sequencer. The present one must not wait for this offer.
	if o.resent && r.Err != nil {
		o.report.Abandoned = true
		s.sendReport(o)
	}
	s.settle(o)
}
