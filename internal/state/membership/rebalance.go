package membership

import (
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/topic"
)

// rebalance asks all members to join again.
func (r *Roster) rebalance(now time.Time) {
	if r.Phase == Preparing {
		return
	}
	r.Phase, r.deadline = Preparing, now.Add(r.rebalanceTimeout())
	for _, s := range r.seats {
		if s.syncing != 0 {
			r.refuse(&s.syncing, kerr.RebalanceInProgress)
			s.heard(now)
		}
	}
}

// Renew asks the members of a classic group to join again, though nothing has changed.
// It reports false for a group that has no generation to end.
func (r *Roster) Renew(now time.Time) bool {
	if r.Incremental || r.Phase == Empty {
		return false
	}
	r.rebalance(now)
	return true
}

func (r *Roster) rebalanceTimeout() time.Duration {
	longest := minSessionTimeout
	for _, s := range r.seats {
		longest = max(longest, s.RebalanceTimeout)
	}
	return longest
}

// remove takes a member out. Call advance afterwards.
func (r *Roster) remove(now time.Time, s *seat) {
	r.refuse(&s.joining, kerr.UnknownMemberID)
	r.refuse(&s.syncing, kerr.UnknownMemberID)
	if delete(r.seats, s.ID); r.Incremental {
		r.outdate()
	} else {
		r.rebalance(now)
	}
}

// advance moves a rebalance on, if it has nothing more to wait for.
func (r *Roster) advance(now time.Time) {
	switch {
	case !r.Incremental:
		r.advanceClassic(now)
	case len(r.seats) == 0:
		r.Phase = Empty
	case r.settled():
		r.Phase = Stable
	default:
		r.Phase = Reconciling
	}
}

func (r *Roster) advanceClassic(now time.Time) {
	if r.Phase == Completing && !now.Before(r.deadline) {
		var idle []*seat // the leader is among them
		for _, s := range r.seats {
			if s.syncing == 0 {
				idle = append(idle, s)
			}
		}
		for _, s := range idle {
			r.remove(now, s)
		}
	}
	if r.Phase != Preparing {
		return
	}

	late, joined := !now.Before(r.deadline), 0
	for id, s := range r.seats {
		if s.joining != 0 {
			joined++
		} else if late && s.InstanceID == "" {
			delete(r.seats, id) // a static member keeps its seat for its whole session
		}
	}
	switch {
	case len(r.seats) == 0:
		r.Header = Header{Phase: Empty, Generation: r.Generation + 1, ProtocolType: r.ProtocolType}
	case late && joined == 0:
		r.deadline = now.Add(r.rebalanceTimeout()) // nobody could lead
	case late, joined == len(r.seats) && len(r.invited) == 0 && !now.Before(r.gather):
		r.beginGeneration(now)
	}
}

// beginGeneration answers all who have joined.
func (r *Roster) beginGeneration(now time.Time) {
	r.Generation++
	r.Phase, r.Protocol = Completing, r.vote()
	r.deadline, r.gather = now.Add(r.rebalanceTimeout()), time.Time{}
	seats := r.sorted()
	for _, s := range seats {
		if leader := r.seats[r.Leader]; leader == nil || leader.joining == 0 {
			r.Leader = s.ID
		}
	}
	for _, s := range seats {
		if s.joining != 0 {
			r.replies = append(r.replies, r.welcome(now, s))
		}
	}
}

// A Sync asks for a member's partitions. The leader's brings everybody's.
type Sync struct {
	Caller
	ProtocolType, Protocol string // empty if the client does not say
	Assignments            map[string][]byte
	Topics                 *topic.Set // as they are now, if they are known
}

// Sync gives ticket exactly one reply, now or later.
func (r *Roster) Sync(now time.Time, ticket Ticket, req Sync) {
	s, err := r.current(now, req.Caller)
	switch {
	case err != nil:
		r.refuse(&ticket, err)
		return
	case req.ProtocolType != "" && req.ProtocolType != r.ProtocolType, req.Protocol != "" && req.Protocol != r.Protocol:
		r.refuse(&ticket, kerr.InconsistentGroupProtocol)
		return
	case r.Phase == Preparing:
		r.refuse(&ticket, kerr.RebalanceInProgress)
		return
	}

	r.refuse(&s.syncing, kerr.RebalanceInProgress)
	s.syncing = ticket
	if r.Phase == Stable {
		r.deliver(now, s)
	} else if s.ID == r.Leader {
		r.Phase = Stable
		for _, s := range r.sorted() {
			r.assign(s, req.Assignments[s.ID], req.Topics)
			r.deliver(now, s)
		}
	}
}

// deliver answers a member that waits for its assignment.
func (r *Roster) deliver(now time.Time, s *seat) {
	if s.syncing != 0 {
		r.replies = append(r.replies, Reply{Ticket: s.syncing, MemberID: s.ID, Header: r.Header, Assignment: s.Assignment})
		s.syncing = 0
		s.heard(now)
	}
}

// Heartbeat keeps a member's session alive, and tells it when to join again.
func (r *Roster) Heartbeat(now time.Time, c Caller) error {
	if _, err := r.current(now, c); err != nil {
		return err
	}
	if r.Phase == Preparing {
		return kerr.RebalanceInProgress
	}
	return nil
}

// Leave takes a member out. A static member may be named by its instance alone.
func (r *Roster) Leave(now time.Time, memberID, instanceID string) error {
	if s := r.instance(instanceID); s != nil && memberID == "" {
		memberID = s.ID
	}
	if _, invited := r.invited[memberID]; invited {
		delete(r.invited, memberID)
	} else if s, err := r.find(memberID, instanceID); err != nil {
		return err
	} else {
		r.remove(now, s)
	}
	r.advance(now)
	return nil
}
