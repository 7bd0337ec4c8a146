package admission

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
)

// largeBytes is the most that an ordinary client asks for at a time.
const largeBytes = 2 << 20

// ListingBytes is what a request that lists all of something may take. The Revoking budget has room for one.
const ListingBytes = 8 << 20

// modestShare is the part of a budget that a tenant may hold before it counts as greedy.
const modestShare = 16

// A Purpose names one of a Controller's budgets. A request takes from them in this
// order, and waits for none twice, so requests cannot wait for each other in a circle.
type Purpose int

const (
	Produced Purpose = iota // Produce requests, as they were sent
	Inflated                // what those decompress to
	Control                 // the frames of other requests
	Working                 // decoding and answering those
	Revoking                // in place of that, for an operator
	Replies                 // replies to Fetch and Metadata, and those that tell of groups
	purposes
)

var purposeNames = [purposes]string{"produced", "inflated", "control", "working", "revoking", "replies"}

// A Budget shares out bytes of memory among tenants.
//
// Tenants wait in line, and each has one place there however many connections it
// has, so they are served in turn. Greedy reservations, which are the large ones and
// those of a tenant that holds much already, have a line of their own and only a
// part of the budget. So no tenant can keep another waiting by keeping its memory.
type Budget struct {
	purpose Purpose
	bytes   int
	most    int // that greedy reservations may hold together, and that one reservation is charged
	large   int // the size above which any reservation is greedy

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

// A waiter is a reservation that is not yet granted.
type waiter struct {
	Reservation
	granted chan struct{}
}

// newBudget keeps spare bytes from greedy reservations.
func newBudget(p Purpose, bytes, spare, large int) *Budget {
	return &Budget{purpose: p, bytes: bytes, most: bytes - spare, large: large}
}

// A Reservation is a part of a Budget. The zero Reservation holds nothing.
type Reservation struct {
	budget *Budget
	share  *share
	bytes  int
	greedy bool
}

func (r *Reservation) line() int {
	if r.greedy {
		return 1
	}
	return 0
}

// propose returns a reservation that holds nothing yet. The mutex is held.
func (b *Budget) propose(t *tenant, bytes int) Reservation {
	s := &t.shares[b.purpose]
	return Reservation{b, s, min(bytes, b.most), bytes > b.large || s.held > b.bytes/modestShare}
}

func (b *Budget) fits(r *Reservation) bool {
	return int(b.used.Load())+r.bytes <= b.bytes && (!r.greedy || b.greedyUsed+r.bytes <= b.most)
}

func (b *Budget) charge(r *Reservation, bytes int) {
	b.used.Add(int64(bytes))
	r.share.held += bytes
	if r.greedy {
		b.greedyUsed += bytes
	}
}

// tryReserve is reserve for a caller that would rather not wait. A refused reservation holds nothing.
func (b *Budget) tryReserve(t *tenant, bytes int) (_ Reservation, ok bool) {
	r, ok := b.offer(t, bytes)
	if !ok {
		return Reservation{}, false
	}
	return r, true
}

// offer grants a reservation if it fits and nobody is before it.
func (b *Budget) offer(t *tenant, bytes int) (_ Reservation, granted bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.propose(t, bytes)
	first := b.lines[0].Len() == 0 && (!r.greedy || b.lines[1].Len() == 0)
	granted = first && b.fits(&r)
	if granted {
		b.charge(&r, r.bytes)
	}
	return r, granted
}

// reserve waits until bytes are free.
func (b *Budget) reserve(ctx context.Context, t *tenant, bytes int) (Reservation, error) {
	r, granted := b.offer(t, bytes)
	if granted {
		return r, nil
	}
	b.waiting.Add(1)
	defer b.waiting.Add(-1)

	// First wait among the tenant's own connections. Only one of them stands in the line at a time.
	turn := r.share.turns[r.line()]
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return Reservation{}, ctx.Err()
	}

	// Then wait in the line, among tenants.
	b.mu.Lock()
	w := &waiter{b.propose(t, bytes), make(chan struct{})} // the tenant may hold more or less by now
	line := &b.lines[w.line()]
	place := line.PushBack(w)
	b.grant()
	b.mu.Unlock()
	select {
	case <-w.granted:
		return w.Reservation, nil
	case <-ctx.Done():
	}

	// The caller has given up, but the reservation may have been granted just then. Either way, those behind it may now fit.
	b.mu.Lock()
	defer b.mu.Unlock()
	select {
	case <-w.granted:
		b.charge(&w.Reservation, -w.bytes)
	default:
		line.Remove(place)
	}
	b.grant()
	return Reservation{}, ctx.Err()
}

// grant serves the lines from their fronts, modest reservations first. The mutex is held.
func (b *Budget) grant() {
	for i := range b.lines {
		line := &b.lines[i]
		for line.Len() > 0 {
			w := line.Front().Value.(*waiter)
			if !b.fits(&w.Reservation) {
				return // nobody overtakes, or a large reservation would wait for ever
			}
			line.Remove(line.Front())
			b.charge(&w.Reservation, w.bytes)
			close(w.granted)
		}
	}
}

// Name returns the budget's label in metrics.
func (b *Budget) Name() string { return purposeNames[b.purpose] }

// Limit returns how many bytes it has to share out.
func (b *Budget) Limit() int { return b.bytes }

// Used returns how many are reserved. That can be more than its Limit: see Reservation.Resize.
func (b *Budget) Used() int64 { return b.used.Load() }

// Waiting returns how many reservations wait.
func (b *Budget) Waiting() int64 { return b.waiting.Load() }

// Short reports whether anyone is waiting.
func (b *Budget) Short() bool { return b.waiting.Load() > 0 }

// Bytes returns how much the reservation holds.
func (r *Reservation) Bytes() int { return r.bytes }

// Purpose returns that of the reservation's budget, unless it is the zero Reservation.
func (r *Reservation) Purpose() (_ Purpose, ok bool) {
	if r.budget == nil {
		return 0, false
	}
	return r.budget.purpose, true
}

// Resize makes a reservation hold what has turned out to be needed. It never waits: what
// is allocated already may overdraw the budget, and later reservations wait the longer.
func (r *Reservation) Resize(bytes int) {
	b := r.budget
	if b == nil || bytes == r.bytes {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.charge(r, bytes-r.bytes)
	r.bytes = bytes
	b.grant()
}

// Release gives back everything. A second call does nothing.
func (r *Reservation) Release() {
	r.Resize(0)
	*r = Reservation{}
}
