package kafka

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
)

// largeBytes is the most that an ordinary client asks for at a time.
const largeBytes = 2 << 20

// modestShare is the part of a budget that a tenant may hold before it counts as greedy.
const modestShare = 16

// A purpose names one of a Server's budgets. A request takes from them in this
// order, and waits for none twice, so requests cannot wait for each other in a circle.
type purpose int

const (
	forProduced purpose = iota // Produce requests, as they were sent
	forInflated                // what those decompress to
	forControl                 // the frames of other requests
	forWorking                 // decoding and answering those
	forRevoking                // in place of that, for an operator
	forReplies                 // replies to Fetch and Metadata, and those that tell of groups
	purposes
)

var purposeNames = [purposes]string{"produced", "inflated", "control", "working", "revoking", "replies"}

// A budget shares out bytes of memory among tenants.
//
// Tenants wait in line, and each has one place there however many connections it
// has, so they are served in turn. Greedy claims, which are the large ones and
// those of a tenant that holds much already, have a line of their own and only a
// part of the budget. So no tenant can keep another waiting by keeping its memory.
type budget struct {
	purpose purpose
	bytes   int
	most    int // that greedy claims may hold together, and that one claim is charged
	large   int // the size above which any claim is greedy

	used    atomic.Int64
	waiting atomic.Int64

	mu         sync.Mutex
	greedyUsed int
	lines      [2]list.List // of *waiter: modest, greedy
}

// A share is one tenant's part in one budget.
type share struct {
	held  int              // guarded by the budget's mutex
	turns [2]chan struct{} // the tenant's place in each line
}

// A waiter is a claim that is not yet granted.
type waiter struct {
	claim
	granted chan struct{}
}

// newBudget keeps reserve bytes from greedy claims.
func newBudget(p purpose, bytes, reserve, large int) *budget {
	return &budget{purpose: p, bytes: bytes, most: bytes - reserve, large: large}
}

// A claim is a part of a budget. The zero claim holds nothing.
type claim struct {
	budget *budget
	share  *share
	bytes  int
	greedy bool
}

func (c *claim) line() int {
	if c.greedy {
		return 1
	}
	return 0
}

// propose returns a claim that holds nothing yet. The mutex is held.
func (b *budget) propose(t *tenant, bytes int) claim {
	s := &t.shares[b.purpose]
	return claim{b, s, min(bytes, b.most), bytes > b.large || s.held > b.bytes/modestShare}
}

func (b *budget) fits(c *claim) bool {
	return int(b.used.Load())+c.bytes <= b.bytes && (!c.greedy || b.greedyUsed+c.bytes <= b.most)
}

func (b *budget) charge(c *claim, bytes int) {
	b.used.Add(int64(bytes))
	c.share.held += bytes
	if c.greedy {
		b.greedyUsed += bytes
	}
}

// tryClaim is claim for a caller that would rather not wait. A refused claim holds nothing.
func (b *budget) tryClaim(t *tenant, bytes int) (_ claim, ok bool) {
	c, ok := b.offer(t, bytes)
	if !ok {
		return claim{}, false
	}
	return c, true
}

// offer grants a claim if it fits and nobody is before it.
func (b *budget) offer(t *tenant, bytes int) (_ claim, granted bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.propose(t, bytes)
	first := b.lines[0].Len() == 0 && (!c.greedy || b.lines[1].Len() == 0)
	granted = first && b.fits(&c)
	if granted {
		b.charge(&c, c.bytes)
	}
	return c, granted
}

// claim waits until bytes are free.
func (b *budget) claim(ctx context.Context, t *tenant, bytes int) (claim, error) {
	c, granted := b.offer(t, bytes)
	if granted {
		return c, nil
	}
	b.waiting.Add(1)
	defer b.waiting.Add(-1)
	turn := c.share.turns[c.line()]
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return claim{}, ctx.Err()
	}

	b.mu.Lock()
	w := &waiter{b.propose(t, bytes), make(chan struct{})} // the tenant may hold more or less by now
	line := &b.lines[w.line()]
	place := line.PushBack(w)
	b.grant()
	b.mu.Unlock()
	select {
	case <-w.granted:
		return w.claim, nil
	case <-ctx.Done():
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	select {
	case <-w.granted:
		b.charge(&w.claim, -w.bytes)
	default:
		line.Remove(place)
	}
	b.grant()
	return claim{}, ctx.Err()
}

// grant serves the lines from their fronts, modest claims first. The mutex is held.
func (b *budget) grant() {
	for i := range b.lines {
		line := &b.lines[i]
		for line.Len() > 0 {
			w := line.Front().Value.(*waiter)
			if !b.fits(&w.claim) {
				return
			}
			line.Remove(line.Front())
			b.charge(&w.claim, w.bytes)
			close(w.granted)
		}
	}
}

// short reports whether anyone is waiting.
func (b *budget) short() bool { return b.waiting.Load() > 0 }

// resize makes a claim hold what has turned out to be needed. It never waits: what
// is allocated already may overdraw the budget, and later claims wait the longer.
func (c *claim) resize(bytes int) {
	b := c.budget
	if b == nil || bytes == c.bytes {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.charge(c, bytes-c.bytes)
	c.bytes = bytes
	b.grant()
}

// release gives back everything. A second call does nothing.
func (c *claim) release() {
	c.resize(0)
	*c = claim{}
}
