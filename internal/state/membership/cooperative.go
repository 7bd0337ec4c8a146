package membership

// A cooperative consumer keeps its partitions through a rebalance, and its positions with them.
// It lets go only of those that its new assignment lacks, and then asks for a second round.

import (
	"iter"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
)

// cooperativeSticky is the clients' own cooperative assignor. Another's assignment may say more about its partitions, and cannot be edited.
const cooperativeSticky = "cooperative-sticky"

// owned yields the partitions with which a classic consumer joined.
func (r *Roster) owned(s *seat) iter.Seq2[string, []int32] {
	b := kbin.Reader{Src: s.Metadata(r.Protocol)}
	if version := b.Int16(); r.ProtocolType != consumerType || version < 1 {
		return func(func(string, []int32) bool) {}
	}
	for n := b.ArrayLen(); n > 0 && b.Ok(); n-- {
		b.UnsafeString() // a topic
	}
	b.NullableBytes() // the assignor's own data
	return partitionsIn(&b)
}

// assign gives a member its share from the leader.
//
// One that still holds a deleted topic would carry its position over to the recreated one. So for
// this round it gets no topic that is newer than its last share, and keeps that share's Frontier.
func (r *Roster) assign(s *seat, share []byte, topics *topic.Set) {
	s.Assignment = share
	if topics == nil {
		return
	}
	isNewer := func(name string) bool {
		t := topics.ByName(name)
		return t != nil && s.isOlderThan(t)
	}
	holdsDeleted := false
	for name, indexes := range r.owned(s) {
		holdsDeleted = holdsDeleted || len(indexes) > 0 && isNewer(name)
	}
	var edited kmsg.ConsumerMemberAssignment
	if r.Protocol != cooperativeSticky || !holdsDeleted || edited.ReadFrom(share) != nil {
		s.Frontier = topics.Frontier()
		return
	}
	edited.Topics = slices.DeleteFunc(edited.Topics, func(t kmsg.ConsumerMemberAssignmentTopic) bool { return isNewer(t.Topic) })
	s.Assignment = edited.AppendTo(nil)
}
