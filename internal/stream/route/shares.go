package route

import (
	"slices"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// SetShares says how much of a healthy broker's work each may have, in percent. One
// that may have none is left out of the routing as if it had stopped, so that lanes,
// groups and requests for Metadata all leave it. drained tells which of those
// have none only because an operator said so, and can be expected to answer promptly.
func (r *Router) SetShares(shareOf func(broker int32) int, drained func(broker int32) bool) {
	r.observing.Lock()
	defer r.observing.Unlock()
	r.shareOf = shareOf
	r.drained = drained
	r.observe(r.items)
}

// follow is the mirror's OnChange.
func (r *Router) follow(items []catalog.Item) {
	r.observing.Lock()
	defer r.observing.Unlock()
	r.items = r.decode(items)
	r.observe(r.items)
}

// applyShares takes the avoided brokers out of v, unless that is all of them.
func (v *view) applyShares(shareOf func(int32) int) {
	if shareOf == nil || !slices.ContainsFunc(v.members, func(b Broker) bool { return shareOf(b.ID) > 0 }) {
		return
	}
	v.shares = map[int32]int{}
	troubled := map[string]bool{} // by machine
	for _, b := range v.members {
		if shareOf(b.ID) == 0 {
			troubled[b.machine()] = true
		}
	}
	for _, b := range v.members {
		share := shareOf(b.ID)
		if troubled[b.machine()] {
			// It may be as slow, with no verdict yet. Its machine has just lost a writer, so it would be the first choice.
			share = min(share, health.FullShare-1)
		}
		if share < health.FullShare {
			v.shares[b.ID] = share
		}
	}
	v.members = slices.DeleteFunc(v.members, func(b Broker) bool { return v.avoids(b.ID) })
}

func (v *view) avoids(broker int32) bool {
	share, reduced := v.shares[broker]
	return reduced && share == 0
}

// Avoided reports whether this broker runs, but is left out of the routing.
func (r *Router) Avoided() bool { return r.view.Load().avoids(r.cfg.Self.ID) }

// Find returns the broker with an id, if it runs. It may be avoided, or on its way out.
func (r *Router) Find(id int32) (_ Broker, running bool) {
	latest := r.news.Load()
	for _, b := range slices.Concat(latest.running, latest.leaving) {
		if b.ID == id {
			return b, true
		}
	}
	return Broker{}, false
}

// Running returns the brokers that the catalog lists, avoided ones too, by id. The caller must not change the slice.
func (r *Router) Running() []Broker {
	return r.news.Load().running
}
