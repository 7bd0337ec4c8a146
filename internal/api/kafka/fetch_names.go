package kafka

import (
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// bookmarks holds where a connection's last reply left off in each partition.
//
// Before version 13 a Fetch names its topics, and a name may have passed to a new
// topic without this broker having heard. A consumer that carries on from its
// bookmark is reading the topic that it has been reading. For any other, the
// topics are read afresh.
type bookmarks struct {
	lanes map[lane.ID]*laneBookmarks

	// A fetch names a lane's partitions together, so most need no look into the map.
	lastID lane.ID
	last   *laneBookmarks
}

type laneBookmarks struct {
	known   lane.SlotSet
	offsets [lane.Slots]record.Offset
}

func (b *bookmarks) cost() int { return len(b.lanes) * (mapEntryCost + 8*lane.Slots) }

// of returns nil if no reply has had the lane.
func (b *bookmarks) of(id lane.ID) *laneBookmarks {
	if b.last == nil || b.lastID != id {
		b.lastID = id
		b.last = b.lanes[id]
	}
	return b.last
}

func cellOf(w *read.PartitionFetch) topic.Cell {
	id, slot := w.Topic.Place(w.Partition)
	return topic.Cell(id)*lane.Slots + topic.Cell(slot)
}

func (b *bookmarks) continues(w *read.PartitionFetch) bool {
	id, slot := w.Topic.Place(w.Partition)
	marks := b.of(id)
	return marks != nil && marks.known.Has(slot) && marks.offsets[slot] == w.Offset
}

// confirmNames places f's wants again if any of them needs fresh topics.
func (b *bookmarks) confirmNames(f *fetchCall, finder *topicFinder) {
	needsFresh := func(i int) bool { return !f.parts[i].ref.byID && f.wants[i].Err == nil && !b.continues(&f.wants[i]) }
	for i := 0; i < len(f.wants) && !finder.synced; i++ {
		if needsFresh(i) {
			finder.sync()
		}
	}
	if !finder.synced {
		return
	}
	f.place(finder)
	for i := range f.wants {
		if finder.stale != nil && needsFresh(i) {
			f.wants[i].Err = finder.stale
			f.limits.MaxWait = 0
		}
	}
}

func (b *bookmarks) note(f *fetchCall) {
	if b.lanes == nil || len(b.lanes) > maxFetchPartitions {
		*b = bookmarks{lanes: map[lane.ID]*laneBookmarks{}}
	}
	for i := range f.wants {
		w := &f.wants[i]
		if f.parts[i].ref.byID || w.Err != nil {
			continue
		}
		id, slot := w.Topic.Place(w.Partition)
		marks := b.of(id)
		if marks == nil {
			marks = new(laneBookmarks)
			b.lanes[id] = marks
		}
		marks.known |= 1 << slot
		marks.offsets[slot] = w.Next()
	}
}

// namesSyncLimit outlasts an election in the catalog, which is no reason to send consumers elsewhere.
const namesSyncLimit = 4 * time.Second

// withholdDeleted takes back the events of a topic that may have been recreated since the request arrived.
func (c *conn) withholdDeleted(r *request, f *fetchCall) {
	if f.foundBytes() == 0 {
		return
	}
	known := c.server.cfg.Topics.KnowsNames(r.arrived) // before the finder takes the topics
	finder := c.server.topicFinder(c.working, c.readable)
	if !known {
		finder.syncWithin(namesSyncLimit)
	}
	for i := range f.wants {
		switch w := &f.wants[i]; {
		case w.Err != nil || len(w.Batches) == 0:
		case finder.stale != nil:
			w.Err = finder.stale
		case !finder.set.Gone(w.Topic.ID):
		case f.byID:
			w.Err = errUnknownTopicID
		default:
			w.Err = topic.ErrNotFound
		}
	}
}
