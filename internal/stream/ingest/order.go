package ingest

import (
	"context"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

// A batch without a sequence number keeps its order only while its producer uses one
// broker. When a lane moves, the producer sends to the new broker while it still has
// batches in flight here, and the later ones can be committed first. So such a batch is
// refused if its lane has left, and another broker has since written to its partition.
//
// No clock is involved. If the later batch is committed first, this broker loses the
// lane's compare-and-swap and sees it. The routing that it reads after that is at
// least as new as the one that sent the producer there.
//
// A broker that was paused or cut off can have its lanes back before it reads what was
// sent meanwhile. So a batch is also refused if, since it may have been sent, this broker
// has been out of the routing and has found another's write to its partition.
//
// A broker that has restarted takes every lane that is elsewhere to have left. But a client
// greets a broker before it sends, so no write from before the start can be a batch's successor.

// ErrOvertaken refuses a batch because a later one of its producer may have been written.
var ErrOvertaken = fmt.Errorf("%w: the partition has moved to another broker; ask for metadata", ErrRefused)

// A Routing is the one that a producer follows. It must be comparable.
type Routing interface {
	// Sync reads it now.
	Sync(context.Context) error
	// Left reports whether a lane has gone from this broker to another, even if it has
	// come back since the moment given.
	Left(id lane.ID, since time.Time) bool
	// Lapsed reports whether a lane is here, but this broker has been out of the routing since the moment given.
	Lapsed(id lane.ID, since time.Time) bool
}

// uncontested are the slots of a lane that no other broker has written since a
// Routing was read, and said that the lane had not left.
type uncontested struct {
	routing Routing
	slots   lane.SlotSet
}

// noteOthers takes in entries that other brokers may have written.
func (l *laneWriter) noteOthers(entries []*lane.Entry) {
	var filled lane.SlotSet
	for _, e := range entries {
		l.uncontested.slots &^= e.Filled()
		l.untouched &^= e.Filled()
		// A catalog that stalls ends leases and leaves this broker's commits in doubt, though no producer has moved.
		if !l.w.cfg.Cluster.HasNamed(e.Block.Segment) {
			filled |= e.Filled()
		}
	}
	l.noteOthersIn(filled)
}

// noteLoaded takes in a state that has just been loaded.
func (l *laneWriter) noteLoaded(untouched lane.SlotSet) {
	l.uncontested = uncontested{} // anybody may have written
	l.untouched = untouched
	var grown lane.SlotSet
	for slot, end := range l.state.Ends {
		if end != l.knownEnds[slot] {
			grown |= 1 << slot
		}
	}
	l.noteOthersIn(grown)
	l.knownEnds = l.state.Ends
}

func (l *laneWriter) noteOthersIn(slots lane.SlotSet) {
	for slot := range lane.Slot(lane.Slots) {
		if slots.Has(slot) {
			l.othersFound[slot] = time.Now()
		}
	}
}

// outlasted reports whether b may have waited unread while its producer wrote elsewhere.
// The routing must have been read since others' writes to its slot were found.
func (l *laneWriter) outlasted(b *Batch) bool {
	sent := b.request.SentAfter
	return !sent.IsZero() && l.othersFound[b.slot].After(sent) && b.Follows.Lapsed(l.id, sent)
}

// withdrawOvertaken marks the batches that could land behind their successors.
// The lane's state must be the one that they are then sequenced on.
func (l *laneWriter) withdrawOvertaken(ctx context.Context, offers []*offer) error {
	synced := false
	for _, o := range offers {
		for i, b := range o.batches {
			if b.Follows == nil || l.untouched.Has(b.slot) {
				continue
			}
			if b.Follows == l.uncontested.routing && l.uncontested.slots.Has(b.slot) {
				// A fresh batch of another producer may have cleared the slot.
				if l.outlasted(b) {
					o.Batches[i].Withdrawn = true
				}
				continue
			}
			if !synced {
				if err := b.Follows.Sync(ctx); err != nil {
					return fmt.Errorf("%w: cannot read the routing: %v", ErrRefused, err)
				}
				synced = true
			}
			if b.Follows.Left(l.id, o.upload.submitted) || l.outlasted(b) {
				o.Batches[i].Withdrawn = true
			} else {
				l.uncontested = uncontested{b.Follows, 1<<lane.Slots - 1}
			}
		}
	}
	return nil
}
