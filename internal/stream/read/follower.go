package read

import (
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// windowLife is how long a follower keeps an entry. By then a table has it.
const windowLife = 20 * time.Second

// A follower keeps the newest entries of one lane.
type follower struct {
	band *bandFollower
	id   lane.ID

	// window is what fetches see of entries.
	window atomic.Pointer[window]
	// ready is the newest entry before the first whose block is being preloaded,
	// or nil if none is. A consumer that has read it has nothing to get yet.
	ready atomic.Pointer[recent]
	// tailed has the slots that a consumer has lately read at the tail: in its low
	// half since the last tidying, and in its high half before that.
	tailed atomic.Uint64

	replays replays

	// Guarded by band.mu.
	entries   window
	changed   bool // since it was last published
	waiters   map[chan struct{}]lane.SlotSet
	coming    int           // entries whose blocks are being preloaded
	announced lane.Position // the waiters have been woken for the entries up to here
}

// A window is an entry of a lane, and all later ones that gave it offsets, up to the newest known.
// Elements are only ever added, so a copy of the slice stays valid without the lock.
type window []*recent

// A recent is an entry in a window.
type recent struct {
	*lane.Entry
	arrived time.Time
	// unit is where its block is or was, if that is known. It saves looking in the caches.
	unit atomic.Pointer[unit]
	// askedAfter is how long after it arrived a walk last looked ahead to it.
	askedAfter atomic.Int64

	coming  bool          // its block is being preloaded; guarded by bandFollower.mu
	getTook time.Duration // for what was left of that; guarded likewise
}

func newRecent(e *lane.Entry, arrived time.Time) *recent {
	next := &recent{Entry: e, arrived: arrived}
	next.askedAfter.Store(int64(-pinLife))
	return next
}

func (w window) end(slot lane.Slot) record.Offset {
	if len(w) == 0 {
		return 0
	}
	return w[len(w)-1].Runs[slot].End
}

// from returns the entries from the one that holds offset, which must be below
// the end, or nil if it is older than the window.
func (w window) from(slot lane.Slot, offset record.Offset) window {
	// Most consumers are a few entries from the end, and each look is a cache miss.
	const near = 8
	for i := len(w) - 1; i >= max(len(w)-near, 0); i-- {
		if w[i].Runs[slot].First <= offset {
			return w[i:]
		}
	}
	if offset < w[0].Runs[slot].First {
		return nil
	}
	return w[sort.Search(len(w), func(i int) bool { return w[i].Runs[slot].End > offset }):]
}

// An arrival is how an entry came.
type arrival struct {
	at     time.Time
	afresh bool // the entry before it is not known
	live   bool // it has just been committed
}

// add appends an entry. It returns a load that the caller must begin, or nil.
func (f *follower) add(e *lane.Entry, how arrival) (load *segmentLoad) {
	r := f.band.r
	next := newRecent(e, how.at)
	if how.afresh {
		f.entries = nil
	}
	if !how.afresh && f.awaited(e) {
		load = r.preloadEntry(f, next)
	} else {
		next.unit.Store(r.tail.peek(blockKey(e.Block)))
	}
	if how.live && e.BlockBytes > 0 {
		u := next.unit.Load()
		r.pace.wrote(e.BlockBytes, u != nil && u.staged, f.replays.count(how.at), how.at)
	}
	if next.coming {
		f.coming++
	}
	f.entries = append(f.entries, next)
	f.changed = true
	return load
}

// awaited reports whether e has events for a consumer at the tail.
func (f *follower) awaited(e *lane.Entry) bool {
	tailed := f.tailed.Load()
	return !e.IsHole() && lane.SlotSet(tailed|tailed>>32)&e.Filled() != 0
}

// noteTailed records that a consumer of slot is at the tail.
func (f *follower) noteTailed(slot lane.Slot) {
	if bit := uint64(1) << slot; f.tailed.Load()&bit == 0 {
		f.tailed.Or(bit)
	}
}

func (f *follower) arrive(e *recent) {
	e.coming = false
	e.getTook = time.Since(e.arrived)
	f.coming--
	f.changed = true
}

// publish shows the entries to fetches, and returns the slots of which more can be served.
func (f *follower) publish() (news lane.SlotSet) {
	if !f.changed {
		return 0
	}
	f.changed = false
	w := f.entries
	ready := len(w) - 1
	for i, left := ready, f.coming; i > 0 && left > 0; i-- {
		if w[i].coming {
			ready = i - 1
			left--
		}
	}
	if ready == len(w)-1 {
		f.ready.Store(nil)
	} else {
		f.ready.Store(w[ready])
	}
	f.window.Store(&w)

	for i := ready; i >= 0 && w[i].Position > f.announced; i-- {
		news |= w[i].Filled()
		if f.awaited(w[i].Entry) {
			f.band.r.getSeconds.Observe(w[i].getTook.Seconds())
			f.band.r.earlierGetsSeconds.Observe((time.Since(w[i].arrived) - w[i].getTook).Seconds())
		}
	}
	if w[0].Position > f.announced {
		news = ^lane.SlotSet(0) // entries may have been missed
	}
	f.announced = max(f.announced, w[ready].Position)
	return news
}

// wake wakes the fetches that wait for any of slots.
func (f *follower) wake(slots lane.SlotSet) {
	if slots == 0 {
		return
	}
	for waiter, wanted := range f.waiters {
		if wanted&slots != 0 {
			wake.Notify(waiter)
		}
	}
}

func (f *follower) subscribe(waiter chan struct{}, slots lane.SlotSet) {
	f.band.mu.Lock()
	defer f.band.mu.Unlock()
	if f.waiters == nil {
		f.waiters = map[chan struct{}]lane.SlotSet{}
	}
	f.waiters[waiter] = slots
}

func (f *follower) unsubscribe(waiter chan struct{}, now time.Time) {
	f.band.mu.Lock()
	defer f.band.mu.Unlock()
	delete(f.waiters, waiter)
	f.band.fetched = now
}

// tidy drops the old entries but the last, which tells where the partitions end.
func (f *follower) tidy(now time.Time) {
	w := f.entries
	old := sort.Search(len(w), func(i int) bool { return now.Sub(w[i].arrived) < windowLife })
	if old > 1 {
		f.entries = slices.Clone(w[old-1:])
		f.changed = true
	}
	f.tailed.Store(f.tailed.Load() << 32)
}
