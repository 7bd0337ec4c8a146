package ingest

// A lane knows a retry by its sequence numbers, and numbers can lie. KafkaJS takes back
// those of a request that failed, also if it was stored, and may give them to its next
// events. And any writer can use another's producer id. So a batch is acknowledged with
// an earlier offset only once its events have been read there.
//
// They may be gone by then: expired, deleted, or in a hole. For that case the lane keeps a
// fingerprint of each batch. It does not replace the read, since it has only 32 bits.
//
// The answer to a retry says whether it equals what is stored, so it could confirm a guess.
// A user who may not read the topic is therefore compared only with batches whose
// fingerprints are its own, and its events are searched for only among those
// from before there were fingerprints.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

const (
	// maxComparisons is how many retries of one commit are read at once.
	maxComparisons = 16
	// maxSearches is how many old retries a broker looks for at once.
	// One topic gets half of them.
	maxSearches = 4
	// maxWaitingSearches is how many more one topic may have waiting. The rest are sent again.
	maxWaitingSearches = 4096
	// searchBytes is how much of a partition is searched for an old retry.
	searchBytes = 64 << 20
)

var readBackLimits = read.Limits{MinBytes: 1, MaxBytes: 1 << 20, MaxWait: 100 * time.Millisecond}

var (
	errOtherEvents = fmt.Errorf("%w: other events have been stored with this sequence number", lane.ErrOutOfOrder)

	// ErrOtherTimestamps refuses a batch that has the stored events, but for timestamps that no retry of its producer would have.
	ErrOtherTimestamps = fmt.Errorf("%w: events with other timestamps have been stored with this sequence number", lane.ErrOutOfOrder)

	// ErrGone refuses a batch that MayReuse, if nothing is left to compare it with.
	ErrGone = errors.New("the events that had this sequence number are gone")

	errTooFar = errors.New("they lie too far from its timestamps")
)

// A Stream reads what has been committed.
type Stream interface {
	Fetch(context.Context, []read.Want, read.Limits)
	ListOffsets(context.Context, []read.Seek)
}

// A retry is a batch whose sequence numbers have been used, with what its lane knows of them.
type retry struct {
	*Batch
	known lane.Outcome
	// traced is what the lane's entries tell of a batch that is older than those which it remembers.
	traced lane.StoredBatch
	// traceErr says why the entries could not be read this time, if they may be the next.
	traceErr error
}

// precedesFingerprints reports whether all of r's numbers come before a batch that has none.
// Their entries may have been trimmed before any were kept, and nothing says whose their events are.
func (r retry) precedesFingerprints() bool {
	return r.known.Behind >= r.Count && r.known.Fingerprint == 0
}

// takeFingerprints is for an offer that has been built.
func (o *offer) takeFingerprints() {
	for i, b := range o.batches {
		digest := b.Digest
		if b.Restamps {
			digest = b.lastingDigest()
		}
		o.Batches[i].Fingerprint = digest.Fingerprint(b.Author)
	}
}

// lastingDigest leaves out those of b's timestamps that its producer's clock may have given it.
func (b *Batch) lastingDigest() (d record.Digest) {
	if !b.stampedByApplication() {
		return b.ContentDigest()
	}
	clock, known := b.clockReading()
	if !known {
		return b.Digest
	}
	events := b.Events()
	for range b.Count {
		d.AddExcept(events.Next(), clock)
	}
	return d
}

// clockReading returns the timestamp that KafkaJS gave to some of b's events, if the application stamped the others.
//
// KafkaJS takes a header's greatest timestamp from the application's alone. So one beyond
// that is its clock's. It sorts them as text, so it must be beyond in that order too.
func (b *Batch) clockReading() (clock int64, known bool) {
	clock = b.MaxTimestamp
	if !b.Restamps || !b.StampsTogether || clock <= b.ClaimedMax || fmt.Sprint(clock) <= fmt.Sprint(b.ClaimedMax) {
		return 0, false
	}
	events := b.Events()
	for range b.Count {
		timestamp := events.Next().Timestamp
		if timestamp > b.ClaimedMax && timestamp != clock {
			return 0, false
		}
		known = known || timestamp == b.ClaimedMax
	}
	return clock, known
}

// stampedByApplication reports whether b has timestamps that its producer's clock cannot have given it.
func (b *Batch) stampedByApplication() bool {
	if !b.Restamps || !b.StampsTogether {
		return false
	}
	events := b.Events()
	first := events.Next().Timestamp
	for range b.Count - 1 {
		if events.Next().Timestamp != first {
			return true
		}
	}
	return false
}

// has does not go by Restamps, since the original may have come on a connection that told less of its client.
func (b *Batch) has(f record.Fingerprint) bool {
	return f == b.Digest.Fingerprint(b.Author) || f == b.lastingDigest().Fingerprint(b.Author)
}

// answerRetries answers those of one commit. The lane goes on meanwhile.
func (w *Writer) answerRetries(running context.Context, retries []retry, id lane.ID, head lane.Position) {
	ctx, cancel := context.WithTimeout(running, w.cfg.Timeout)
	defer cancel()
	w.trace(ctx, retries, id)
	var comparisons errgroup.Group
	comparisons.SetLimit(maxComparisons)
	for _, r := range retries {
		comparisons.Go(func() error {
			r.Offset, r.Err = w.originalOffset(ctx, r)
			return nil
		})
	}
	_ = comparisons.Wait()

	delayed := w.delayAcks(w.cfg.Topics.Current(), id)
	for _, r := range retries {
		delayed.finishOrAdd(r.Batch, r.Offset, r.Err)
	}
	w.ackLater(running, delayed, id, head)
}

// trace looks in the lane's entries for those retries that are older than the batches which it remembers.
// One that is not found there, for whatever reason, is searched for or left in doubt.
func (w *Writer) trace(ctx context.Context, retries []retry, id lane.ID) {
	var old []*retry
	var traces []*lane.Trace
	for i := range retries {
		if r := &retries[i]; r.known.Behind > 0 {
			old = append(old, r)
			traces = append(traces, &lane.Trace{Producer: r.Producer, Slot: r.slot, Oldest: r.known.Oldest, Behind: r.known.Behind})
		}
	}
	if len(old) == 0 || !w.traces() {
		return
	}
	err := w.searches.Enter(ctx, old[0].Topic.Name)
	if err == nil {
		err = w.log.Trace(ctx, id, traces)
		w.searches.Leave(old[0].Topic.Name)
	}
	for i, r := range old {
		r.traced = traces[i].Found
		if !damage.Is(err) {
			r.traceErr = err
		}
	}
}

// traces reports whether lanes keep their entries for long enough to find an old retry by them.
func (w *Writer) traces() bool { return w.cfg.Cluster.Level() >= level.Fingerprints }

// originalOffset returns where r's events are stored. It refuses r only if they are
// known not to be, or if its producer would never stop asking. Any doubt is ErrUnknown.
func (w *Writer) originalOffset(ctx context.Context, r retry) (offset record.Offset, err error) {
	if r.traced.Count == r.Count && r.traced.Within == 0 {
		r.known = lane.Outcome{Repeats: true, Offset: r.traced.Offset, Fingerprint: r.traced.Fingerprint}
	}
	switch {
	case r.known.Repeats:
		offset, err = r.known.Offset, w.compare(ctx, r)
	case !r.WriteOnly || !w.traces() || r.precedesFingerprints():
		offset, err = w.search(ctx, r)
	case r.known.Behind > 0 && r.traced.Count == 0:
		err = cmp.Or(r.traceErr, ErrGone) // or rather their entries are
	default:
		err = lane.ErrUsed // no batch had just these numbers
	}
	switch {
	case err == nil:
		return offset, nil
	case err == errOtherEvents, err == ErrOtherTimestamps:
		w.metrics.falseRetries.Inc()
		return -1, err
	case err == lane.ErrUsed, err == ErrGone && r.MayReuse, errors.Is(err, topic.ErrNotFound):
		return -1, err
	}
	return -1, fmt.Errorf("%w: cannot read the events that it may repeat: %v", ErrUnknown, err)
}

// compare returns nil if r's events are the ones at the offset that its lane remembers.
func (w *Writer) compare(ctx context.Context, r retry) error {
	sent, next, compared := r.Events(), r.known.Offset, int32(0)
	var changes timestampChanges
	var digests storedDigests
	clock, partlyStamped := r.clockReading()
	err := w.scan(ctx, r, next, next+record.Offset(r.Count), func(offset record.Offset, stored *record.Record) error {
		for ; next < offset; next++ {
			sent.Next() // it is in a hole
		}
		event := sent.Next()
		if !event.SameContent(stored) {
			return errOtherEvents
		}
		changes.add(stored.Timestamp, event.Timestamp)
		if r.WriteOnly {
			digests.add(stored, partlyStamped && event.Timestamp == clock)
		}
		next++
		compared++
		return nil
	})
	original := r.known.Fingerprint
	// Until an operator has come, they are as good as gone. A producer must not wait for that.
	withheld := errors.Is(err, read.ErrDamagedStarts) && original != 0
	gone := withheld || errors.Is(err, read.ErrOutOfRange) || err == nil && compared < r.Count
	// The stored events decide this, since a writer could choose its timestamps to fit any fingerprint.
	own := original == 0 || digests.have(original, r.Author)
	// The clients that take new timestamps have one batch in flight, so they send no old retries.
	old := r.traced.Count > 0
	switch {
	case err != nil && !gone:
		return err
	case !gone && r.WriteOnly && !own, gone && original != 0 && !r.has(original):
		return errOtherEvents
	case changes.any && (old || !r.Restamps), changes.various && r.StampsTogether:
		return ErrOtherTimestamps
	case gone && original == 0 && (old || r.MayReuse), gone && old && r.Restamps:
		return ErrGone
	}
	// If the events are gone and from before level.Fingerprints, the numbers are all that
	// is left. A refusal would stop the client, or bring deleted events back.
	return nil
}

// storedDigests are those that the fingerprint of some stored events can have been taken from.
type storedDigests struct {
	whole, content, lasting record.Digest

	// A retry only says which stored timestamp was the clock's. If it could pick
	// the events to leave out one by one, it could make lasting fit any fingerprint.
	clock      int64
	clockKnown bool
}

func (d *storedDigests) add(stored *record.Record, byClock bool) {
	if byClock && !d.clockKnown {
		d.clock, d.clockKnown = stored.Timestamp, true
	}
	d.whole.Add(stored)
	d.content.AddContent(stored)
	d.lasting.AddExcept(stored, d.clock) // until that is known it is zero, and leaves nothing out
}

func (d *storedDigests) have(f record.Fingerprint, by record.Author) bool {
	return f == d.whole.Fingerprint(by) || f == d.content.Fingerprint(by) || f == d.lasting.Fingerprint(by)
}

// timestampChanges sums up how a batch's timestamps differ from those of the stored events.
// One reading of the clock for each attempt changes them all from one value to one other.
// Anything else is then the application's doing, so the events are new.
type timestampChanges struct {
	any, various bool
	from, to     int64 // of the first
}

func (c *timestampChanges) add(from, to int64) {
	switch {
	case from == to:
	case !c.any:
		c.any, c.from, c.to = true, from, to
	case from != c.from || to != c.to:
		c.various = true
	}
}

// search finds a retry that is older than the batches which its lane remembers, and was not traced.
// Java sends those, since it has five in flight to each broker, and not to each partition. Without an
// offset to go by, the timestamps must match too. Stored events do not say whose they
// are, so if they match in several places, or not every place could be read, the offset is -1.
func (w *Writer) search(ctx context.Context, r retry) (record.Offset, error) {
	if r.known.Latest < 0 {
		return -1, lane.ErrUsed
	}
	// A few bytes ask for a search, so any writer could keep them all busy.
	if err := w.searches.Enter(ctx, r.Topic.Name); err != nil {
		return -1, err
	}
	defer w.searches.Leave(r.Topic.Name)
	first, gone, err := w.searchStart(ctx, r)
	if err != nil {
		return -1, err
	}
	end := r.known.Latest + record.Offset(r.Count)

	s, err := w.searchBetween(ctx, r, first, end)
	if err == nil && len(s.found) < 2 && s.reached < end {
		s, err = w.searchNearEnd(ctx, r, s, first, end)
	}
	gone = gone || s.holes
	switch {
	case len(s.found) == 1 && err == nil && !s.skipped && !gone:
		return s.found[0], nil
	case len(s.found) > 0:
		return -1, nil // a twin was seen, or may be where the search could not look
	case err != nil:
		return -1, err
	case gone:
		return -1, ErrGone
	}
	return -1, lane.ErrUsed
}

// searchNearEnd adds a second pass to one that began at first, and has not come to end.
//
// The timestamps may say nothing of when the events came, as in a replay of old data.
// A retry is recent, so it is then likely to be near the producer's later batches.
func (w *Writer) searchNearEnd(ctx context.Context, r retry, before sighting, first, end record.Offset) (sighting, error) {
	count := record.Offset(r.Count)
	untried := max(first, before.reached-count+1)
	from := max(untried, end-(before.reached-first)/2-count)
	s, err := w.searchBetween(ctx, r, from, end)
	s.found = append(s.found, before.found...)
	s.holes = s.holes || before.holes
	s.skipped = from > untried || s.reached < end
	if err == nil && len(s.found) == 0 {
		err = errTooFar
	}
	return s, err
}

// A sighting is the result of a search so far.
type sighting struct {
	found   []record.Offset // a pass stops at its second
	reached record.Offset
	holes   bool
	skipped bool // some events were too far from both ends to be read
}

// searchBetween looks for r's events from one offset up to another, or for searchBytes.
func (w *Writer) searchBetween(ctx context.Context, r retry, first, end record.Offset) (sighting, error) {
	s := sighting{reached: first}
	window := record.NewWindow(int(r.Count))
	budget := searchBytes
	err := w.scan(ctx, r, first, end, func(offset record.Offset, stored *record.Record) error {
		if offset != s.reached {
			s.holes = true
			window.Clear()
		}
		s.reached = offset + 1
		if window.Add(stored) == r.Digest {
			s.found = append(s.found, s.reached-record.Offset(r.Count))
		}
		budget -= eventOverhead + len(stored.Key) + len(stored.Value) + len(stored.Headers.Wire)
		if budget < 0 || len(s.found) > 1 {
			return errSearched
		}
		return nil
	})
	if err == errSearched {
		return s, nil
	}
	if s.reached < end {
		s.holes, s.reached = true, end
	}
	return s, err
}

// eventOverhead bounds a search among empty events.
const eventOverhead = 16

var errSearched = errors.New("the search is over")

// searchStart returns the first offset at which r's events can be read, and whether they may
// have lain before it: among events that have expired, were deleted, or became a hole. Older
// events that are left do not rule that out, since timestamps need not rise with offsets.
func (w *Writer) searchStart(ctx context.Context, r retry) (first record.Offset, mayBeGone bool, _ error) {
	since := r.Events().Next().Timestamp
	if since < 0 {
		since = read.Earliest
	}
	seeks := []read.Seek{
		{Topic: r.Topic, Partition: r.Partition, Timestamp: read.Earliest},
		{Topic: r.Topic, Partition: r.Partition, Timestamp: since},
		{Topic: r.Topic, Partition: r.Partition, Timestamp: read.Latest},
		{Topic: r.Topic, Partition: r.Partition, Timestamp: read.Unbroken},
	}
	w.cfg.Stream.ListOffsets(ctx, seeks)
	if i := slices.IndexFunc(seeks, func(s read.Seek) bool { return s.Err != nil }); i >= 0 {
		return 0, false, seeks[i].Err
	}
	start, first, end, unbroken := seeks[0].Offset, seeks[1].Offset, seeks[2].Offset, seeks[3].Offset
	if first < 0 {
		first = end // all are older
	}
	if first <= r.known.Earliest {
		return r.known.Earliest, false, nil
	}
	return first, start > r.known.Earliest || unbroken >= 0 && unbroken < first, nil
}

// scan visits the events of r's partition from one offset up to another, which must exist.
func (w *Writer) scan(ctx context.Context, r retry, from, end record.Offset, visit func(record.Offset, *record.Record) error) error {
	for from < end {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		// Many small retries come at once after a failure, and each should read only its own events.
		wants := []read.Want{{Topic: r.Topic, Partition: r.Partition, Offset: from, MaxBytes: readBackLimits.MaxBytes}}
		if r.known.Repeats {
			wants[0].MaxBytes = min(wants[0].MaxBytes, record.HeaderBytes+len(r.Records))
		}
		w.cfg.Stream.Fetch(ctx, wants, readBackLimits)
		if wants[0].Err != nil {
			return wants[0].Err
		}
		for _, batch := range wants[0].Batches {
			err := record.Scan(batch.Built, func(offset record.Offset, stored *record.Record) error {
				offset += batch.Shift
				if offset < from || offset >= end {
					return nil
				}
				return visit(offset, stored)
			})
			if err != nil {
				return err
			}
		}
		from = wants[0].Next()
	}
	return nil
}
