package read

// Loading a late consumer's blocks in the order in which they were written.
//
// A segment has a block of each lane, and one GET can bring them all. But each partition gets the same number of bytes
// in a reply, so quiet ones run ahead of busy ones. If each loads for itself, every block takes a GET of its own, and is
// evicted and loaded again for the partitions that follow. A busy broker gets blocks faster than it can load them that way.
//
// So the walks only list the blocks that they come to. The fetch then loads the oldest, up to a share of the cache,
// and a partition that is further on waits for the others. Nothing that is in memory is ever held back.
// See journal/catching-up-in-step.md.

import (
	"cmp"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

const (
	// At least this many late consumers fit side by side in the room for loading ahead.
	minShares = 3
	// A partition waits only for those that are at most maxLead behind it. Beyond that, another share begins.
	maxLead = 20 * time.Second
)

// A blockQueue is the blocks that the walks of one collect have come to, loaded or not, but for the fresh ones.
type blockQueue struct {
	blocks []queuedBlock
	places map[blockID]int // in blocks
}

// A blockID has neither pointers nor padding, so it is hashed in one step.
type blockID struct {
	laneAndCache uint64
	position     lane.Position
}

func (w *walk) blockID(p *piece, c *cache) blockID {
	id := blockID{uint64(w.place.lane) << 1, p.entry.Position}
	if c == w.r.tail {
		id.laneAndCache++
	}
	return id
}

func (q *blockQueue) has(id blockID) bool {
	_, listed := q.places[id]
	return listed
}

type queuedBlock struct {
	entry       *lane.Entry
	timeMs      int64 // the entry's
	cache       *cache
	cached      bool // it is known to be there, or on its way
	paced       bool
	planned     bool // it was not found in a window
	demand      demand
	lookedAhead bool    // see lookAheadForLane
	atEdge      *recent // set if the tail cache has the block, but not for long. See edge.go.
}

func (b *queuedBlock) bytes() int { return b.entry.BlockBytes + unitOverhead }

func (q *blockQueue) bytesFor(c *cache) (bytes int) {
	for i := range q.blocks {
		if b := &q.blocks[i]; b.cache == c {
			bytes += b.bytes()
		}
	}
	return bytes
}

func (q *blockQueue) reset() {
	q.blocks = q.blocks[:0]
	clear(q.places)
}

// enqueue lists p's block, and reports whether this walk is the first to come to it.
// The result is valid until the next call.
func (w *walk) enqueue(p *piece, c *cache) (_ *queuedBlock, first bool) {
	q, id := &w.queue, w.blockID(p, c)
	place, listed := q.places[id]
	if !listed {
		if q.places == nil {
			q.places = map[blockID]int{}
		}
		place = len(q.blocks)
		q.places[id] = place
		q.blocks = append(q.blocks, queuedBlock{entry: p.entry, timeMs: p.entry.TimeMs, cache: c, paced: p.paced, demand: demand{anyone, ahead}})
	}
	if w.next == w.from {
		q.blocks[place].demand = demand{w.pinner(), needed}
		q.blocks[place].cached = false // it may have been evicted since an earlier walk saw it
	}
	return &q.blocks[place], !listed
}

// loadQueued begins to load the oldest of the listed blocks. Those of one segment are asked for together, and so share a GET.
func (f *fetch) loadQueued() {
	if len(f.queue.blocks) == 0 {
		return
	}
	slices.SortFunc(f.queue.blocks, func(a, b queuedBlock) int { return cmp.Compare(a.timeMs, b.timeMs) })

	// The caches are apart, so a partition that is nearly on time never waits for one that is far behind.
	tailFits := f.loadOldest(f.r.tail)
	replayFits := f.loadOldest(f.r.replay)
	if !tailFits || !replayFits {
		// The next collect must list them all again, or it would find room for what was left out.
		for i := range f.cursors {
			f.cursors[i].lookedAhead = false
		}
	}
}

// loadOldest does that for one cache, and reports whether all of its blocks were within the share.
func (f *fetch) loadOldest(c *cache) (fits bool) {
	refused := false
	load := func(b queuedBlock) {
		p := piece{entry: b.entry, paced: b.paced}
		// After a refusal, smaller blocks would still get in, each with a GET of its own.
		if b.cached || refused && b.demand.rank == ahead {
			return
		}
		if b.atEdge != nil && c.adopt(b.atEdge, f.now) || c.has(p.key()) {
			return
		}
		if c.ask(&p, b.demand, f.now).unit == nil {
			refused = true
			f.noteShutOut(&p, c, b.demand)
		}
	}

	fits = true
	share := c.aheadShare(f.queue.bytesFor(c))
	var shareBeganMs int64
	var room int
	var ofStalled []queuedBlock
	stalled := map[lane.ID]bool{} // by each lane's oldest block
	for _, b := range f.queue.blocks {
		if b.cache != c {
			continue
		}
		if isFirst := len(stalled) == 0; isFirst || b.timeMs-shareBeganMs > maxLead.Milliseconds() {
			shareBeganMs = b.timeMs
			room = share
		}
		if room < 0 && !f.longAway {
			fits = false
			continue
		}
		if _, seen := stalled[b.entry.Lane]; !seen {
			stalled[b.entry.Lane] = f.r.isStalled(c, blockKey(b.entry.Block), f.now)
		}
		if stalled[b.entry.Lane] {
			ofStalled = append(ofStalled, b)
			continue
		}
		room -= b.bytes()
		load(b)
	}
	// A lane that does not move on holds up no other, and gets the room that they leave.
	for _, b := range ofStalled {
		load(b)
	}
	return fits
}
