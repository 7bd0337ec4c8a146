package route

// When this broker was last away. See journal/stale-requests.md.
//
// A request can lie in the socket of a broker that is paused or cut off, while its client gives up,
// has another broker do the work, and goes on. No request says how old it is, but none is older than
// its connection. So a broker that has been away acts on nothing from a connection that was open by then.

import (
	"context"
	"time"
)

const (
	// pauseCheckPeriod is how often a broker notes that it is running.
	pauseCheckPeriod = brokerTTL / 4
	// noticingTime is taken off the end of an absence. No client connects, gives up and goes on elsewhere in so little.
	// Without it, the clients that come just as a broker wakes would lose their new connections.
	noticingTime = 500 * time.Millisecond
)

// A wakefulness is what a broker knows of its own pauses.
type wakefulness struct {
	running time.Time // when it last was
	woke    time.Time // from its last pause that was longer than brokerTTL
}

// lastPause returns when the last pause ended. One that has not been noted yet ends now.
func (w *wakefulness) lastPause() time.Time {
	if w == nil {
		return time.Time{}
	}
	if now := time.Now(); now.Sub(w.running) > brokerTTL {
		return now
	}
	return w.woke
}

// watchForPauses lets a broker know of a pause as it wakes, before the catalog can tell it.
func (r *Router) watchForPauses(ctx context.Context) {
	defer r.wakefulness.Store(nil)
	ticker := time.NewTicker(pauseCheckPeriod)
	defer ticker.Stop()
	for {
		running := time.Now() // first, so that a pause between these lines is seen next time
		r.wakefulness.Store(&wakefulness{running: running, woke: r.wakefulness.Load().lastPause()})
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// AwaySince reports whether, since a moment, this broker has been paused for longer than its lease,
// or out of the routing while another broker stayed in it. It goes by the latest news: see Sync.
//
// A stall of the catalog does not count. It ends every lease, so that no broker acts behind
// another's back, and all clients would have to reconnect at once.
func (r *Router) AwaySince(moment time.Time) bool {
	moment = moment.Add(noticingTime)
	return r.news.Load().away.After(moment) || r.wakefulness.Load().lastPause().After(moment)
}

// LastLapse returns when this broker last found itself gone from the routing, or back, for any reason.
func (r *Router) LastLapse() time.Time { return r.news.Load().lapsed }

// noteLapse compares n with the news before it. An announcement is written again only
// if it was gone, so a new revision tells of an absence that no news showed.
func (n *news) noteLapse(before *news, self Broker, stopping bool) {
	n.lapsed = before.lapsed
	n.beforeLapse = before.beforeLapse
	n.away = before.away
	n.awayBeforeLapse = before.awayBeforeLapse
	n.wasListed = before.wasListed || n.announced[self] != 0

	changed := before.wasListed && n.announced[self] != before.announced[self]
	if changed {
		n.lapsed = time.Now()
	}
	if changed && before.announced[self] != 0 {
		n.beforeLapse = before.announced
		n.awayBeforeLapse = before.away
	}

	// Leases end one by one in a stall, so the verdict stays open until this broker is back.
	// One that withdraws in order to stop is awake, and has clients to answer.
	out := before.wasListed && n.announced[self] == 0
	if (changed || out) && !stopping {
		n.away = n.awayBeforeLapse
		if n.anotherStayed() {
			n.away = n.lapsed
		}
	}
}

// anotherStayed reports whether some broker has kept its announcement through this one's last lapse.
func (n *news) anotherStayed() bool {
	for b, revision := range n.beforeLapse {
		if n.announced[b] == revision {
			return true
		}
	}
	return false
}

// stopping reports whether Leave has been called.
func (r *Router) stopping() bool {
	select {
	case <-r.leaving:
		return true
	default:
		return false
	}
}
