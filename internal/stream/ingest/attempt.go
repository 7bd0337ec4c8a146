package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// errLostRace loses no event: the offers are sequenced again, behind the entry that won.
var errLostRace = errors.New("another entry took the position")

// An attempt is one sequencing of some offers, at one head.
type attempt struct {
	head    lane.Position
	entries []*lane.Entry
	encoded [][]byte
	oldest  cluster.Generation
	slots   lane.SlotSet
}

// commit sequences offers, and returns their outcomes if the catalog takes the
// result, with the position up to which the lane's entries account for them. After
// errLostRace they can be sequenced again: the segments are never
// rewritten, only the entries.
func (l *laneWriter) commit(ctx context.Context, offers []*offer) (_ []lane.Outcome, head lane.Position, _ error) {
	l.w.committer.sequencing.Add(1)
	a, outcomes, err := l.sequence(ctx, offers)
	l.w.committer.sequencing.Add(-1)
	if err != nil {
		return nil, 0, err
	}
	return outcomes, a.head + lane.Position(len(a.entries)), l.settle(ctx, a)
}

func (l *laneWriter) sequence(ctx context.Context, offers []*offer) (*attempt, []lane.Outcome, error) {
	a := &attempt{oldest: cluster.NoObjects}
	blocks := make([]lane.Offer, len(offers))
	for i, o := range offers {
		blocks[i] = o.Offer
		a.oldest = min(a.oldest, o.upload.generation)
		a.slots |= o.slots
	}

	// Bring the state as near to the catalog's as is known, with every producer of these offers in memory.
	l.applyOthers()
	if err := l.prepare(ctx, blocks); err != nil {
		return nil, nil, err
	}
	if err := l.withdrawOvertaken(ctx, offers); err != nil {
		return nil, nil, err
	}
	nowMs, err := l.w.now(ctx)
	if err != nil {
		return nil, nil, err
	}
	l.rationProducers(blocks)
	var outcomes []lane.Outcome
	a.head = l.state.Head
	a.entries, outcomes = l.state.Sequence(blocks, l.recalled, nowMs)
	a.encoded = make([][]byte, len(a.entries))
	for i, e := range a.entries {
		a.encoded[i] = e.Encode()
		l.noteEntry(len(a.encoded[i]))
	}
	return a, outcomes, nil
}

// applyOthers moves the state past the entries that a watch has brought. Where each
// zone has a writer, nearly every commit would otherwise be lost once.
func (l *laneWriter) applyOthers() {
	if l.state == nil {
		return
	}
	entries := l.w.cfg.Tail.EntriesAfter(l.id, l.state.Head)
	l.apply(entries)
	l.noteOthers(entries)
}

// now waits for the time of day, since a wrong one could never be taken back.
func (w *Writer) now(ctx context.Context) (ms int64, _ error) {
	retry := backoff.Backoff{Min: 5 * time.Millisecond, Max: 200 * time.Millisecond}
	for {
		if now := w.cfg.Now(); !now.IsZero() {
			return now.UnixMilli(), nil
		}
		if retry.Wait(ctx) != nil {
			return 0, fmt.Errorf("%w: the clocks do not agree on the time of day", ErrRefused)
		}
	}
}

// settle sends a until it knows its fate. It returns nil if a was taken, and
// errLostRace if it never can be and the state has moved on.
//
// After a send with an unknown outcome only the very same entries are sent
// again. One read could not prove that the first send failed, as it may land
// later. But all sends compete for one position, so whatever is found there
// settles them all.
func (l *laneWriter) settle(ctx context.Context, a *attempt) error {
	inDoubt := false
	giveUp := func(reason error) error {
		if inDoubt {
			return fmt.Errorf("%w: %v", ErrUnknown, reason)
		}
		return reason
	}
	retry := backoff.Backoff{Min: 5 * time.Millisecond, Max: 200 * time.Millisecond}
	for {
		if a.slots&^l.w.cfg.Topics.Current().Unclaimed(l.id) == 0 {
			return topic.ErrNotFound
		}
		if ctx.Err() != nil {
			return giveUp(fmt.Errorf("%w: the catalog did not take it in time", ErrRefused))
		}
		result, err := l.w.committer.send(ctx, l.id.Append(a.head, a.encoded), a.oldest, size(a.encoded))
		switch {
		case err == nil && result.Applied:
			l.apply(a.entries)
			return nil
		case err == nil:
			// The position is taken: by another broker, or by an earlier send of these very entries.
			return l.catchUp(a, result.Else, inDoubt)
		case errors.Is(err, ErrRefused):
			return giveUp(err)
		case errors.Is(err, catalog.ErrUnknown):
			// An attempt without entries only confirms the head, so it cannot have written anything.
			inDoubt = inDoubt || len(a.entries) > 0
			l.w.metrics.unknowns.Inc()
		}
		_ = retry.Wait(ctx)
	}
}

// catchUp applies the entries that were found after a's head, and tells from
// the first of them whether an earlier send of a was taken.
func (l *laneWriter) catchUp(a *attempt, items []catalog.Item, inDoubt bool) error {
	found, err := lane.DecodeEntries(items)
	if err != nil || len(found) == 0 || found[0].Position != a.head+1 {
		l.state = nil
		if inDoubt {
			return fmt.Errorf("%w: the entries that would tell are gone", ErrUnknown)
		}
		return errLostRace
	}
	l.apply(found)
	l.noteOthers(found)
	if inDoubt && bytes.Equal(items[0].Value, a.encoded[0]) {
		return nil
	}
	return errLostRace
}

func size(encoded [][]byte) int {
	const keyBytes = 64 // generous, for each key that a part names
	n := 4 * keyBytes
	for _, e := range encoded {
		n += keyBytes + len(e)
	}
	return n
}
