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

// ErrOvertaken refuses a batch because a later one of its producer may have been written.
var ErrOvertaken = fmt.Errorf("%w: the partition has moved to another broker; ask for metadata", ErrRefused)

// A Routing is the one that a producer follows. It must be comparable.
type Routing interface {
	// Sync reads it now.
	Sync(context.Context) error
	// Left reports whether a lane has gone from this broker to another, even if it has
	// come back since the moment given.
	Left(id lane.ID, since time.Time) bool
}

// uncontested are the slots of a lane that no other broker has written since a
// Routing was read, and said that the lane had not left.
type uncontested struct {
	routing Routing
	slots   lane.SlotSet
}

// noteOthers takes in entries that other brokers may have written.
func (u *uncontested) noteOthers(entries []*lane.Entry) {
	for _, e := range entries {
		u.slots &^= e.Filled()
	}
}

// withdrawOvertaken marks the batches that could land behind their successors.
// The lane's state must be the one that they are then sequenced on.
func (l *laneWriter) withdrawOvertaken(ctx context.Context, offers []*offer) error {
	synced := false
	for _, o := range offers {
		for i, b := range o.batches {
			if b.Follows == nil || b.Follows == l.uncontested.routing && l.uncontested.slots.Has(b.slot) {
				continue
			}
			if !synced {
				if err := b.Follows.Sync(ctx); err != nil {
					return fmt.Errorf("%w: cannot read the routing: %v", ErrRefused, err)
				}
				synced = true
			}
			if b.Follows.Left(l.id, o.upload.submitted) {
				o.Batches[i].Withdrawn = true
			} else {
				l.uncontested = uncontested{b.Follows, 1<<lane.Slots - 1}
			}
		}
	}
	return nil
}
