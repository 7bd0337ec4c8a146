package route

// A broker that stops withdraws first, and then answers what it has read. Some clients
// close their connection to a broker as soon as Metadata leaves it out. Without idempotence
// they would store twice, or report as failed, what it was about to acknowledge. So until it
// has ended it is announced as leaving: it has no lanes, and may still be listed.
//
// A broker that an operator drains may stay listed for the same reason. One that is avoided for
// being slow may not: its clients are better off if they hang up.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	leavingPrefix = prefix + "leaving/"
	// leavingPatience bounds how long a withdrawal waits to be announced.
	leavingPatience = 200 * time.Millisecond
)

// announceLeaving does so until ctx ends. It returns once the catalog has it, so that
// there is no moment at which the broker is neither a member nor leaving.
func (r *Router) announceLeaving(ctx context.Context, running *sync.WaitGroup) {
	// One that has left already, for want of the store, has sent its clients away on purpose.
	if !r.Announced() {
		return
	}
	key := fmt.Sprintf("%s%010d", leavingPrefix, r.cfg.Self.ID)
	value := brokerFormat.Marshal(announcement{Broker: r.cfg.Self})
	running.Go(func() { r.cfg.Cluster.Announce(ctx, key, value, brokerTTL) })

	patience := time.After(leavingPatience)
	for latest := r.news.Load(); !slices.Contains(latest.leaving, r.cfg.Self); latest = r.news.Load() {
		select {
		case <-latest.old:
		case <-patience:
			return
		}
	}
}

// WithLeaving returns brokers, and after them any others that are stopping.
func (r *Router) WithLeaving(brokers []Broker) []Broker {
	brokers = slices.Clip(brokers)
	for _, leaving := range r.news.Load().leaving {
		brokers = including(brokers, leaving)
	}
	return brokers
}

// noteDrains takes in which of the brokers that v avoids are drained.
func (v *view) noteDrains(before *view, latest *news, drained func(broker int32) bool) {
	v.drained = map[Broker]time.Time{}
	for b := range latest.announced {
		if v.avoids(b.ID) && drained(b.ID) {
			v.drained[b] = cmp.Or(before.drained[b], time.Now())
		}
	}
}

// WithDrained returns brokers, and after them any others that were drained less than within ago.
func (t *Table) WithDrained(brokers []Broker, within time.Duration) []Broker {
	given := len(brokers)
	brokers = slices.Clip(brokers)
	for drained, since := range t.from.drained {
		if time.Since(since) < within {
			brokers = including(brokers, drained)
		}
	}
	slices.SortFunc(brokers[given:], func(a, b Broker) int { return cmp.Compare(a.ID, b.ID) })
	return brokers
}

func including(brokers []Broker, extra Broker) []Broker {
	if slices.ContainsFunc(brokers, func(b Broker) bool { return b.ID == extra.ID }) {
		return brokers
	}
	return append(brokers, extra)
}
