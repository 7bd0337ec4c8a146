package sequence

// How a tenure's open entries get into the catalog.

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// maxStepEntries is the most entries that a band commits at once.
	maxStepEntries = 32

	minRetry = 5 * time.Millisecond
	maxRetry = 200 * time.Millisecond
)

// A sender keeps one step of a band under way at most, and each begins right after the committed entry.
//
// After a step with an unknown outcome the very same entries are sent again, and maybe more. A read
// could not prove that the first send failed, as it may land later. But all sends compete for one
// position, so whatever is found there settles them all.
type sender struct {
	sending   bool
	retryWait time.Duration // zero unless the last step failed
	retryAt   time.Time
}

// seal reports whether e may be committed, and if so fixes its bytes.
func (t *tenure) seal(e *openEntry) bool {
	if e.encoded != nil {
		return true
	}
	// The bucket must have both the events and the claim before the catalog does.
	// Otherwise a consumer could see offsets that no restore would find.
	claimStored := e.isCarried() || e.late.stored
	if e.needsWriter() || !claimStored {
		return false
	}
	// A restore reads no segment below the horizon, so the claim's must not be there either.
	e.oldest = e.offer.generation
	if !e.isCarried() {
		e.oldest = min(e.oldest, e.late.generation)
	}
	// The claim was made before the upload, when nobody knew under which of its names the segment would land.
	e.entry = e.entry.WithCopy(e.offer.report.Copy)
	e.encoded = t.s.forCatalog(e).Encode()
	return true
}

// forCatalog returns a claim whose segment is stored as it is to be committed: lean, unless it is small anyway.
func (s *Sequencer) forCatalog(e *openEntry) *lane.BandEntry {
	if e.entry.ProducerBytes() < s.cfg.LeanFrom {
		return e.entry
	}
	trailer := lane.Extent{Object: e.late.object}
	if e.isCarried() {
		trailer = lane.Extent{Object: e.entry.Object(), Range: e.offer.report.Trailer}
	}
	e.lean = e.entry.Lean(trailer)
	return e.lean
}

// sendReady gives the committer the oldest open entries that the bucket has, as one step.
// A band has one step under way at a time, since each builds on the head that the last has left.
func (t *tenure) sendReady() {
	if t.leavesGap() {
		t.lastProgress = time.Now() // a gap is no stall
		return
	}
	if t.sending || len(t.open) == 0 || time.Now().Before(t.retryAt) {
		return
	}
	rights, _ := t.s.cfg.Users.Revision()
	next := step{band: t.b.id, era: t.era, rights: rights, head: t.committed.Position, oldest: cluster.NoObjects}
	for _, e := range t.open[:min(len(t.open), maxStepEntries)] {
		// Each entry's offsets follow on from the last one's, so the first that is not ready holds up the rest.
		if !t.seal(e) || !e.isAllowedAt(rights) || len(next.entries) > 0 && next.bytes()+len(e.encoded) > maxTxnBytes {
			break
		}
		t.s.cfg.Witness.Sending(e.entry)
		next.entries = append(next.entries, e.encoded)
		next.oldest = min(next.oldest, e.oldest)
	}
	if len(next.entries) == 0 {
		return
	}
	t.sending = true
	next.done = func(result stepResult) {
		t.post(func() { t.settle(len(next.entries), result) })
	}
	t.s.committer.queue.add(next)
}

// settle takes in the result of sending the first open entries.
func (t *tenure) settle(sent int, result stepResult) {
	t.sending = false
	switch err := result.err; {
	case err == nil && result.applied:
		for range sent {
			t.confirm(result.took)
		}
	case err == nil:
		// The position was taken: by an earlier send of these very entries whose reply
		// was lost, or by another sequencer.
		t.recognise(result.found, sent)
	case errors.Is(err, ErrSwept), errors.Is(err, cluster.ErrEraOver), errors.Is(err, topic.ErrNotFound):
		// The next tenure finds out what was committed, and refuses what never can be.
		t.startOver()
	default:
		// The entries stay open and sealed, and the same bytes are sent again. Whether this send has landed shows then.
		if errors.Is(err, catalog.ErrUnknown) {
			t.s.metrics.unknowns.Inc()
		}
		t.retryAt = time.Now().Add(backoff.Jitter(t.retryWait))
		t.retryWait = min(max(2*t.retryWait, minRetry), maxRetry)
	}
}

// recognise goes through the entries that were found in the way. Each is an earlier send, or ends the tenure.
func (t *tenure) recognise(found []catalog.Item, sent int) {
	for i, item := range found {
		// An opener could be that of another process with this broker's id, byte for byte.
		if i >= sent || t.open[0].offer == nil || !bytes.Equal(item.Value, t.open[0].encoded) {
			newest, _ := lane.DecodeBandEntry(found[len(found)-1].Value) // the next tenure reports damage
			t.yield(newest)
			return
		}
		t.confirm(0)
	}
}

// confirm is for the first open entry, which the catalog holds.
func (t *tenure) confirm(took time.Duration) {
	e := t.open[0]
	t.open = slices.Delete(t.open, 0, 1)
	e.tentative.Keep()
	t.committed = e.entry
	t.retryWait = 0
	t.lastProgress = time.Now()
	t.noteCommitted(e.entry)
	if e.lean == nil {
		t.noteEntry(len(e.encoded))
	} else {
		t.noteEntry(e.lean.WholeBytes())
		t.noteLean(e.lean)
		t.s.log.Claims.Keep(e.lean, e.entry)
	}
	t.announce(e.entry)
	// A cut's opener is committed. Only now may its term have claims: see mayClaim.
	if e.offer == nil {
		t.opener = e.entry
		return
	}

	o := e.offer
	delete(t.offers, o.Segment)
	result := t.resultOf(o.Offer, t.history.add(e.entry))
	result.Took = took
	if o.member != nil {
		o.member.session.reply(result)
	}
}

func (t *tenure) announce(committed *lane.BandEntry) {
	if t.s.cfg.Committed != nil {
		t.s.cfg.Committed(committed)
	}
}
