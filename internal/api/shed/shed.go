// Package shed bounds the memory that a server's connections keep, by closing
// those of the client that keeps the most.
//
// It is for memory that is already allocated when its size becomes known, or that
// a client can keep for as long as it likes: buffers, sessions, waiting requests
// and unread replies. Making such a connection wait would free nothing, and making
// others wait would punish the wrong client.
//
// Invariant: when Hold returns, the connections that have not been shed hold no
// more than the Pool's Bytes.
package shed

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// A Pool is the connections of one server. Owner says whose a connection is.
type Pool[Owner comparable] struct {
	// Bytes and Conns are its limits. Zero Conns is no limit.
	Bytes, Conns int
	// Shedding is told of each connection that is closed, and what its owner held in all.
	Shedding func(owner Owner, ownerBytes int)

	held atomic.Int64

	mu     sync.Mutex
	conns  map[*Conn[Owner]]struct{}
	opened int
}

// A Conn is what one connection holds. It is safe for concurrent use.
type Conn[Owner comparable] struct {
	pool   *Pool[Owner]
	close  func()
	serial int
	owner  Owner // guarded by the Pool's mutex

	mu    sync.Mutex
	bytes int
	gone  bool
}

// Open adds a connection that holds bytes until it leaves. To shed it, the Pool
// calls close, which must not block or use the Pool.
func (p *Pool[Owner]) Open(owner Owner, bytes int, close func()) *Conn[Owner] {
	c := &Conn[Owner]{pool: p, owner: owner, close: close}
	p.mu.Lock()
	if p.conns == nil {
		p.conns = map[*Conn[Owner]]struct{}{}
	}
	p.opened++
	c.serial = p.opened
	p.conns[c] = struct{}{}
	crowded := p.crowded()
	p.mu.Unlock()

	c.Hold(bytes)
	if crowded {
		p.shed()
	}
	return c
}

// Held returns the bytes of all connections.
func (p *Pool[Owner]) Held() int64 { return p.held.Load() }

func (p *Pool[Owner]) crowded() bool { return p.Conns > 0 && len(p.conns) > p.Conns }

// SetOwner is for when a client has said who it is.
func (c *Conn[Owner]) SetOwner(owner Owner) {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.owner = owner
}

// Hold adds to what c holds, and may shed any connection, c included.
func (c *Conn[Owner]) Hold(bytes int) {
	if total := c.add(bytes); bytes > 0 && total > int64(c.pool.Bytes) {
		c.pool.shed()
	}
}

// Free undoes a Hold.
func (c *Conn[Owner]) Free(bytes int) { c.add(-bytes) }

func (c *Conn[Owner]) add(bytes int) (total int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gone {
		return 0
	}
	c.bytes += bytes
	return c.pool.held.Add(int64(bytes))
}

// Leave frees all that c holds. Later calls of its methods do nothing.
func (c *Conn[Owner]) Leave() {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.leave()
}

func (c *Conn[Owner]) leave() {
	delete(c.pool.conns, c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pool.held.Add(-int64(c.bytes))
	c.bytes, c.gone = 0, true
}

// A holding is one owner's connections at one moment.
type holding[Owner comparable] struct {
	owner Owner
	bytes int
	conns []weighed[Owner] // the first to be shed is last
}

type weighed[Owner comparable] struct {
	*Conn[Owner]
	weight int
}

// slackShare is the part of its limits that shedding frees beyond what it must,
// since finding whom to shed takes a look at every connection.
const slackShare = 64

func (p *Pool[Owner]) shed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held.Load() <= int64(p.Bytes) && !p.crowded() {
		return // another caller has done it
	}
	tooFull := func() bool {
		manyConns := p.Conns > 0 && len(p.conns) > p.Conns-p.Conns/slackShare
		return manyConns || p.held.Load() > int64(p.Bytes-p.Bytes/slackShare)
	}
	for holdings := p.holdings(); tooFull() && len(p.conns) > 0; {
		most := slices.MaxFunc(holdings, compareHoldings)
		victim := most.conns[len(most.conns)-1]
		if p.Shedding != nil {
			p.Shedding(most.owner, most.bytes)
		}
		most.conns = most.conns[:len(most.conns)-1]
		most.bytes -= victim.weight
		victim.leave()
		victim.close()
	}
}

func (p *Pool[Owner]) holdings() []*holding[Owner] {
	byOwner := map[Owner]*holding[Owner]{}
	for c := range p.conns {
		h := byOwner[c.owner]
		if h == nil {
			h = &holding[Owner]{owner: c.owner}
			byOwner[c.owner] = h
		}
		c.mu.Lock()
		h.conns = append(h.conns, weighed[Owner]{c, c.bytes})
		h.bytes += c.bytes
		c.mu.Unlock()
	}
	for _, h := range byOwner {
		// Of equals the newest goes, so that a full server is not one that drops working clients for new ones.
		slices.SortFunc(h.conns, func(a, b weighed[Owner]) int {
			return cmp.Or(cmp.Compare(a.weight, b.weight), cmp.Compare(a.serial, b.serial))
		})
	}
	return slices.Collect(maps.Values(byOwner))
}

func compareHoldings[Owner comparable](a, b *holding[Owner]) int {
	return cmp.Or(cmp.Compare(a.bytes, b.bytes), cmp.Compare(a.nextSerial(), b.nextSerial()))
}

// nextSerial is that of the connection which would be shed, or zero if none is left.
func (h *holding[Owner]) nextSerial() int {
	if len(h.conns) == 0 {
		return 0
	}
	return h.conns[len(h.conns)-1].serial
}
