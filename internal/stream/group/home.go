package group

import "github.com/tarnhq/tarn/internal/state/roster"

// homes knows over which connection each member entered a generation that began at this coordinator.
//
// A client can name a generation only after it has entered it, so a commit in it over any other
// connection was sent after the client had left that one. Such a commit needs no challenge, for as
// long as no third connection is in play: two later ones may arrive in either order.
type homes struct {
	generation int32
	byMember   map[string]home
}

type home struct {
	connection uint64
	heartbeats uint64 // the connection of the first, or zero; some clients keep another only for joining
	left       bool   // a commit has been taken over another
}

// enter notes a member's SyncGroup. Only its first in a generation counts.
func (h *homes) enter(who roster.Caller, m Mark) {
	if h.generation != who.Generation {
		*h = homes{generation: who.Generation, byMember: map[string]home{}}
	}
	// Each restart of a static member brings a new id to the same generation.
	if _, known := h.byMember[who.MemberID]; !known && len(h.byMember) < maxHomes {
		h.byMember[who.MemberID] = home{connection: m.connection}
	}
}

// maxHomes is twice as many as a group may have members.
const maxHomes = 20_000

func (h *homes) find(who roster.Caller) (home, bool) {
	found, known := h.byMember[who.MemberID]
	return found, known && who.Generation == h.generation
}

// neverLeft reports whether all of the member's commits in this generation came over its first connection.
func (h *homes) neverLeft(who roster.Caller) bool {
	found, known := h.find(who)
	return known && !found.left
}

func (h *homes) noteCommit(who roster.Caller, m Mark) {
	if found, known := h.find(who); known && m.connection != found.connection {
		found.left = true
		h.byMember[who.MemberID] = found
	}
}

// noteHeartbeat reports whether the member may have reconnected since its first heartbeat in its generation.
func (h *homes) noteHeartbeat(who roster.Caller, m Mark) (away bool) {
	found, known := h.find(who)
	if !known {
		return true
	}
	if found.heartbeats == 0 {
		found.heartbeats = m.connection
		h.byMember[who.MemberID] = found
	}
	return m.connection != found.heartbeats
}
