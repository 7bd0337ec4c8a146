package repair

// The catalog log is written every few seconds, and a busy band trims its entries sooner. So the entries
// that a repair has at hand have gaps, and it asks copies.FindEntries before it calls their offsets lost.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/copies"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// generationMargin is how far apart the generations of one lane's neighbouring segments
// can be out of order. It is more than the horizon ever trails by.
const generationMargin = 60

// A history is the entries that are known of one topic's share of a lane.
type history struct {
	share   topic.Share
	entries map[lane.Position]*lane.Entry

	// matters reports whether a gap just before an entry is worth filling.
	matters func(*lane.Entry) bool
	// oldest is the generation before which no object is worth reading.
	oldest cluster.Generation
}

func newHistory(share topic.Share, known []*lane.Entry, matters func(*lane.Entry) bool) *history {
	h := &history{share: share, entries: map[lane.Position]*lane.Entry{}, matters: matters}
	for _, e := range known {
		h.entries[e.Position] = e
	}
	return h
}

func (h *history) seeker(checkpoint *lane.Checkpoint) copies.Seeker {
	return copies.Seeker{Lane: h.share.Lane, Trail: checkpoint.Trail(), Missing: h.missing, Add: h.add}
}

func (h *history) add(e *lane.Entry) {
	if h.entries[e.Position] == nil {
		h.entries[e.Position] = e.ForReading()
	}
}

func (h *history) inOrder() []*lane.Entry {
	return slices.SortedFunc(maps.Values(h.entries), func(a, b *lane.Entry) int { return cmp.Compare(a.Position, b.Position) })
}

// missing returns one Gap around all that matter. Its generations come from the segments on either side.
func (h *history) missing() (gap copies.Gap, found bool) {
	gap.From = h.oldest
	previous := new(lane.Entry)
	for _, e := range h.inOrder() {
		if !h.follows(previous, e) && h.matters(e) {
			found = true
			gap.To = cluster.NoObjects
		}
		generation, hasSegment := cluster.GenerationOf(e.Block.Segment)
		switch {
		case !found:
			gap.After = e.Position
			gap.From = max(gap.From, max(generation, generationMargin)-generationMargin)
		case hasSegment:
			gap.To = min(gap.To, generation+generationMargin)
		}
		previous = e
	}
	return gap, found && gap.From <= gap.To
}

// follows reports whether each of the share's partitions goes on in e where it ends in previous.
func (h *history) follows(previous, e *lane.Entry) bool {
	for _, slot := range h.share.Partitions() {
		if e.Runs[slot].First != previous.Runs[slot].End {
			return false
		}
	}
	return true
}
