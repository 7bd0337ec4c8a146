package kafka

import (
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
type bookmarks map[topic.Cell]record.Offset

func cellOf(w *read.PartitionFetch) topic.Cell {
	id, slot := w.Topic.Place(w.Partition)
	return topic.Cell(id)*lane.Slots + topic.Cell(slot)
}

func (b bookmarks) continues(w *read.PartitionFetch) bool {
	offset, known := b[cellOf(w)]
	return known && offset == w.Offset
}

// confirmNames places f's wants again if any of them needs fresh topics.
func (b bookmarks) confirmNames(f *fetchCall, finder *topicFinder) {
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
	if *b == nil || len(*b) > maxFetchPartitions {
		*b = bookmarks{}
	}
	for i := range f.wants {
		if w := &f.wants[i]; !f.parts[i].ref.byID && w.Err == nil {
			(*b)[cellOf(w)] = w.Next()
		}
	}
}
