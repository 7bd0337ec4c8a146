package read

// A fetch that has found less than its MinBytes sets that aside while it waits for more.
//
// Its batches are slices of whole units, so one byte would keep megabytes that the cache has evicted. And if it let
// them go, it might not get them back in time to answer. So it copies them, and goes on reading from where they end.
// The copies take their room from the replay cache. A fetch for which there is none is answered with what it has.

import (
	"errors"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// An aside is what one want has set aside. Invariant: its batches have every event from the wanted offset to the cursor's from.
type aside struct {
	batches []Shifted
	bytes   int
	closed  bool // nothing more is collected
}

// asideCost is the memory that copies take, with the allocator's rounding and their places in a list.
func asideCost(batches []Shifted) int {
	const placeBytes = 64
	bytes := SizeOf(batches)
	return bytes + bytes/8 + placeBytes*len(batches)
}

// SizeOf returns the bytes of batches.
func SizeOf(batches []Shifted) (bytes int) {
	for i := range batches {
		bytes += len(batches[i].Built)
	}
	return bytes
}

// setAside lets go of every unit that the last collect took from. It reports false, and does nothing, if there is no room.
func (f *fetch) setAside() bool {
	if f.bytes == f.asideBytes {
		return true
	}
	cost := 0
	for i := range f.wants {
		cost += asideCost(f.wants[i].Batches)
	}
	if !f.r.replay.lend(cost) {
		return false
	}
	f.borrowed += cost
	f.releaseRead()

	if f.asides == nil {
		f.asides = make([]aside, len(f.wants))
	}
	for i := range f.wants {
		w, c, a := &f.wants[i], &f.cursors[i], &f.asides[i]
		if len(w.Batches) > 0 {
			c.from = w.Next()
			f.answerWhileFresh(w.Topic, c.known)
		}
		for _, b := range w.Batches {
			a.batches = append(a.batches, Shifted{slices.Clone(b.Built), b.Shift})
			a.bytes += len(b.Built)
			a.closed = a.bytes >= w.MaxBytes
			f.asideBytes += len(b.Built)
		}
		w.Batches = nil
	}
	return true
}

// asideOf returns nil if a want has set nothing aside.
func (f *fetch) asideOf(want int) *aside {
	if f.asides == nil || len(f.asides[want].batches) == 0 {
		return nil
	}
	return &f.asides[want]
}

// runAfter is run for a want that has set something aside. What it finds fits behind that.
func (w *walk) runAfter(a *aside, window window) {
	want, before := w.want, w.bytes
	w.taken = a.bytes
	w.run(window)

	deleted := errors.Is(want.Err, ErrOutOfRange) || errors.Is(want.Err, topic.ErrNotFound)
	if want.Err != nil && !deleted {
		// The consumer gets the events before those that cannot be read. Its next fetch meets the error.
		want.Err = nil
		want.Batches = nil
		a.closed = true
	}
	want.Batches = startingAt(want.Batches, a.batches[len(a.batches)-1].end())
	w.bytes = before + SizeOf(want.Batches)
}

// startingAt returns batches without the events before offset. It may leave out some at the end too.
// A table file's batch can have events that an earlier walk took from a block, or from another file.
func startingAt(batches []Shifted, offset record.Offset) []Shifted {
	beginsEarlier := func(b Shifted) bool { return b.First()+b.Shift < offset }
	if len(batches) == 0 || !beginsEarlier(batches[0]) {
		return batches
	}
	end := batches[0].end()
	batches[0] = clip(batches[0], offset, math.MaxInt)
	switch {
	case beginsEarlier(batches[0]):
		return nil
	case batches[0].end() < end:
		return batches[:1]
	}
	return batches
}

// takeBack puts what was set aside before each want's batches.
func (f *fetch) takeBack() {
	for i, a := range f.asides {
		w := &f.wants[i]
		if w.Err == nil && w.Offset < w.LogStartOffset {
			w.Err = ErrOutOfRange
		}
		switch {
		case w.Err != nil:
			w.Batches = nil
		case len(a.batches) > 0:
			if len(w.Batches) == 0 {
				a.batches[len(a.batches)-1].stretchTo(f.cursors[i].from)
			}
			w.Batches = append(a.batches, w.Batches...)
		}
	}
}
