package ingest

// A lane knows a retry by its sequence numbers, and numbers can lie. KafkaJS takes back
// those of a request that failed, also if it was stored, and may give them to its next
// events. And any writer can use another's producer id. So a batch is acknowledged with
// an earlier offset only once its events have been read there.
//
// A digest of each batch in its entry would spare the read. But a batch is often one
// event, so that would triple what the catalog takes, all day, for something that is
// needed after a failure.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

const (
	// maxComparisons is how many retries of one commit are read at once.
	maxComparisons = 16
	// maxSearches is how many old retries a broker looks for at once.
	maxSearches = 4
	// searchBytes is how much of a partition is searched for an old retry.
	searchBytes = 64 << 20
	// twinBytes is how far a search goes on, to see whether what it found is there twice.
	// Equal events have equal timestamps, so they were sent together.
	twinBytes = 1 << 20
)

var readBackLimits = read.Limits{MinBytes: 1, MaxBytes: 1 << 20, MaxWait: 100 * time.Millisecond}

var (
	errOtherEvents = fmt.Errorf("%w: other events have been stored with this sequence number", lane.ErrOutOfOrder)

	// ErrGone refuses a batch that MayReuse, if the events that it would repeat are
	// not there to compare: they have expired, were deleted, or lie in a hole.
	ErrGone = errors.New("the events that had this sequence number are gone")
)

// A Stream reads what has been committed.
type Stream interface {
	Fetch(context.Context, []read.Want, read.Limits)
	ListOffsets(context.Context, []read.Seek)
}

// answerRetries answers the batches of one commit whose sequence numbers have been used.
// Each comes with its lane.Outcome. The lane goes on meanwhile.
func (w *Writer) answerRetries(running context.Context, retries []*Batch, id lane.ID, head lane.Position) {
	ctx, cancel := context.WithTimeout(running, w.cfg.Timeout)
	defer cancel()
	var comparisons errgroup.Group
	comparisons.SetLimit(maxComparisons)
	for _, b := range retries {
		comparisons.Go(func() error {
			b.Offset, b.Err = w.originalOffset(ctx, b)
			return nil
		})
	}
	_ = comparisons.Wait()

	delayed := w.delayAcks(w.cfg.Topics.Current(), id)
	for _, b := range retries {
		delayed.finishOrAdd(b, b.Offset, b.Err)
	}
	w.ackLater(running, delayed, id, head)
}

// originalOffset returns where b's events are stored.
func (w *Writer) originalOffset(ctx context.Context, b *Batch) (offset record.Offset, err error) {
	if b.Err == lane.ErrUsed {
		offset, err = w.search(ctx, b)
	} else {
		offset, err = b.Offset, w.compare(ctx, b)
	}
	switch {
	case err == nil:
		return offset, nil
	case err == errOtherEvents:
		w.metrics.falseRetries.Inc()
		return -1, err
	case err == lane.ErrUsed, err == ErrGone, errors.Is(err, topic.ErrNotFound):
		return -1, err
	}
	return -1, fmt.Errorf("%w: cannot read the events that it may repeat: %v", ErrUnknown, err)
}

// compare returns nil if b's events are the ones from b.Offset on. Their timestamps may
// differ, since KafkaJS takes new ones for each attempt.
func (w *Writer) compare(ctx context.Context, b *Batch) error {
	sent, next, compared := b.Events(), b.Offset, int32(0)
	err := w.scan(ctx, b, b.Offset, b.Offset+record.Offset(b.Count), func(offset record.Offset, stored *record.Record) error {
		for ; next < offset; next++ {
			sent.Next() // it is in a hole
		}
		if !sent.Next().SameContent(stored) {
			return errOtherEvents
		}
		next++
		compared++
		return nil
	})
	gone := errors.Is(err, read.ErrOutOfRange) || err == nil && compared < b.Count
	switch {
	case gone && b.MayReuse:
		return ErrGone
	case gone:
		// The numbers are all that is left. A refusal would stop the client, or bring deleted events back.
		return nil
	}
	return err
}

// search finds a retry that is older than the batches which its lane remembers. Java sends
// those, since it has five in flight to each broker, and not to each partition. Without
// an offset to go by, the timestamps must match too, and in only one place.
func (w *Writer) search(ctx context.Context, b *Batch) (record.Offset, error) {
	select {
	case w.searches <- struct{}{}:
		defer func() { <-w.searches }()
	case <-ctx.Done():
		return -1, ctx.Err()
	}
	first, end, err := w.searchRange(ctx, b)
	if err != nil {
		return -1, err
	}

	var found []record.Offset
	window := record.NewWindow(int(b.Count))
	budget, next := searchBytes, first
	err = w.scan(ctx, b, first, end, func(offset record.Offset, stored *record.Record) error {
		if offset != next {
			window.Clear() // a hole
		}
		next = offset + 1
		if window.Add(stored) == b.Digest {
			found = append(found, next-record.Offset(b.Count))
			budget = len(b.Records) + twinBytes
		}
		budget -= eventOverhead + len(stored.Key) + len(stored.Value) + len(stored.Headers.Wire)
		if budget < 0 || len(found) > 1 {
			return errSearched
		}
		return nil
	})
	if err != nil && err != errSearched {
		return -1, err
	}
	if len(found) != 1 {
		return -1, lane.ErrUsed
	}
	return found[0], nil
}

// eventOverhead bounds a search among empty events.
const eventOverhead = 16

var errSearched = errors.New("the search is over")

// searchRange returns the offsets among which b's events would be.
func (w *Writer) searchRange(ctx context.Context, b *Batch) (first, end record.Offset, _ error) {
	since := b.Events().Next().Timestamp
	if since < 0 {
		since = read.Earliest
	}
	seeks := []read.Seek{
		{Topic: b.Topic, Partition: b.Partition, Timestamp: since},
		{Topic: b.Topic, Partition: b.Partition, Timestamp: read.Latest},
	}
	w.cfg.Stream.ListOffsets(ctx, seeks)
	if i := slices.IndexFunc(seeks, func(s read.Seek) bool { return s.Err != nil }); i >= 0 {
		return 0, 0, seeks[i].Err
	}
	if seeks[0].Offset < 0 {
		return 0, 0, lane.ErrUsed
	}
	return seeks[0].Offset, seeks[1].Offset, nil
}

// scan visits the events of b's partition from one offset up to another, which must exist.
func (w *Writer) scan(ctx context.Context, b *Batch, from, end record.Offset, visit func(record.Offset, *record.Record) error) error {
	for from < end {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		// Many small retries come at once after a failure, and each should read only its own events.
		wants := []read.Want{{Topic: b.Topic, Partition: b.Partition, Offset: from, MaxBytes: readBackLimits.MaxBytes}}
		if b.Err != lane.ErrUsed {
			wants[0].MaxBytes = min(wants[0].MaxBytes, record.HeaderBytes+len(b.Records))
		}
		w.cfg.Stream.Fetch(ctx, wants, readBackLimits)
		if wants[0].Err != nil {
			return wants[0].Err
		}
		for _, batch := range wants[0].Batches {
			err := record.Scan(batch.Built, func(offset record.Offset, r *record.Record) error {
				offset += batch.Shift
				if offset < from || offset >= end {
					return nil
				}
				return visit(offset, r)
			})
			if err != nil {
				return err
			}
		}
		from = wants[0].Next()
	}
	return nil
}
