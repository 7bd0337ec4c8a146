package read

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// windowLife is how long a follower keeps an entry. By then a table has it.
	windowLife = 20 * time.Second
	// firstWindow is how many entries a new follower begins with.
	firstWindow = 32
	// followerLife is how long a lane is followed after its last fetch.
	followerLife = 30 * time.Second
	// pollAfter bounds the delay that a silent watch can cause.
	pollAfter = 2 * time.Second
	// lostAfter is how long polls may fail before consumers are told so.
	lostAfter = 5 * time.Second

	// A broker that writes a lane all the time learns of other writers from its
	// own conflicts, and a watch would only echo its commits. So it drops the
	// watch after soleRun commits in a row, each within soleGap of the last.
	soleRun = 50
	soleGap = 500 * time.Millisecond

	// A lane is shared while this broker and another have both written it within sharedLife.
	sharedLife = 5 * time.Second
	// maxUnapplied bounds the entries that are kept whole for a shared lane's writer.
	maxUnapplied = 32
)

// A follower keeps the newest entries of one lane. They come from this broker's
// own commits, from a watch, and from reads, in any order and with repeats.
type follower struct {
	r  *Reader
	id lane.ID

	// window is consecutive entries, up to the newest known. Elements are only
	// ever added, so a copy of the slice stays valid without the lock.
	window atomic.Pointer[window]
	// watched is set once the window has been current and is kept so.
	watched atomic.Bool
	// lost is set while the lane cannot be read, and may be moving on unseen.
	lost atomic.Bool

	// ready is the newest entry before the first whose block is being preloaded,
	// or nil if none is. A consumer that has read it has nothing to get yet.
	ready atomic.Pointer[recent]
	// tailed has the slots that a consumer has lately read at the tail: in its low
	// half since the last tidying, and in its high half before that.
	tailed atomic.Uint64

	replays replays

	mu             sync.Mutex
	waiters        map[chan struct{}]struct{}
	fetched        time.Time
	heard          time.Time
	ownAt, otherAt time.Time     // when an entry of this broker's, and of another's, last came
	ownRun         int           // the newest entries that this broker wrote in quick succession
	coming         int           // entries whose blocks are being preloaded
	announced      lane.Position // the waiters have been woken for the entries up to here
	unapplied      []*lane.Entry // see Reader.EntriesAfter
}

type window []*recent

// A recent is an entry in a window.
type recent struct {
	*lane.Entry
	arrived time.Time
	block   *atomic.Pointer[content] // holds the block if this broker wrote or preloaded it, until it is evicted
	coming  bool                     // its block is being preloaded; guarded by follower.mu
}

func (w window) head() lane.Position {
	if len(w) == 0 {
		return 0
	}
	return w[len(w)-1].Position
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

func (r *Reader) follower(id lane.ID) *follower {
	r.mu.RLock()
	f := r.followers[id]
	r.mu.RUnlock()
	if f != nil {
		return f
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.followers[id] == nil {
		f = &follower{r: r, id: id, waiters: map[chan struct{}]struct{}{}, heard: time.Now()}
		f.window.Store(new(window))
		r.followers[id] = f
	}
	return r.followers[id]
}

// extend adds the entries that are new. After a gap it starts again from them,
// and what was missed is found through a plan.
func (f *follower) extend(entries []*lane.Entry) {
	// This is outside the lock, since spawn takes Reader.mu, and tidying takes that first.
	for _, name := range f.add(entries) {
		f.r.spawn(func(ctx context.Context) { f.r.preloads.fetch(ctx, name) })
	}
}

// add returns the segments that must now be preloaded.
func (f *follower) add(entries []*lane.Entry) (segments []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	f.heard = now
	f.lost.Store(false)
	w := *f.window.Load()
	head := w.head()
	wasShared := f.shared(now)
	for _, e := range entries {
		if e.Position <= w.head() {
			continue
		}
		if e.Position > w.head()+1 {
			w = nil
		}
		next := &recent{Entry: e.ForReading(), arrived: now, block: f.r.tail.peek(blockKey(e.Block))}
		own := next.block.Load() != nil
		f.ownRun++
		if !own || len(w) == 0 || now.Sub(w[len(w)-1].arrived) > soleGap {
			f.ownRun = 0
		}
		if head > 0 { // the first entries that are read may be of any age
			f.noteWriter(e, own, now)
			f.r.pace.wrote(e.BlockBytes, own, f.replays.count(now), now)
		}
		if !own && len(w) > 0 && f.awaited(e) {
			if f.r.preloads.add(f, next) {
				segments = append(segments, e.Block.Segment)
			}
			if next.coming {
				f.coming++
			}
		}
		w = append(w, next)
	}
	if w.head() != head {
		f.publish(w)
	}
	if f.shared(now) && !wasShared || f.ownRun == soleRun {
		f.r.reviewFeeds()
	}
	return segments
}

func (f *follower) noteWriter(e *lane.Entry, own bool, now time.Time) {
	if own {
		f.ownAt = now
		f.unapplied = nil // its writer has sequenced e after them
		return
	}
	f.otherAt = now
	if f.shared(now) && len(f.unapplied) < maxUnapplied {
		f.unapplied = append(f.unapplied, e)
	}
}

func (f *follower) shared(now time.Time) bool {
	return now.Sub(f.ownAt) < sharedLife && now.Sub(f.otherAt) < sharedLife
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

// arrive ends the preloading of e's block, whether or not that worked.
func (f *follower) arrive(e *recent) {
	f.mu.Lock()
	defer f.mu.Unlock()
	e.coming = false
	f.coming--
	f.publish(*f.window.Load())
}

// publish shows w to fetches, and wakes them if more of it can be served.
func (f *follower) publish(w window) {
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

	if w[ready].Position <= f.announced {
		return
	}
	f.announced = w[ready].Position
	for wake := range f.waiters {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

// EntriesAfter returns consecutive entries after a position that other brokers have
// committed, if it knows of any. A lane's writer that applies them need not lose a
// commit to learn of them.
func (r *Reader) EntriesAfter(id lane.ID, position lane.Position) (entries []*lane.Entry) {
	f := r.follower(id)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range f.unapplied {
		if e.Position == position+1 {
			entries = append(entries, e)
			position++
		}
	}
	f.unapplied = nil
	return entries
}

// extendWith decodes the items that f lacks. Most of what a watch brings are
// this broker's own commits.
func (f *follower) extendWith(items []catalog.Item) error {
	head := f.window.Load().head()
	entries, err := lane.DecodeEntries(slices.DeleteFunc(items, func(item catalog.Item) bool {
		_, position, err := lane.ParseEntryKey(item.Key)
		return err == nil && position <= head
	}))
	if err == nil {
		f.extend(entries)
	}
	return err
}

func (f *follower) subscribe(wake chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiters[wake] = struct{}{}
}

func (f *follower) unsubscribe(wake chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.waiters, wake)
	f.fetched = time.Now()
}

// refresh brings followers up to the moment of the call, and returns a revision
// that they have all seen.
func (r *Reader) refresh(ctx context.Context, followers []*follower) (catalog.Revision, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()

	ranges := make([]catalog.Range, len(followers))
	var blank []int
	var newest []catalog.Range
	for i, f := range followers {
		head := f.window.Load().head()
		if ranges[i] = f.id.After(head); head == 0 {
			blank, newest = append(blank, i), append(newest, f.id.Newest())
		}
	}
	if len(blank) > 0 {
		view, err := r.cfg.Catalog.Read(ctx, catalog.Latest, newest...)
		if err != nil {
			return 0, err
		}
		for j, i := range blank {
			if _, head, err := lane.ParseEntryKey(view.First(j).Key); err == nil && head > firstWindow {
				ranges[i] = followers[i].id.After(head - firstWindow)
			}
		}
	}
	view, err := r.cfg.Catalog.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return 0, err
	}
	for i, f := range followers {
		err = cmp.Or(err, f.extendWith(view.Ranges[i]))
	}
	return view.Revision, err
}

// watch keeps f, which has just been refreshed, current until it is dropped.
func (f *follower) watch() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.watched.Swap(true) {
		f.fetched = time.Now()
		f.r.reviewFeeds()
	}
}

func (f *follower) needsWatch(now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	w := *f.window.Load()
	sole := f.ownRun >= soleRun && now.Sub(w[len(w)-1].arrived) < soleGap
	return !sole && (f.watched.Load() || f.shared(now))
}

// tidyFollowers trims the windows, drops the lanes that nobody uses, and polls
// the quiet ones.
func (r *Reader) tidyFollowers(ctx context.Context, now time.Time) {
	var quiet []*follower
	r.mu.Lock()
	for id, f := range r.followers {
		f.mu.Lock()
		w := *f.window.Load()
		if old := sort.Search(len(w), func(i int) bool { return now.Sub(w[i].arrived) < windowLife }); old > 1 {
			w = slices.Clone(w[old-1:])
			f.publish(w)
		}
		f.tailed.Store(f.tailed.Load() << 32)
		used := f.heard
		if f.watched.Load() {
			used = f.fetched
		}
		unused := len(f.waiters) == 0 && now.Sub(used) > followerLife
		switch {
		case unused:
			delete(r.followers, id)
		case f.watched.Load() && now.Sub(f.heard) >= pollAfter:
			quiet = append(quiet, f)
		}
		f.mu.Unlock()
	}
	r.mu.Unlock()
	r.reviewFeeds()

	if len(quiet) > 0 {
		_, err := r.refresh(ctx, quiet)
		if r.pollPatience.Exhausted(err) && ctx.Err() == nil {
			r.complain("cannot read the newest entries", err)
		}
		if err != nil && ctx.Err() == nil {
			for _, f := range quiet {
				f.mu.Lock()
				f.lost.Store(time.Since(f.heard) > lostAfter)
				f.mu.Unlock()
			}
		}
	}
}
