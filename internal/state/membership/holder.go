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
		for name, indexes := range partitionsIn(&b) {
			t := topics.ByName(name)
			for _, index := range indexes {
				if t != nil && !yield(t, index) {
					return
				}
			}
		}
	}
}

// partitionsIn reads the consumer protocol's list of topics and their partitions, as far as it is sound.
// Each topic's are valid only until the next is read.
func partitionsIn(b *kbin.Reader) iter.Seq2[string, []int32] {
	return func(yield func(string, []int32) bool) {
		var indexes []int32
		for n := b.ArrayLen(); n > 0; n-- {
			name := b.UnsafeString()
			indexes = indexes[:0]
			for left := b.ArrayLen(); left > 0 && b.Ok(); left-- {
				indexes = append(indexes, b.Int32())
			}
			if !b.Ok() || !yield(name, indexes) {
				return
			}
		}
	}
}

// owesRebalance reports whether a classic consumer joined with a partition that has gone to nobody.
// That is the first round of a cooperative rebalance. Only this member would ask for the second.
func (r *Roster) owesRebalance(s *seat) bool {
	type partition struct {
		name  string
		index int32
	}
	loose := map[partition]bool{}
	for name, indexes := range r.owned(s) {
		for _, index := range indexes {
			loose[partition{name, index}] = true
		}
	}
	for _, other := range r.seats {
		b := kbin.Reader{Src: other.Assignment}
		b.Int16() // the version
		for name, indexes := range partitionsIn(&b) {
			for _, index := range indexes {
				delete(loose, partition{name, index})
			}
		}
	}
	return len(loose) > 0
}

func (s *seat) isOlderThan(t *topic.Topic) bool {
	return s.Frontier != 0 && t.Spans[0].First >= s.Frontier
}

func (s *seat) holdsDeleted(topics *topic.Set) bool {
	for _, held := range [...]Partitions{s.Assigned, s.Revoking} {
		for id := range held {
			if topics.ByID(id) == nil {
				return true
			}
		}
	}
	return false
}

// CheckRecreated refuses a member's commit for a partition of t, if that can only be for a deleted topic of that name.
// It is so if the member subscribes to the name, and has not been given the partition since t was made.
// An incremental member's Frontier never moves, so it must also still hold a deleted topic, and nothing of t.
//
// Before it lets partitions go, Java's classic consumer repeats a commit for an unknown topic, and its other one a commit in a stale epoch.
func (r *Roster) CheckRecreated(memberID string, topics *topic.Set, t *topic.Topic) error {
	s := r.seats[memberID]
	if s == nil || !s.isOlderThan(t) {
		return nil
	}
	if !r.Incremental {
		if names, _ := r.subscription(s); has(names, t.Name) {
			return kerr.RebalanceInProgress
		}
		return nil
	}
	held := len(s.Assigned[t.ID])+len(s.Revoking[t.ID]) > 0
	if !held && (has(s.Topics, t.Name) || s.Pattern != "") && s.holdsDeleted(topics) {
		return kerr.UnknownTopicOrPartition
	}
	return nil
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
