package ingest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

// A batch without a sequence number keeps its order only while its producer uses one
// broker. When a lane moves, the producer sends to the new broker while it still has
// batches in flight here, and the later ones can be committed first. So such a batch is
// refused if its lane has left, and another broker has since written to its partition.
//
// No clock is involved. If the later batch is sequenced first, this one's claim says that it is
// contested. The routing that is read after that is at least as new as the one that sent the producer there.
//
// A broker that was paused or cut off can have its lanes back before it reads what was
// sent meanwhile. So a batch is also refused if, since it may have been sent, this broker
// has been out of the routing and has found another's write to its partition.
//
// After a stall of the catalog, brokers list themselves again one by one, and each shows clients what it has seen so far.
// Nothing here tells where those were sent. So for a moment any batch is refused that was on its way when another's write was found.
// That would be every batch of a partition which other brokers write all the time, so those are left out.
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
	// Disputed reports whether other brokers may be showing a routing that this one has never seen.
	Disputed() bool
}

// unreadFor is how long a batch may lie in its socket, which is read at least once for each flush.
const unreadFor = 250 * time.Millisecond

// See laneOrder.isShared.
const (
	streakGap  = time.Second
	longStreak = 2 * time.Second
	sharedFor  = 10 * time.Minute
)

// laneOrder is what a Writer knows of others' writes to one lane. It is guarded by sequencers.mu.
type laneOrder struct {
	// Nothing that others wrote up to cleared is a successor of a batch that follows routing.
	routing Routing
	cleared catalog.Revision
	// began is the same for any other routing. At first it is from before the Writer's first batch was sent.
	began catalog.Revision

	othersFound [lane.Slots]time.Time // when another broker's write was last found
	// Writes to any slot have been found since streakBegan, up to streakEnded. sharedAt is when a streak last was a long one.
	streakBegan, streakEnded, sharedAt time.Time
}

// A guard is what is needed of a batch that Follows a Routing. Unlike the batch, it outlives the answer.
type guard struct {
	index     int32 // among the offer's batches
	block     int32
	slot      lane.Slot
	follows   Routing
	sentAfter time.Time
}

// outlasted reports whether g's batch may have waited unread while its producer wrote elsewhere.
// The routing must have been read since others' writes to its slot were found.
func (l *laneWriter) outlasted(g guard, submitted time.Time) bool {
	found := l.order.othersFound[g.slot]
	if found.After(submitted.Add(-unreadFor)) && !l.order.isShared(found) && g.follows.Disputed() {
		return true
	}
	return !g.sentAfter.IsZero() && found.After(g.sentAfter) && g.follows.Lapsed(l.id, g.sentAfter)
}

// guardBlocks returns o's blocks as its sequencer gets them.
func (o *offer) guardBlocks() []sequence.Block {
	o.withdrawal = ErrOvertaken
	blocks := make([]sequence.Block, len(o.blocks))
	first := 0
	for i, block := range o.blocks {
		l := block.lane
		blocks[i] = sequence.Block{Lane: l.id, Offer: block.Offer, Cleared: max(l.order.cleared, l.order.began)}
		for _, at := range block.guarded {
			b := block.batches[at]
			g := guard{index: int32(first) + at, block: int32(i), slot: b.slot, follows: b.Follows, sentAfter: b.request.SentAfter}
			// A fresh batch of another producer may have cleared the lane.
			if l.outlasted(g, o.upload.submitted) {
				block.Batches[at].Withdrawn = true
				continue
			}
			o.guards = append(o.guards, g)
			// A lane is cleared as a whole, so writes to any of its slots must be found first.
			blocks[i].Guarded = 1<<lane.Slots - 1
			if g.follows != l.order.routing {
				blocks[i].Cleared = l.order.began
			}
		}
		first += len(block.batches)
	}
	return blocks
}

// review approves a contested claim, or withdraws the batches that could land behind their successors.
func (s *sequencers) review(o *offer, c *sequence.Claim) {
	if len(o.guards) == 0 {
		return // no sequencer contests such an offer
	}
	found := time.Now()
	err := syncUntil(o.done, o.guards[0].follows)

	s.mu.Lock()
	defer s.unlock()
	if o.settled() {
		return
	}
	if err != nil {
		o.withdrawal = fmt.Errorf("%w: cannot read the routing: %v", ErrRefused, err)
	}
	for i, guards := 0, o.guards; len(guards) > 0; i++ {
		n := 0
		for n < len(guards) && int(guards[n].block) == i {
			n++
		}
		if n > 0 && c.Contested[i] != 0 {
			o.blocks[i].lane.order.noteOthers(c.Contested[i], found)
			o.reviewBlock(guards[:n], c, err == nil)
		}
		guards = guards[n:]
	}
	if o.hasWithdrawals(c) {
		o.report.Approved = max(o.report.Approved, c.Term)
	}
	s.sendReport(o)
	nudge(o.upload.news)
}

// clearUncontested notes the lanes to which no other broker has written, as o's committed claim proves.
// A later sequencer cannot tell who wrote the entries that are trimmed, and would contest them.
func (o *offer) clearUncontested() {
	c := o.committed
	for i := range o.request.Blocks {
		offered, order := &o.request.Blocks[i], &o.blocks[i].lane.order
		if offered.Guarded == 0 || c.Contested != nil && c.Contested[i] != 0 {
			continue
		}
		if order.began >= offered.Cleared {
			order.began = max(order.began, c.Revision)
		}
		if order.cleared >= offered.Cleared {
			order.cleared = max(order.cleared, c.Revision)
		}
	}
}

// syncUntil reads a routing, unless done is closed first.
func syncUntil(done <-chan struct{}, routing Routing) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-done:
			cancel()
		case <-ctx.Done():
		}
	}()
	return routing.Sync(ctx)
}

func (order *laneOrder) noteOthers(slots lane.SlotSet, found time.Time) {
	if found.Sub(order.streakEnded) > streakGap {
		order.streakBegan = found
	}
	order.streakEnded = found
	if found.Sub(order.streakBegan) >= longStreak {
		order.sharedAt = found
	}
	for slot := range lane.Slot(lane.Slots) {
		if slots.Has(slot) {
			order.othersFound[slot] = found
		}
	}
}

// isShared reports whether other brokers have lately written the lane for longer than a move takes.
func (order *laneOrder) isShared(now time.Time) bool { return now.Sub(order.sharedAt) < sharedFor }

// reviewBlock is for the guards of one contested block. synced says that the routing has been read since c came.
func (o *offer) reviewBlock(guards []guard, c *sequence.Claim, synced bool) {
	at := guards[0].block
	l := o.blocks[at].lane
	var routing Routing
	left := false
	for _, g := range guards {
		if g.follows != routing {
			routing = g.follows
			left = !synced || routing.Left(l.id, o.upload.submitted)
			if !left && c.Revision >= l.order.cleared {
				l.order.routing = routing
				l.order.cleared = c.Revision
			}
		}
		if c.Contested[at].Has(g.slot) && (left || l.outlasted(g, o.upload.submitted)) {
			o.withdraw(g.index)
		}
	}
}

// withdraw keeps the indexes sorted.
func (o *offer) withdraw(index int32) {
	if at, found := slices.BinarySearch(o.report.Withdrawn, index); !found {
		o.report.Withdrawn = slices.Insert(o.report.Withdrawn, at, index)
	}
}

// hasWithdrawals reports whether c writes no batch that has been withdrawn. A retry is not refused, but writes nothing.
func (o *offer) hasWithdrawals(c *sequence.Claim) bool {
	return !slices.ContainsFunc(o.report.Withdrawn, func(index int32) bool {
		return c.Outcomes[index].Err == nil && !c.Outcomes[index].Repeats
	})
}
