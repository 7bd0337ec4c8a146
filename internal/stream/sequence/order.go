package sequence

// Who has written to each slot, for the batches that keep their order without sequence numbers.

import (
	"strings"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// slotWrites tell when any writer but a given one last added to a slot.
type slotWrites struct {
	writer         string // the last; empty if that is not known
	last, byOthers catalog.Revision
}

func (w *slotWrites) note(writer string, revision catalog.Revision) {
	if writer != w.writer {
		w.writer = writer
		w.byOthers = w.last
	}
	w.last = revision
}

func (w *slotWrites) lastNotBy(writer string) catalog.Revision {
	if writer == w.writer {
		return w.byOthers
	}
	return w.last
}

// writerOf returns the part of a segment's name that tells which process made it.
func writerOf(segment string) string {
	_, rest, _ := strings.Cut(segment, "-")
	writer, _, _ := strings.Cut(rest, "-")
	return writer
}

func (l *laneState) noteWrites(slots lane.SlotSet, writer string, revision catalog.Revision) {
	for slot := range lane.Slot(lane.Slots) {
		if slots.Has(slot) {
			l.writes[slot].note(writer, revision)
		}
	}
}

// contested returns Claim.Contested for an offer that is about to be claimed.
func (t *tenure) contested(o *offer) (contested []lane.SlotSet) {
	writer := writerOf(o.Segment)
	for i := range o.Blocks {
		block := &o.Blocks[i]
		if block.Guarded == 0 {
			continue
		}
		slots := block.Guarded & t.writtenByOthers(block, writer)
		if slots == 0 {
			continue
		}
		if contested == nil {
			contested = make([]lane.SlotSet, len(o.Blocks))
		}
		contested[i] = slots
	}
	return contested
}

func (t *tenure) writtenByOthers(block *Block, writer string) (slots lane.SlotSet) {
	l := t.lane(block.Lane)
	for slot := range l.writes {
		if l.writes[slot].lastNotBy(writer) > block.Cleared {
			slots |= 1 << slot
		}
	}
	for _, e := range t.open {
		if e.offer != nil && writerOf(e.offer.Segment) != writer {
			slots |= e.entry.Filled(l.id)
		}
	}
	return slots
}
