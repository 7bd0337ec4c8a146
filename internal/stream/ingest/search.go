package ingest

// The last resort for an old retry whose entries have been swept or lost: looking for its events.
//
// Stored events do not say whose they are. So the search gives an offset only if the batch is
// there just once, timestamps and all, and every place where it could have been is still there and was read.

import (
	"context"
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/read"
)

const (
	// searchBytes is how much of a partition is searched.
	searchBytes = 96 << 20
	// eventOverhead bounds a search among empty events.
	eventOverhead = 16
)

// search returns where r's events are stored, or ErrUnknown.
func (w *Writer) search(ctx context.Context, r retry) (record.Offset, error) {
	offset, err := w.searchInTurn(ctx, r)
	if err != nil && !errors.Is(err, ErrUnknown) {
		err = fmt.Errorf("%w: cannot read the events that it may repeat: %v", ErrUnknown, err)
	}
	return offset, err
}

func (w *Writer) searchInTurn(ctx context.Context, r retry) (record.Offset, error) {
	if err := w.traces.Enter(ctx, r.Topic.Name); err != nil {
		return -1, err
	}
	defer w.traces.Leave(r.Topic.Name)
	next, err := w.searchStart(ctx, r)
	if err != nil {
		return -1, err
	}

	// Each sequence number from r's to the oldest that is remembered has taken an offset.
	end := r.trace.Oldest - record.Offset(r.trace.Behind) + record.Offset(r.Count)
	window := record.NewWindow(int(r.Count))
	budget := searchBytes
	var found []record.Offset
	err = w.scan(ctx, r, next, end, readBackLimits, func(offset record.Offset, stored *record.Record) error {
		budget -= eventOverhead + len(stored.Key) + len(stored.Value) + len(stored.Headers.Wire)
		inHole := offset != next
		if inHole || budget < 0 || len(found) > 1 {
			return errEntriesGone
		}
		next++
		if window.Add(stored) == r.Digest {
			found = append(found, next-record.Offset(r.Count))
		}
		return nil
	})
	if err != nil {
		return -1, err
	}
	if len(found) != 1 || next < end {
		return -1, errEntriesGone
	}
	return found[0], nil
}

// searchStart returns the first offset that has r's first timestamp, or a later one. It fails if any event
// before that has expired, was deleted or became a hole: timestamps need not rise with offsets.
func (w *Writer) searchStart(ctx context.Context, r retry) (record.Offset, error) {
	since := r.Events().Next().Timestamp
	if since < 0 {
		since = read.Earliest
	}
	seeks := []read.Seek{
		{Topic: r.Topic, Partition: r.Partition, Timestamp: read.Earliest},
		{Topic: r.Topic, Partition: r.Partition, Timestamp: since},
		{Topic: r.Topic, Partition: r.Partition, Timestamp: read.Unbroken},
	}
	w.cfg.Stream.ListOffsets(ctx, seeks)
	if err := errors.Join(seeks[0].Err, seeks[1].Err, seeks[2].Err); err != nil {
		return -1, err
	}
	logStart, first, unbroken := seeks[0].Offset, seeks[1].Offset, seeks[2].Offset
	if first < 0 || logStart > 0 || unbroken >= 0 && unbroken < first {
		return -1, errEntriesGone
	}
	return first, nil
}
