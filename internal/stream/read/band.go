package read

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

const (
	// followerLife is how long a band is followed after its last fetch.
	followerLife = 30 * time.Second
	// pollAfter bounds the delay that a silent watch can cause.
	pollAfter = 2 * time.Second
	// behindAfter replaces it once the watch is known to owe an entry.
	behindAfter = 200 * time.Millisecond
	// lostAfter is how long polls may fail before consumers are told so.
	lostAfter = 5 * time.Second
)

// A bandFollower takes one band's entries, and deals them out to its lanes. They come from this
// broker's own commits, from a watch, and from reads, in any order and with repeats.
type bandFollower struct {
	r     *Reader
	id    lane.Band
	lanes [lane.BandLanes]follower

	// watched is set once the lanes have been current and are kept so.
	watched atomic.Bool
	// lost is set while the band cannot be read, and may be moving on unseen.
	lost atomic.Bool
	// See recall.go.
	fromCatalog, fromTrails recollection

	mu       sync.Mutex    // guards the lanes too
	head     lane.Position // of the newest entry that was dealt out
	told     lane.Position // of the newest that is known to be committed
	fetched  time.Time
	heard    time.Time
	stopFeed func()
}

func (r *Reader) follower(id lane.ID) *follower { return r.band(id.Band()).lane(id) }

func (b *bandFollower) lane(id lane.ID) *follower { return &b.lanes[id.InBand()] }

// followed returns nil if the band is not being followed.
func (r *Reader) followed(id lane.Band) *bandFollower {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.bands[id]
}

func (r *Reader) band(id lane.Band) *bandFollower {
	if b := r.followed(id); b != nil {
		return b
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bands[id] == nil {
		b := &bandFollower{r: r, id: id, heard: time.Now(), stopFeed: func() {}}
		for i := range b.lanes {
			b.lanes[i].band = b
			b.lanes[i].id = id.FirstLane() + lane.ID(i)
			b.lanes[i].window.Store(new(window))
		}
		r.bands[id] = b
	}
	return r.bands[id]
}

func (b *bandFollower) newest() lane.Position {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.head
}

// committed takes an entry of this broker's. Another writer's before it may still be on its way,
// and the watch then brings both.
func (b *bandFollower) committed(e *lane.BandEntry) {
	b.r.cfg.Witness.Committed(e)
	b.mu.Lock()
	b.told = max(b.told, e.Position)
	early := b.watched.Load() && e.Position > b.head+1
	b.mu.Unlock()
	if !early {
		b.extend([]*lane.BandEntry{e})
	}
}

// extend adds the entries that are new. After a gap it starts again from them,
// and what was missed is found through a plan.
func (b *bandFollower) extend(entries []*lane.BandEntry) {
	// This is outside the lock, since spawn takes Reader.mu, and tidying takes that first.
	for _, load := range b.add(entries) {
		b.r.tail.blocks.begin(load)
	}
}

// add returns the preloads that must now be begun.
func (b *bandFollower) add(entries []*lane.BandEntry) (loads []*segmentLoad) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.heard = now
	b.lost.Store(false)
	before := b.head
	for _, e := range entries {
		if e.Position <= b.head {
			continue
		}
		// The first entries that are read may be of any age.
		how := arrival{at: now, afresh: b.head == 0 || e.Position > b.head+1, live: before > 0}
		b.head = e.Position
		b.r.cfg.Witness.Committed(e)
		for i := range b.lanes {
			f := &b.lanes[i]
			if !how.afresh && e.Filled(f.id) == 0 {
				continue
			}
			if load := f.add(e.LeanLane(f.id), how); load != nil {
				loads = append(loads, load)
			}
		}
	}
	if b.head != before {
		b.publish()
	}
	return loads
}

// publish shows all lanes before it wakes anybody, so that a fetch over several looks once.
func (b *bandFollower) publish() {
	var news [lane.BandLanes]lane.SlotSet
	for i := range b.lanes {
		news[i] = b.lanes[i].publish()
	}
	for i, slots := range news {
		b.lanes[i].wake(slots)
	}
}

// arrive ends the preloading of those of the blocks that are b's, whether or not it worked.
func (b *bandFollower) arrive(preloads []*preload) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, l := range preloads {
		if l.follower.band == b {
			l.follower.arrive(l.entry)
		}
	}
	b.publish()
}

// tidy trims the windows, and reports whether b should be dropped, or else polled.
func (b *bandFollower) tidy(now time.Time) (unused, quiet bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	waiters := 0
	for i := range b.lanes {
		b.lanes[i].tidy(now)
		waiters += len(b.lanes[i].waiters)
	}
	b.publish()

	used := b.heard
	if b.watched.Load() {
		used = b.fetched
	}
	if waiters == 0 && now.Sub(used) > followerLife {
		b.watched.Store(true) // a fetch that has just found b must start no feed, since nobody would stop it
		b.stopFeed()
		return true, false
	}
	silence := now.Sub(b.heard)
	overdue := silence >= pollAfter || silence >= behindAfter && b.told > b.head
	return false, b.watched.Load() && overdue
}

// tidyFollowers drops the bands that nobody uses, and polls the quiet ones.
func (r *Reader) tidyFollowers(ctx context.Context, now time.Time) {
	var polled []*bandFollower
	r.mu.Lock()
	for id, b := range r.bands {
		unused, quiet := b.tidy(now)
		if unused {
			delete(r.bands, id)
		} else if quiet {
			polled = append(polled, b)
		}
	}
	r.mu.Unlock()
	if len(polled) == 0 {
		return
	}

	_, err := r.refresh(ctx, polled)
	if r.pollStreak.Persists(err) && ctx.Err() == nil {
		r.complain("cannot read the newest entries", err)
	}
	if err != nil && ctx.Err() == nil {
		for _, b := range polled {
			b.mu.Lock()
			b.lost.Store(time.Since(b.heard) > lostAfter)
			b.mu.Unlock()
		}
	}
}
