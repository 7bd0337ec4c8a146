package route

// Staying listed in a cluster that is short of processors as a whole. See journal/second-lease.md.
//
// There every broker misses a renewal now and then. Each lapse would give a seat to a spare that is as starved,
// and has no connections or caches, and the broker would close its own. That extra work keeps the overload going.
// So a broker that is Overwhelmed has a second, longer lease, and is listed while either lasts.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	stayingPrefix = prefix + "staying/"

	// longTTL is how long a silent broker stays in Metadata, if it was overwhelmed.
	longTTL = 10 * time.Second
	// A broker counts as starved until fedTime after it last was.
	fedTime = 10 * time.Second
	// fewestOverwhelmed is the smallest cluster that can be overwhelmed. In a smaller one
	// a move disturbs few clients, and a silent broker must not cost them longTTL.
	fewestOverwhelmed = 8
)

// stayingFormat holds an announcement.
var stayingFormat = envelope.Format{Tag: "BS", Version: 1}

func stayingKey(id int32) string { return fmt.Sprintf("%s%010d", stayingPrefix, id) }

// Overwhelmed reports whether this broker lacks CPU in a general backlog. No other would do its work better.
func (r *Router) Overwhelmed() bool {
	return r.starved.Load() && r.view.Load().seating.Backlog.lasts() && len(r.Running()) >= fewestOverwhelmed
}

// stayWhileOverwhelmed keeps the second lease while it is needed, and for longTTL after, until ctx ends.
func (r *Router) stayWhileOverwhelmed(ctx context.Context, own announcement) {
	for backoff.Sleep(ctx, samplePeriod) == nil {
		if !r.Overwhelmed() {
			continue
		}
		staying, withdraw := context.WithCancel(ctx)
		var announcing sync.WaitGroup
		announcing.Go(func() { r.cfg.Cluster.Announce(staying, stayingKey(own.ID), stayingFormat.Marshal(own), longTTL) })
		// A backlog may end and return within seconds, and every broker hears of each change to every such key.
		for needed := time.Now(); time.Since(needed) < longTTL && backoff.Sleep(ctx, samplePeriod) == nil; {
			if r.Overwhelmed() {
				needed = time.Now()
			}
		}
		withdraw()
		announcing.Wait()
	}
}

// noteStays works out n.announced from the two kinds of lease. A stay is unbroken while either has lasted.
func (n *news) noteStays(before *news) {
	n.announced = make(map[Broker]catalog.Revision, len(n.leases))
	for _, leases := range []map[Broker]catalog.Revision{n.longLeases, n.leases} {
		for b, revision := range leases {
			n.announced[b] = revision
		}
	}
	for b := range n.announced {
		lasted := n.leases[b] != 0 && n.leases[b] == before.leases[b]
		longLasted := n.longLeases[b] != 0 && n.longLeases[b] == before.longLeases[b]
		if lasted || longLasted {
			n.announced[b] = before.announced[b]
		}
	}
}
