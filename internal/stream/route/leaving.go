package route

// A broker that stops withdraws first, and then answers what it has read. Some clients
// close their connection to a broker as soon as Metadata leaves it out. Without idempotence
// they would store twice, or report as failed, what it was about to acknowledge. So until it
// has ended it is announced as leaving: it has no lanes, and may still be listed.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/format/level"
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
	if r.cfg.Cluster.Level() < level.Leaving || !r.Announced() {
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
		if !slices.ContainsFunc(brokers, func(b Broker) bool { return b.ID == leaving.ID }) {
			brokers = append(brokers, leaving)
		}
	}
	return brokers
}
