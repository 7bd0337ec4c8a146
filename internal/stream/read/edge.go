package read

// Getting a late consumer across the edge of the tail cache.
//
// That cache evicts its oldest blocks as fast as new ones are written. A consumer that needs the block just before
// them waits for a GET, and meanwhile loses as many as it gains. It would stay at the edge for ever. So the replay cache
// takes over the blocks near the edge that a fetch looks ahead to, and loads those beyond it. Pinning them where they are
// would push the edge on, towards the live consumers. See journal/bugs/stuck-at-the-tail-caches-edge.md.

import "time"

// The oldest edgeShare of the time that the tail cache spans counts as its edge.
const edgeShare = 3

// noteEvicted moves the edge on, after u has had to make room.
func (c *cache) noteEvicted(u *unit, now time.Time) {
	edge := u.added.Add(now.Sub(u.added) / edgeShare).UnixNano()
	c.edge.Store(max(c.edge.Load(), edge))
}

// isNearEdge reports whether the tail cache has evicted e's block for lack of room, or soon will.
func (r *Reader) isNearEdge(e *recent) bool { return e.arrived.UnixNano() < r.tail.edge.Load() }

// adopt pins e's block, and shares its memory with the cache that has it. It reports false if that has evicted it, or there is no room.
func (c *cache) adopt(e *recent, now time.Time) bool {
	other := e.unit.Load()
	data := other.held()
	if data == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	u := c.units[other.key]
	if u == nil || u.err != nil {
		bytes := cap(data.block.Data) + unitOverhead
		if c.bytesFrom(ahead)+bytes > c.aheadRoom() {
			return false
		}
		u = c.add(other.key, bytes)
		u.content.Store(data)
	}
	c.pin(u, demand{anyone, ahead}, now)
	e.unit.Store(u)
	return true
}
