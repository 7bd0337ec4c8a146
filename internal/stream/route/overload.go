package route

// A cluster that is short of processors as a whole. See journal/bug-large-cluster-collapses-without-processors.md.
//
// All that helps one slow broker harms such a cluster: its work goes to the next, together with new connections,
// retries, loads of bands and consumers without a cache. That extra work then keeps the overload going.
// No broker can tell the two cases apart by itself, so each says when it is starved, and all count those who do.
// While many are, lanes move only to recruit spares, and a starved broker stays listed by a second, longer lease.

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
	starvedPrefix = prefix + "starved/"
	stayingPrefix = prefix + "staying/"

	// A cluster is overloaded if more of its brokers are starved than one sick zone in three explains, and minStarved at least.
	// Among fewer, a move disturbs few clients, and a silent broker must not cost them longTTL.
	starvedShare = 0.4
	minStarved   = 8

	// longTTL is how long a silent broker stays in Metadata, if it was starved in an overloaded cluster.
	longTTL = 10 * time.Second
	// A broker is starved from starvedLooks in a row, each starvedCheck apart, until fedTime after the last.
	starvedCheck = time.Second
	starvedLooks = 2
	fedTime      = 30 * time.Second
)

// starvedFormat is that of both keys. A broker that does not know them would take an announcement there for a second broker.
var starvedFormat = envelope.Format{Tag: "BS", Version: 1}

// Overwhelmed reports whether this broker is starved in an overloaded cluster. No other would do its work better.
func (r *Router) Overwhelmed() bool {
	return r.starved.Load() && r.news.Load().overloaded
}

// announceStarvation keeps this broker's two keys for that until ctx ends.
func (r *Router) announceStarvation(ctx context.Context, own announcement) {
	value := starvedFormat.Marshal(own)
	starved := passingKey{router: r, key: fmt.Sprintf("%s%010d", starvedPrefix, r.cfg.Self.ID), value: value}
	staying := passingKey{router: r, key: stayingKey(r.cfg.Self.ID), value: value}
	defer starved.set(ctx, false)
	defer staying.set(ctx, false)
	defer r.starved.Store(false)

	var last time.Time
	for looks := 0; backoff.Sleep(ctx, starvedCheck) == nil; {
		looks++
		if !r.cfg.Starved() {
			looks = 0
		}
		if looks >= starvedLooks {
			last = time.Now()
		}
		r.starved.Store(time.Since(last) < fedTime)
		starved.set(ctx, r.starved.Load())
		staying.set(ctx, r.Overwhelmed())
	}
}

func stayingKey(id int32) string { return fmt.Sprintf("%s%010d", stayingPrefix, id) }

// A passingKey is one that a broker announces now and then.
type passingKey struct {
	router *Router
	key    string
	value  []byte

	withdraw   context.CancelFunc // nil unless it is announced
	announcing sync.WaitGroup
}

func (k *passingKey) set(ctx context.Context, wanted bool) {
	switch {
	case wanted && k.withdraw == nil:
		ctx, k.withdraw = context.WithCancel(ctx)
		k.announcing.Go(func() { k.router.cfg.Cluster.Announce(ctx, k.key, k.value, longTTL) })
	case !wanted && k.withdraw != nil:
		k.withdraw()
		k.announcing.Wait()
		k.withdraw = nil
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
	n.overloaded = n.starved >= minStarved && float64(n.starved) > starvedShare*float64(len(n.announced))
}
