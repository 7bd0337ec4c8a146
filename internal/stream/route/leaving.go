package route

// A broker that stops or is drained gives up its lanes first, and then answers what it has read.
// Some clients close their connection to a broker as soon as Metadata leaves it out. Without
// idempotence they would store twice, or report as failed, what it was about to acknowledge.
// So until it has answered it is announced as leaving: it has no lanes, and is still listed.
//
// So is a slow broker, if it has such producers. Otherwise its clients are better off if they hang up.
// See journal/leaving-brokers.md.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	leavingPrefix = prefix + "leaving/"
	// leavingTimeout bounds how long Linger waits for its announcement.
	leavingTimeout = 200 * time.Millisecond
	// drainNotice is how long a drained broker counts as leaving without saying so. Others
	// hear of a drain as soon as it does itself, and so before its announcement.
	drainNotice = 10 * time.Second
	// longestAnswer is more than a broker takes to answer a batch, if only with a timeout.
	longestAnswer = 30 * time.Second
)

// Linger announces this broker as leaving, until release is called or ctx ends. It returns once the
// catalog has that, so if Leave follows, there is no moment at which the broker is not listed.
func (r *Router) Linger(ctx context.Context) (release func()) {
	// One that has left already, for want of the store, has sent its clients away on purpose.
	if !r.Announced() {
		return func() {}
	}
	// A stop can overlap a drain, and each must end only its own announcement.
	key := fmt.Sprintf("%s%010d-%d", leavingPrefix, r.cfg.Self.ID, r.lingerings.Add(1))
	value := brokerFormat.Marshal(announcement{Broker: r.cfg.Self})
	ctx, cancel := context.WithCancel(ctx)
	var announcing sync.WaitGroup
	announcing.Go(func() { r.cfg.Cluster.Announce(ctx, key, value, brokerTTL) })

	r.awaitLeaving()
	return func() {
		cancel()
		announcing.Wait()
	}
}

func (r *Router) awaitLeaving() {
	timeout := time.After(leavingTimeout)
	for latest := r.news.Load(); !slices.Contains(latest.leaving, r.cfg.Self); latest = r.news.Load() {
		select {
		case <-latest.old:
		case <-timeout:
			return
		}
	}
}

// WithLeaving returns brokers, and after them, by id, any others that lead nothing but may still owe a reply.
func (r *Router) WithLeaving(brokers []Broker) []Broker {
	given := len(brokers)
	brokers = slices.Clip(brokers)
	for _, leaving := range r.news.Load().leaving {
		brokers = including(brokers, leaving)
	}
	brokers = r.Current().WithDrained(brokers, drainNotice)
	slices.SortFunc(brokers[given:], func(a, b Broker) int { return cmp.Compare(a.ID, b.ID) })
	return brokers
}

// AnyDismissing reports whether some broker has lost its lanes, and has yet to close the connections that it had.
func (r *Router) AnyDismissing() bool {
	// A drained broker says so well within this time.
	const announcedWithin = time.Second
	return len(r.news.Load().leaving) > 0 || len(r.Current().WithDrained(nil, announcedWithin)) > 0
}

// WithDrained returns brokers, and after them any others that were drained less than within ago.
func (t *Table) WithDrained(brokers []Broker, within time.Duration) []Broker {
	brokers = slices.Clip(brokers)
	for drained, since := range t.from.drained {
		if time.Since(since) < within {
			brokers = including(brokers, drained)
		}
	}
	return brokers
}

// leftFor is the longest time that WithLingering may be asked about.
const leftFor = 5 * time.Minute

// WithLingering returns brokers, and after them any others that can probably still finish what they have begun:
// those that were drained or found slow less than within ago, and those whose lease has only just run out.
func (t *Table) WithLingering(brokers []Broker, within time.Duration) []Broker {
	brokers = t.WithDrained(brokers, within)
	for b, since := range t.from.left {
		// After a stall of the catalog, living brokers list themselves again one by one.
		limit := disputedFor
		if t.from.avoids(b.ID) {
			limit = within
		}
		if time.Since(since) < limit {
			brokers = including(brokers, b)
		}
	}
	return brokers
}

// noteLeft is for a view that replaces before.
func (v *view) noteLeft(before *view) {
	v.left = map[Broker]time.Time{}
	for b, since := range before.left {
		if time.Since(since) < leftFor {
			v.left[b] = since
		}
	}
	for _, b := range before.members {
		v.left[b] = time.Now()
	}
	for _, b := range v.members {
		delete(v.left, b)
	}
}

func including(brokers []Broker, extra Broker) []Broker {
	if slices.ContainsFunc(brokers, func(b Broker) bool { return b.ID == extra.ID }) {
		return brokers
	}
	return append(brokers, extra)
}

// DrainedSince returns when an operator's drain took this broker out of the routing. It
// is the zero time if the broker is in it. One that is left out for being slow counts as drained if it had producers without idempotence.
func (r *Router) DrainedSince() time.Time { return r.view.Load().drained[r.cfg.Self] }

// noteDrains takes in which of the brokers that v avoids count as drained.
func (v *view) noteDrains(before *view, running []Broker) {
	slow := v.seating.leftOut()
	v.drained = map[Broker]time.Time{}
	for _, b := range running {
		if _, isSlow := slow[b.ID]; v.avoids(b.ID) && (!isSlow || v.seating.Slow[b.ID].Unsequenced) {
			v.drained[b] = cmp.Or(before.drained[b], time.Now())
		}
	}
}

// WroteLately reports whether a broker has had lanes so lately that it may still owe a producer a reply.
func (r *Router) WroteLately(broker int32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, known := r.lastWriter[broker]
	return known && time.Since(last) < longestAnswer
}

// rememberWriters is for a table that is being replaced. The caller holds r.mu.
func (r *Router) rememberWriters(old *Table) {
	maps.DeleteFunc(r.lastWriter, func(_ int32, last time.Time) bool { return time.Since(last) >= longestAnswer })
	for broker := range old.seated {
		r.lastWriter[broker] = time.Now()
	}
}
