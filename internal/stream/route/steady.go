package route

// What clients are shown after a stall of the catalog. See journal/steady-metadata.md.
//
// A stall ends every lease. Announcements go one by one and come back one by one, and each broker passes through
// tables of its own. A client that followed those would be sent to and fro, and its batches would overtake each other.
// Nothing has happened to any broker, so clients are shown the brokers from before the stall until all are back.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// exodusGap is more than the catalog takes between two leases that have run out together.
	exodusGap = 150 * time.Millisecond
	// maxSteadyWait bounds the wait for the end of an exodus.
	maxSteadyWait = time.Second
)

// An exodus is the latest run of announcements that went, each within exodusGap of the last.
type exodus struct {
	last time.Time // when one last went
	// from and announced are as they were before it.
	from      *view
	announced map[Broker]catalog.Revision
	emptied   time.Time              // when the last of announced went; zero if one is still there
	missing   bool                   // some member of from is not back
	table     *atomic.Pointer[Table] // of from, once it has been needed
}

// next returns the exodus once the announcements have changed from before to now. old is the view of before.
func (e exodus) next(self Broker, old *view, before, now map[Broker]catalog.Revision) exodus {
	if outlasting(before, now) < len(before) {
		// A second stall may come before all are back from the first.
		if time.Since(e.last) > exodusGap && !e.holds() {
			e = exodus{from: old, announced: before, table: new(atomic.Pointer[Table])}
		}
		e.last = time.Now()
		// To a broker that was not listed itself, the others may simply have died.
		if e.emptied.IsZero() && e.announced[self] != 0 && outlasting(e.announced, now) == 0 {
			e.emptied = e.last
		}
	}
	e.missing = e.from != nil && slices.ContainsFunc(e.from.members, func(b Broker) bool { return now[b] == 0 })
	return e
}

// outlasting counts the announcements of before that are still there.
func outlasting(before, now map[Broker]catalog.Revision) (n int) {
	for b, revision := range before {
		if now[b] == revision {
			n++
		}
	}
	return n
}

// holds reports whether clients are to be shown the brokers from before e.
func (e exodus) holds() bool { return e.missing && time.Since(e.emptied) < disputedFor }

// Steady returns the routing to send a client by. Just after a broker has gone, it waits a moment to see whether all do.
func (r *Router) Steady(ctx context.Context) *Table {
	giveUp := time.Now().Add(maxSteadyWait)
	for {
		r.observing.Lock() // so that both are of one moment
		current, e := r.Current(), r.news.Load().exodus
		r.observing.Unlock()

		if e.holds() && !r.stopping() {
			if t := e.table.Load(); t == nil || t.topics != current.topics {
				e.table.Store(newTable(e.from, e.from.members, current.topics))
			}
			return e.table.Load()
		}
		wait := min(time.Until(e.last.Add(exodusGap)), time.Until(giveUp))
		if !e.missing || wait <= 0 || backoff.Sleep(ctx, wait) != nil {
			return current
		}
	}
}

// SteadyFor returns how much longer Steady may name brokers that have gone.
func (r *Router) SteadyFor() time.Duration {
	e := r.news.Load().exodus
	if !e.holds() {
		return 0
	}
	return time.Until(e.emptied.Add(disputedFor))
}
