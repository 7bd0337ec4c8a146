package membership

// Who holds a partition. Kafka checks only a commit's generation, so there a worker
// that ends after a rebalance can take back the offset of the partition's new owner.

import (
	"iter"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/topic"
)

// Strays returns those of p that a member does not hold, and those of them that another member does.
//
// A partition that nobody holds is not lost: a cooperative member commits
// for one after it is out of its assignment, and before the next owner gets it.
func (r *Roster) Strays(memberID string, topics *topic.Set, p Partitions) (unheld, taken Partitions) {
	own := r.seats[memberID]
	if own == nil || !r.Incremental && r.ProtocolType != consumerType {
		return nil, nil // there is no telling
	}
	unheld = r.notHeld(own, topics, p)
	free := unheld
	for _, s := range r.seats {
		if len(free) == 0 {
			break
		}
		free = r.notHeld(s, topics, free)
	}
	return unheld, unheld.without(free)
}

// ErrLost returns the refusal of a commit for a partition that its member has lost.
// Clients expect these after a rebalance, and neither makes one drop its other partitions.
func (r *Roster) ErrLost() error {
	if r.Incremental {
		return kerr.StaleMemberEpoch
	}
	return kerr.RebalanceInProgress
}

// notHeld returns those of p that are not known to be s's.
func (r *Roster) notHeld(s *seat, topics *topic.Set, p Partitions) Partitions {
	if r.Incremental {
		return p.without(s.Assigned).without(s.Revoking)
	}
	lists := map[topic.ID][]int32{}
	for t, index := range s.assigned(topics) {
		if p.Has(t.ID, index) {
			lists[t.ID] = append(lists[t.ID], index)
		}
	}
	return p.without(NewPartitions(lists))
}

// assigned yields the partitions that a classic consumer's assignment names. Every version of the protocol begins with them.
func (s *seat) assigned(topics *topic.Set) iter.Seq2[*topic.Topic, int32] {
	return func(yield func(*topic.Topic, int32) bool) {
		b := kbin.Reader{Src: s.Assignment}
		b.Int16() // the version
		for n := b.ArrayLen(); n > 0 && b.Ok(); n-- {
			t := topics.ByName(b.UnsafeString())
			for left := b.ArrayLen(); left > 0 && b.Ok(); left-- {
				index := b.Int32()
				if t != nil && b.Ok() && !yield(t, index) {
					return
				}
			}
		}
	}
}

func (s *seat) isOlderThan(t *topic.Topic) bool {
	return s.Frontier != 0 && t.Spans[0].First >= s.Frontier
}

// MeansNamesake reports whether a member's commit for a partition of t can only be for a deleted topic of that name.
// It is so if the member subscribes to the name, and has not been given the partition since t was made.
func (r *Roster) MeansNamesake(memberID string, t *topic.Topic, index int32) bool {
	s := r.seats[memberID]
	if s == nil || !s.isOlderThan(t) {
		return false
	}
	if !r.Incremental {
		names, _ := r.subscription(s)
		return has(names, t.Name)
	}
	held := s.Assigned.Has(t.ID, index) || s.Revoking.Has(t.ID, index)
	return !held && (has(s.Topics, t.Name) || s.Pattern != "")
}

// NoticeTopics begins a rebalance if a topic of a classic member's assignment has been made again.
// Its client may never see a difference, and until it is given the new topic it cannot commit for that.
func (r *Roster) NoticeTopics(now time.Time, memberID string, topics *topic.Set) {
	s := r.seats[memberID]
	if s == nil || r.Incremental || r.Phase != Stable || r.ProtocolType != consumerType || s.noticed == topics.Frontier() {
		return
	}
	s.noticed = topics.Frontier()
	for t := range s.assigned(topics) {
		if s.isOlderThan(t) {
			r.rebalance(now)
			return
		}
	}
}
