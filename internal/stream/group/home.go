package group

import (
	"cmp"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/membership"
)

// homes knows over which connection each member entered a generation that began at this coordinator.
//
// A client can name a generation only after it has entered it, so a commit in it over any other
// connection was sent after the client had left that one. Such a commit needs no challenge, for as
// long as no third connection is in play: two later ones may arrive in either order.
//
// For KafkaJS the same holds at the next coordinator, if no member had left home by then. The head says so.
type homes struct {
	generation int32
	byMember   map[string]home
	strayed    int32 // the last generation in which a commit may have come over another connection than a home
}

type home struct {
	connection uint64
	heartbeats uint64 // the connection of the first, or zero; some clients keep another only for joining
	next       uint64 // the first other connection over which a commit was taken, or zero
	kafkaJS    bool   // it is inherited, and its member joined as only KafkaJS does
}

// elsewhere stands for a connection from before the group was read. It equals no other.
const elsewhere = math.MaxUint64

// inheritHomes returns what is known of a group that has just been read.
func inheritHomes(l *groupstore.Ledger) homes {
	if l.Head.Homebound == 0 || l.Head.Homebound != l.Roster.Generation || l.Roster.Incremental {
		return homes{}
	}
	h := homes{generation: l.Head.Homebound, byMember: map[string]home{}}
	for _, member := range l.Roster.Members() {
		h.byMember[member.ID] = home{connection: elsewhere, heartbeats: elsewhere, kafkaJS: joinedAsKafkaJS(member)}
	}
	return h
}

// joinedAsKafkaJS reports whether a member has KafkaJS's default client id, or offers its built-in assigner.
func joinedAsKafkaJS(member membership.Member) bool {
	isBuiltIn := func(p membership.Protocol) bool { return p.Name == "RoundRobinAssigner" }
	return member.ClientID == "kafkajs" || slices.ContainsFunc(member.Protocols, isBuiltIn)
}

// homebound returns the value for groupstore.Head.Homebound.
func (h *homes) homebound() int32 {
	if h.strayed >= h.generation {
		return 0
	}
	return h.generation
}

// enter notes a member's SyncGroup. Only its first in a generation counts.
func (h *homes) enter(who membership.Caller, m Mark) {
	if h.generation != who.Generation {
		h.generation = who.Generation
		h.byMember = map[string]home{}
	}
	// Each restart of a static member brings a new id to the same generation.
	if _, known := h.byMember[who.MemberID]; !known && len(h.byMember) < maxHomes {
		h.byMember[who.MemberID] = home{connection: m.connection}
	}
}

// maxHomes is twice as many as a group may have members.
const maxHomes = 20_000

func (h *homes) find(who membership.Caller) (home, bool) {
	found, known := h.byMember[who.MemberID]
	return found, known && who.Generation == h.generation
}

// dates reports whether the member's commit is known to be younger than those it has made so far: they all
// came over its first connection, or this is the one that it went on to from there.
func (h *homes) dates(who membership.Caller, m Mark) bool {
	found, known := h.find(who)
	// Other clients may try another broker within a generation, and then go home again. They ask again when refused.
	if found.connection == elsewhere && !m.hasty {
		return false
	}
	return known && (found.next == 0 || found.next == m.connection)
}

// datesInherited reports whether the commit is known to be younger than all that the member made at earlier coordinators.
// That lifts the fence of a connection's age, so the version of its commit is not sign enough that it is KafkaJS.
func (h *homes) datesInherited(who membership.Caller, m Mark) bool {
	found, _ := h.find(who)
	return found.kafkaJS && h.dates(who, m)
}

func (h *homes) noteCommit(who membership.Caller, m Mark) {
	found, known := h.find(who)
	if known && m.connection == found.connection {
		return
	}
	h.strayed = max(h.strayed, who.Generation)
	if known {
		found.next = cmp.Or(found.next, m.connection)
		h.byMember[who.MemberID] = found
	}
}

// noteHeartbeat reports whether the member may have reconnected since its first heartbeat in its generation.
func (h *homes) noteHeartbeat(who membership.Caller, m Mark) (away bool) {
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
