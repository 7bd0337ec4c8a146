package membership

import (
	"bytes"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

const (
	minSessionTimeout = time.Second
	maxSessionTimeout = 30 * time.Minute
	// maxMetadataBytes bounds all of one member's protocols, and
	// maxGroupMetadataBytes those of all members.
	maxMetadataBytes      = 1 << 20
	maxGroupMetadataBytes = 64 << 20
	// gatherFor is how long a new group waits for one more member, so that
	// consumers that start together need only one rebalance.
	gatherFor = time.Second
)

// A Ticket names a request whose reply may have to wait for other members.
// It is never zero.
type Ticket uint64

// A Reply answers a Join or a Sync.
type Reply struct {
	Ticket Ticket
	Err    error

	MemberID       string
	Header                  // as this member is to see it
	Members        []Member // for the leader only
	SkipAssignment bool     // the leader is to keep the assignment that there is
	Assignment     []byte
}

// Replies returns the replies that have become due since the last call.
func (r *Roster) Replies() []Reply {
	replies := r.replies
	r.replies = nil
	return replies
}

// refuse answers the request that waits in *ticket, if one does.
func (r *Roster) refuse(ticket *Ticket, err error) {
	if *ticket != 0 {
		r.replies, *ticket = append(r.replies, Reply{Ticket: *ticket, Err: err}), 0
	}
}

// A Join asks for a place in the next generation.
type Join struct {
	Member       // with no ID, if it has none yet
	ProtocolType string
	FreshID      string // the id to give it, if it has none

	// TwoSteps: the client can be given its id first and then join with it,
	// so that a join that it abandons leaves no member behind.
	TwoSteps bool
	// CanSkipAssignment: the client understands Reply.SkipAssignment.
	CanSkipAssignment bool
}

// Join gives ticket exactly one reply, now or later.
func (r *Roster) Join(now time.Time, ticket Ticket, j Join) {
	if err := r.join(now, ticket, j); err != nil {
		reply := Reply{Ticket: ticket, Err: err, MemberID: j.ID}
		if err == kerr.MemberIDRequired {
			reply.MemberID = j.FreshID
		}
		r.replies = append(r.replies, reply)
	}
	r.advance(now)
}

func (r *Roster) join(now time.Time, ticket Ticket, j Join) error {
	if err := r.admissible(j); err != nil {
		return err
	}
	_, invited := r.invited[j.ID]
	switch s := r.instance(j.InstanceID); {
	case j.ID == "" && s != nil:
		r.restart(now, ticket, s, j)
	case j.ID == "" && len(r.seats)+len(r.invited) >= maxMembers:
		return kerr.GroupMaxSizeReached
	case j.ID == "" && j.InstanceID == "" && j.TwoSteps:
		r.invited[j.FreshID] = now.Add(j.SessionTimeout)
		return kerr.MemberIDRequired
	case j.ID == "":
		j.ID = j.FreshID
		r.admit(now, ticket, j)
	case invited && s == nil:
		delete(r.invited, j.ID)
		r.admit(now, ticket, j)
	default:
		return r.rejoin(now, ticket, j)
	}
	return nil
}

func (r *Roster) admissible(j Join) error {
	size, named := j.metadataBytes(), wellFormed(j.InstanceID, j.ProtocolType)
	for _, p := range j.Protocols {
		named = named && wellFormed(p.Name)
	}
	total := size
	for _, s := range r.seats {
		if s.ID != j.ID {
			total += s.metadataBytes()
		}
	}
	switch {
	case j.SessionTimeout < minSessionTimeout || j.SessionTimeout > maxSessionTimeout:
		return kerr.InvalidSessionTimeout
	case !named, size > maxMetadataBytes, len(j.Protocols) > maxProtocols:
		return kerr.InvalidRequest
	case total > maxGroupMetadataBytes:
		return kerr.GroupMaxSizeReached
	case j.ProtocolType == "", r.Phase != Empty && (r.Incremental || j.ProtocolType != r.ProtocolType),
		!slices.ContainsFunc(j.Protocols, func(p Protocol) bool { return r.allSpeak(p.Name) }):
		return kerr.InconsistentGroupProtocol
	}
	return nil
}

// admit seats a new member.
func (r *Roster) admit(now time.Time, ticket Ticket, j Join) {
	gathering := r.Phase == Empty || now.Before(r.gather)
	if r.Phase == Empty {
		r.Header = Header{Phase: Empty, Generation: r.Generation, ProtocolType: j.ProtocolType}
	}
	r.seats[j.ID] = &seat{Member: j.Member, joining: ticket}
	r.rebalance(now)
	if gathering {
		r.gather = now.Add(gatherFor)
	}
}

// rejoin takes a join from a member that has a seat.
func (r *Roster) rejoin(now time.Time, ticket Ticket, j Join) error {
	s, err := r.find(j.ID, j.InstanceID)
	if err != nil {
		return err
	}
	same := slices.EqualFunc(s.Protocols, j.Protocols, func(a, b Protocol) bool {
		return a.Name == b.Name && bytes.Equal(a.Metadata, b.Metadata)
	})
	r.refuse(&s.joining, kerr.RebalanceInProgress)
	s.update(j.Member)
	s.joining = ticket
	// A member that asks again for the same has only lost its reply. But that is
	// also how a leader asks for a rebalance, when it sees that topics have changed.
	if same && (r.Phase == Completing || r.Phase == Stable && s.ID != r.Leader) {
		r.replies = append(r.replies, r.welcome(now, s))
	} else {
		r.rebalance(now)
	}
	return nil
}

// restart gives a static member's seat to its next process, and fences the last.
func (r *Roster) restart(now time.Time, ticket Ticket, s *seat, j Join) {
	r.refuse(&s.joining, kerr.FencedInstanceID)
	r.refuse(&s.syncing, kerr.FencedInstanceID)
	oldID := s.ID
	oldTopics, _ := r.subscription(s)
	owed := r.owesRebalance(s)
	delete(r.seats, oldID)
	s.ID, s.joining, r.seats[j.FreshID] = j.FreshID, ticket, s
	s.update(j.Member)
	if r.Leader == oldID {
		r.Leader = s.ID
	}
	topics, _ := r.subscription(s)
	if r.Phase != Stable || owed || r.vote() != r.Protocol || !slices.Equal(oldTopics, topics) {
		r.rebalance(now)
		return
	}
	reply := r.welcome(now, s)
	if r.Leader == s.ID {
		// Nobody would hear of a new assignment, so the leader must not make one.
		if reply.SkipAssignment = j.CanSkipAssignment; !j.CanSkipAssignment {
			reply.Leader, reply.Members = oldID, nil
		}
	}
	r.replies = append(r.replies, reply)
}

// update takes what a member says of itself in a join.
func (s *seat) update(m Member) {
	m.ID, m.InstanceID, m.Assignment = s.ID, s.InstanceID, s.Assignment
	m.Frontier = s.Frontier
	m.Repeats = s.Repeats
	s.Member = m
}

// welcome ends a member's wait for the current generation.
func (r *Roster) welcome(now time.Time, s *seat) Reply {
	reply := Reply{Ticket: s.joining, MemberID: s.ID, Header: r.Header}
	if s.ID == r.Leader {
		reply.Members = r.Members()
	}
	s.joining = 0
	s.heard(now)
	return reply
}
