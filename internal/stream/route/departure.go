package route

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// staleFor is how long after a lane has left a client may still come here because
// of its old metadata. Stock clients keep it for five or ten minutes.
const staleFor = 20 * time.Minute

// disputedFor is how long after a lapse brokers may still differ on who is listed.
const disputedFor = 3 * time.Second

// A Viewpoint is the routing as the clients of one zone see it. It is comparable.
type Viewpoint struct {
	router *Router
	zone   string
	astray bool // see Astray
}

// From returns the Viewpoint of a zone, which is empty for clients that name none.
func (r *Router) From(zone string) Viewpoint {
	return Viewpoint{router: r, zone: r.Current().ZoneOf(zone)}
}

// Astray returns v for a client that may come here for lanes which were never routed here.
// For it, a lane has left only if this Router has seen it leave.
func (v Viewpoint) Astray() Viewpoint {
	v.astray = true
	return v
}

// Sync reads the routing now.
func (v Viewpoint) Sync(ctx context.Context) error { return v.router.Sync(ctx) }

// Left reports whether a lane that was lately routed to this broker is routed to another,
// or has been at some moment since the one given. A client may then have sent to both.
func (v Viewpoint) Left(id lane.ID, since time.Time) bool {
	r := v.router
	here := r.Current().InZone(v.zone).Lane(id).ID == r.cfg.Self.ID
	r.mu.Lock()
	defer r.mu.Unlock()
	past, known := r.past[id]
	if past.presumed && v.astray {
		return false
	}
	if here {
		return past.returned.After(since)
	}
	return known && time.Since(past.had) < staleFor
}

// Lapsed reports whether a lane is routed here, but this broker has been out of the routing since
// a moment. Unlike Left, it does not need the broker to have seen that, which a paused one may not.
func (v Viewpoint) Lapsed(id lane.ID, since time.Time) bool {
	r := v.router
	return r.news.Load().lapsed.After(since) && r.Current().InZone(v.zone).Lane(id).ID == r.cfg.Self.ID
}

// Disputed reports whether this broker is out of the routing, or was until just now. In a stall of the catalog all are,
// and they return one by one. A client may then be sent anywhere, by a table that only one broker ever had.
func (v Viewpoint) Disputed() bool {
	r := v.router
	n := r.news.Load()
	out := n.wasListed && n.announced[r.cfg.Self] == 0
	// Other zones' brokers write the same partitions, so their writes say nothing of a zone's clients.
	return !v.astray && v.zone == anyZone && (out || time.Since(n.lapsed) < disputedFor)
}

// Departures returns when each lane that was lately routed to this broker left it.
func (v Viewpoint) Departures() Departures {
	t := v.router.Current()
	if v.zone == v.router.cfg.Self.Zone || t.zones[v.zone] != nil {
		return t.departures[v.zone]
	}
	return t.departures[anyZone] // as InZone does for a zone with no broker
}

// Overloaded reports whether this broker takes so many events that the planner would recruit spares.
func (v Viewpoint) Overloaded() bool { return v.router.overloaded.Load() }

// Departed returns when a lane last left the broker that made t, for the clients of any zone.
// It is the zero time if the lane has not lately.
func (t *Table) Departed(id lane.ID) (latest time.Time) {
	for _, d := range t.departures {
		if left := d.Of(id); left.After(latest) {
			latest = left
		}
	}
	return latest
}

// Departures says when lanes left a broker. It never changes, and the zero value has none.
type Departures struct {
	left   map[lane.ID]time.Time
	latest time.Time
}

// AnySince reports whether a lane has left after a moment.
func (d Departures) AnySince(moment time.Time) bool { return d.latest.After(moment) }

// Of returns when a lane left, or the zero time if it is here or has not been lately.
func (d Departures) Of(id lane.ID) time.Time { return d.left[id] }

// after returns the Departures that follow d when a broker's lanes change from before to after.
func (d Departures) after(before, after []lane.ID, now time.Time) Departures {
	next := Departures{left: map[lane.ID]time.Time{}}
	for id, left := range d.left {
		if now.Sub(left) < staleFor {
			next.left[id] = left
		}
	}
	for _, id := range before {
		next.left[id] = now
	}
	for _, id := range after {
		delete(next.left, id)
	}
	for _, left := range next.left {
		if left.After(next.latest) {
			next.latest = left
		}
	}
	return next
}

// A lanePast is what a Router remembers of a lane that it has had.
type lanePast struct {
	had      time.Time // when a table that routed it here was last replaced
	returned time.Time // when it last came back from another broker
	presumed bool      // it has not been seen here. See presumedPast
}

// presumedPast is what a Router starts with. Nothing tells which lanes the broker had before
// a restart, and clients may still be on their way here with them. So it counts as having had all.
func presumedPast(topics *topic.Set) map[lane.ID]lanePast {
	past, now := map[lane.ID]lanePast{}, time.Now()
	for _, id := range topics.LanesInUse() {
		past[id] = lanePast{had: now, presumed: true}
	}
	return past
}

// remember notes what the change from one table to the next does to this
// broker's lanes. The caller holds r.mu, and has not shared next yet.
func (r *Router) remember(old, next *Table) {
	// With no broker listed, a table gives every lane to this one. Nothing has moved for that: see Disputed.
	if old == nil || len(old.from.members) == 0 {
		return
	}
	if old.from != next.from {
		r.rememberWriters(old)
	}
	now, self := time.Now(), r.cfg.Self
	maps.DeleteFunc(r.past, func(id lane.ID, _ lanePast) bool { return next.topics.Dead(id) })
	next.departures = map[string]Departures{}
	// The clients of no other zone are sent here.
	for _, zone := range []string{anyZone, self.Zone} {
		before, after := old.InZone(zone), next.InZone(zone)
		had := slices.DeleteFunc(before.LanesOf(self.ID), next.topics.Dead)
		has := after.LanesOf(self.ID)
		next.departures[zone] = old.departures[zone].after(had, has, now)
		for _, id := range has {
			if past, known := r.past[id]; known && before.Lane(id).ID != self.ID {
				past.returned = now
				r.past[id] = past
			}
		}
		for _, id := range had {
			r.past[id] = lanePast{had: now, returned: r.past[id].returned}
		}
	}
}
