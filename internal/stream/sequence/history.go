package sequence

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

// maxHistory is enough for the offerLife of a band that 200 brokers write.
const maxHistory = 1 << 15

// A history tells whether an offer that is sent again has been committed.
// Invariant: it has every committed claim after floor.
type history struct {
	floor     lane.Position
	bySegment map[string]pastClaim
	order     []string

	// trail has the trimmed entries that end at floor. Once it names no object, floor never falls again.
	trail   lane.Extent
	trailOf lane.ID
	reading bool
}

type pastClaim struct {
	term, position lane.Position
	copy           uint8
	noted          time.Time
}

func newHistory(stored *lane.BandLog) history {
	h := history{floor: stored.Newest().Position, bySegment: map[string]pastClaim{}}
	newest := new(lane.Checkpoint)
	for i, id := range stored.Band.Lanes() {
		if c := stored.Checkpoints[i]; c.Position > newest.Position {
			newest = c
			h.trailOf = id
		}
	}
	h.addEarlier(stored.Entries, newest.Trail())
	return h
}

// addEarlier takes in entries that end at floor. Any others, or none, end the trail.
func (h *history) addEarlier(entries []*lane.BandEntry, before lane.Extent) {
	h.trail = lane.Extent{}
	if len(entries) == 0 || entries[len(entries)-1].Position != h.floor {
		return
	}
	var earlier []string
	for _, e := range entries {
		if e.Kind == lane.KindClaim {
			h.bySegment[e.Segment] = pastClaimOf(e)
			earlier = append(earlier, e.Segment)
		}
	}
	h.order = slices.Concat(earlier, h.order)
	h.floor = entries[0].Position - 1
	if len(h.order) < maxHistory {
		h.trail = before
	}
}

func pastClaimOf(e *lane.BandEntry) pastClaim {
	return pastClaim{term: e.Term, position: e.Position, copy: e.Copy, noted: time.Now()}
}

// add takes in the newest claim.
func (h *history) add(e *lane.BandEntry) pastClaim {
	for len(h.order) > 0 {
		oldest := h.bySegment[h.order[0]]
		if len(h.order) < maxHistory && time.Since(oldest.noted) < offerLife {
			break
		}
		h.floor = max(h.floor, oldest.position)
		h.trail = lane.Extent{}
		delete(h.bySegment, h.order[0])
		h.order = h.order[1:]
	}
	h.bySegment[e.Segment] = pastClaimOf(e)
	h.order = append(h.order, e.Segment)
	return h.bySegment[e.Segment]
}

// resolveInDoubt is for an offer that was first sent before the history began. It returns the Result that
// settles it, or else nil. The offer stays in doubt while earlier entries are being read.
func (t *tenure) resolveInDoubt(o *offer) *Result {
	h := &t.history
	past, found := h.bySegment[o.Segment]
	switch {
	case found:
		return t.resultOf(o.Offer, past)
	case o.After >= h.floor:
		o.inDoubt = false
	case h.reading:
	case h.trail.Object == "":
		return &Result{Band: t.b.id, Segment: o.Segment, Err: ErrForgotten, Unclaimed: true}
	default:
		t.readTrail()
	}
	return nil
}

func (t *tenure) readTrail() {
	id, trail := t.history.trailOf, t.history.trail
	t.history.reading = true
	t.spawn(func(ctx context.Context) func() {
		var before lane.Extent
		var entries []*lane.BandEntry
		// A read that fails ends the trail, and costs only answers.
		_ = t.s.readInTurn(ctx, func(ctx context.Context) (err error) {
			before, entries, err = t.s.log.ReadBandTrail(ctx, id, trail)
			return err
		})
		return func() {
			t.history.reading = false
			t.history.addEarlier(entries, before)
		}
	})
}
