package read

// What a walk knows of its mates: the fetch's other partitions in the same block or page group.
//
// Quiet partitions run ahead of busy ones (queue.go). If a quiet one's next page group counted as needed, it would
// evict those that it has just read and its neighbours have yet to, and each would be decoded again.

import "github.com/tarnhq/tarn/internal/state/lane"

// leads reports whether another partition of the fetch has yet to come to p's page group, and is near enough to read ahead to it.
func (w *walk) leads(p *piece) bool {
	for _, run := range p.file.footer.Groups[p.group].Runs {
		if !w.topic.Has(run.Partition) {
			continue // it is newer than what the fetch knows of the topic
		}
		mate, wanted := w.wantOf(placeOf(w.topic, run.Partition))
		if !wanted || w.wants[mate].Err != nil {
			continue
		}
		if aside := w.asideOf(mate); aside != nil && aside.closed {
			continue // it will not move in this fetch
		}
		// Its earlier runs are taken to be as long as this one.
		before := int64(run.First - w.cursors[mate].from)
		if before > 0 && before < maxAheadPieces*int64(run.Rows()) && w.isMoving(mate) {
			return true
		}
	}
	return false
}

// isMoving reports whether a want that reads through a plan is worth waiting for. See maxStall.
func (f *fetch) isMoving(want int) bool {
	at, from := placeOf(f.wants[want].Topic, f.wants[want].Partition), f.cursors[want].from
	plan := f.r.plans.find(at, from, f.now)
	if plan == nil || plan.err != nil {
		return false
	}
	p := &plan.from(from)[0]
	return !p.empty && !f.r.isStalled(f.r.replay, p.key(), f.now)
}

// mateLacks reports whether e's block has events that a partition of the fetch has yet to read.
func (w *walk) mateLacks(e *lane.Entry) bool {
	if e.IsHole() {
		return false
	}
	for slot := range lane.Slot(lane.Slots) {
		run := &e.Runs[slot]
		if run.First == run.End || !w.cursors[w.index].lane.slots.Has(slot) {
			continue
		}
		if mate, wanted := w.wantOf(place{lane: w.place.lane, slot: slot}); wanted && w.cursors[mate].from < run.End {
			return true
		}
	}
	return false
}

// wantOf returns the index of a partition's want, if the fetch has one.
func (f *fetch) wantOf(at place) (index int, wanted bool) {
	if f.indexes == nil {
		f.indexes = make(map[pinner]int, len(f.wants))
		for i, c := range f.cursors {
			if c.follower != nil {
				f.indexes[place{lane: c.follower.id, slot: c.slot}.pinner()] = i
			}
		}
	}
	index, wanted = f.indexes[at.pinner()]
	return index, wanted
}
