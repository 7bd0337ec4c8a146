package membership

// Who holds a partition. Kafka checks only a commit's generation, so there a worker
// that ends after a rebalance can take back the offset of the partition's new owner.

import (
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
	// Every version of the consumer protocol begins an assignment with its partitions.
	lists := map[topic.ID][]int32{}
	b := kbin.Reader{Src: s.Assignment}
	b.Int16() // the version
	for n := b.ArrayLen(); n > 0 && b.Ok(); n-- {
		t := topics.ByName(b.UnsafeString())
		for left := b.ArrayLen(); left > 0 && b.Ok(); left-- {
			index := b.Int32()
			if t != nil && b.Ok() && p.Has(t.ID, index) {
				lists[t.ID] = append(lists[t.ID], index)
			}
		}
	}
	return p.without(NewPartitions(lists))
}
