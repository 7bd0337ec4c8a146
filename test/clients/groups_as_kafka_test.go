package clients

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const longMs = 300_000 // no session ends by itself

// A member is named in the script by a word. One that has joined stands for the id that it was given.
func (s *subject) id(member string) string {
	if id, ok := s.members[member]; ok {
		return id
	}
	return member
}

func coordinator(group string) question {
	return func(s *subject) string {
		// Kafka first makes its offsets topic and then loads it, and meanwhile says OK to any heartbeat.
		harness.Eventually(s.t, func() error {
			ask[*kmsg.FindCoordinatorResponse](s, &kmsg.FindCoordinatorRequest{CoordinatorKeys: []string{group}})
			if said := heartbeat(group, "nobody", 1)(s); said != "UNKNOWN_MEMBER_ID" {
				return errors.New(said)
			}
			return nil
		})
		return answer(ask[*kmsg.FindCoordinatorResponse](s, &kmsg.FindCoordinatorRequest{CoordinatorKeys: []string{group}}).Coordinators[0].ErrorCode)
	}
}

func join(group, member string, changes ...func(*kmsg.JoinGroupRequest)) question {
	return func(s *subject) string {
		req := &kmsg.JoinGroupRequest{
			Group: group, MemberID: s.members[member], SessionTimeoutMillis: longMs, RebalanceTimeoutMillis: longMs, ProtocolType: "consumer",
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: (&kmsg.ConsumerMemberMetadata{Topics: []string{"t"}}).AppendTo(nil)}},
		}
		for _, change := range changes {
			change(req)
		}
		got := ask[*kmsg.JoinGroupResponse](s, req)
		if got.MemberID != "" && req.MemberID == "" {
			s.members[member] = got.MemberID
		}
		return answer(got.ErrorCode, got.Generation, len(got.Members))
	}
}

func static(r *kmsg.JoinGroupRequest) { r.InstanceID = new("pod") }

func assign(group, member string, generation int32) question {
	return assignBy(new("range"), group, member, generation)
}

func assignBy(protocol *string, group, member string, generation int32) question {
	return func(s *subject) string {
		share := (&kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "t", Partitions: []int32{0, 1}}}}).AppendTo(nil)
		got := ask[*kmsg.SyncGroupResponse](s, &kmsg.SyncGroupRequest{
			Group: group, MemberID: s.id(member), Generation: generation, ProtocolType: new("consumer"), Protocol: protocol,
			GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: s.id(member), MemberAssignment: share}},
		})
		return answer(got.ErrorCode, bytes.Equal(got.MemberAssignment, share))
	}
}

func heartbeat(group, member string, generation int32, instance ...string) question {
	return func(s *subject) string {
		req := &kmsg.HeartbeatRequest{Group: group, MemberID: s.id(member), Generation: generation}
		if len(instance) > 0 {
			req.InstanceID = &instance[0]
		}
		return answer(ask[*kmsg.HeartbeatResponse](s, req).ErrorCode)
	}
}

func leave(group, member string) question {
	return func(s *subject) string {
		got := ask[*kmsg.LeaveGroupResponse](s, &kmsg.LeaveGroupRequest{Group: group, Members: []kmsg.LeaveGroupRequestMember{{MemberID: s.id(member)}}})
		for _, m := range got.Members {
			return answer(got.ErrorCode, answer(m.ErrorCode))
		}
		return answer(got.ErrorCode)
	}
}

func commit(group, member string, generation int32, topic string, partition int32, metadata string) question {
	return func(s *subject) string {
		return answer(ask[*kmsg.OffsetCommitResponse](s, &kmsg.OffsetCommitRequest{
			Group: group, MemberID: s.id(member), Generation: generation, Topics: []kmsg.OffsetCommitRequestTopic{{
				Topic: topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: partition, Offset: 42, LeaderEpoch: 3, Metadata: &metadata}},
			}},
		}).Topics[0].Partitions[0].ErrorCode)
	}
}

func committed(group, topic string, partition int32) question {
	return func(s *subject) string {
		got := ask[*kmsg.OffsetFetchResponse](s, &kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{{
			Group: group, MemberEpoch: -1, Topics: []kmsg.OffsetFetchRequestGroupTopic{{Topic: topic, Partitions: []int32{partition}}},
		}}}).Groups[0]
		if got.ErrorCode != 0 {
			return answer(got.ErrorCode)
		}
		p := got.Topics[0].Partitions[0]
		return answer(p.ErrorCode, p.Offset, p.LeaderEpoch, *p.Metadata)
	}
}

func forget(group, topic string) question {
	return func(s *subject) string {
		got := ask[*kmsg.OffsetDeleteResponse](s, &kmsg.OffsetDeleteRequest{Group: group, Topics: []kmsg.OffsetDeleteRequestTopic{{
			Topic: topic, Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{Partition: 0}},
		}}})
		if got.ErrorCode != 0 {
			return answer(got.ErrorCode)
		}
		return answer(got.Topics[0].Partitions[0].ErrorCode)
	}
}

// sinceEpochs asks a question in the versions of Kafka 4.0, which has incremental groups and still names topics.
func sinceEpochs(q question) question { return inVersions(kversion.V4_0_0(), q) }

func inspectIncremental(group string) question {
	return sinceEpochs(func(s *subject) string {
		return answer(ask[*kmsg.ConsumerGroupDescribeResponse](s, &kmsg.ConsumerGroupDescribeRequest{Groups: []string{group}}).Groups[0].ErrorCode)
	})
}

func firstHost(group string) question {
	return func(s *subject) string {
		return ask[*kmsg.DescribeGroupsResponse](s, &kmsg.DescribeGroupsRequest{Groups: []string{group}}).Groups[0].Members[0].ClientHost
	}
}

func inspect(group string) question {
	return func(s *subject) string {
		got := ask[*kmsg.DescribeGroupsResponse](s, &kmsg.DescribeGroupsRequest{Groups: []string{group}}).Groups[0]
		return answer(got.ErrorCode, got.State, got.ProtocolType, got.Protocol, len(got.Members))
	}
}

func listed(state string) question {
	return func(s *subject) string {
		got := ask[*kmsg.ListGroupsResponse](s, &kmsg.ListGroupsRequest{StatesFilter: []string{state}})
		return answer(got.ErrorCode, len(got.Groups))
	}
}

func disband(group string) question {
	return func(s *subject) string {
		return answer(ask[*kmsg.DeleteGroupsResponse](s, &kmsg.DeleteGroupsRequest{Groups: []string{group}}).Groups[0].ErrorCode)
	}
}

// beat is the one request of a KIP-848 member. Epochs count differently, so only their sign is compared.
func beat(group, member string, epoch int32, changes ...func(*kmsg.ConsumerGroupHeartbeatRequest)) question {
	return func(s *subject) string {
		req := &kmsg.ConsumerGroupHeartbeatRequest{Group: group, MemberID: member, MemberEpoch: epoch, RebalanceTimeoutMillis: -1}
		if epoch == 0 {
			req.RebalanceTimeoutMillis, req.SubscribedTopicNames, req.Topics = longMs, []string{"t"}, []kmsg.ConsumerGroupHeartbeatRequestTopic{}
		}
		for _, change := range changes {
			change(req)
		}
		resp, err := req.RequestWith(withTimeout(s.t), s.newest)
		harness.Must(s.t, err)
		return answer(resp.ErrorCode, min(resp.MemberEpoch, 1))
	}
}

// A follower is a KIP-848 member that keeps track of its epoch and its share of the topic named wide.
type follower struct {
	id    string
	epoch int32
	topic [16]byte
	told  []int32
	owned []int32
}

// step sends one heartbeat.
func (f *follower) step(s *subject, epoch int32) {
	req := &kmsg.ConsumerGroupHeartbeatRequest{
		Group: "k", MemberID: f.id, MemberEpoch: epoch, RebalanceTimeoutMillis: longMs,
		SubscribedTopicNames: []string{"wide"}, Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{},
	}
	if len(f.owned) > 0 {
		req.Topics = append(req.Topics, kmsg.ConsumerGroupHeartbeatRequestTopic{TopicID: f.topic, Partitions: f.owned})
	}
	resp, err := req.RequestWith(withTimeout(s.t), s.newest)
	harness.Must(s.t, err)
	harness.Must(s.t, kerr.ErrorForCode(resp.ErrorCode))
	f.epoch = resp.MemberEpoch
	if resp.Assignment != nil {
		f.told = nil
		for _, t := range resp.Assignment.Topics {
			f.topic, f.told = t.TopicID, t.Partitions
		}
	}
}

// await beats until f is told to have count partitions. It does not yet say that it has them.
func (f *follower) await(s *subject, count int) {
	harness.Eventually(s.t, func() error {
		if f.step(s, f.epoch); len(f.told) != count {
			return fmt.Errorf("%s is told to have %v", f.id, f.told)
		}
		return nil
	})
}

func (f *follower) obey(s *subject) {
	f.owned = f.told
	f.step(s, f.epoch)
}

// commitsAcrossEpochs plays KIP-1251: a has four partitions, and b joins and later leaves.
func commitsAcrossEpochs(s *subject) string {
	a, b := &follower{id: "a"}, &follower{id: "b"}
	var said []string
	try := func(what string, epoch int32, partitions ...int32) {
		topic := kmsg.OffsetCommitRequestTopic{Topic: "wide", TopicID: a.topic}
		for _, p := range partitions {
			topic.Partitions = append(topic.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: p, Offset: 42})
		}
		req := &kmsg.OffsetCommitRequest{Group: "k", MemberID: a.id, Generation: epoch, Topics: []kmsg.OffsetCommitRequestTopic{topic}}
		resp, err := s.newest.Request(withTimeout(s.t), req)
		harness.Must(s.t, err)
		said = append(said, what+": "+answer(resp.(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode))
	}
	a.step(s, 0)
	a.await(s, 4)
	a.obey(s)
	first := a.epoch

	b.step(s, 0)
	a.await(s, 2)
	kept := a.told[0]
	lost := a.owned[slices.IndexFunc(a.owned, func(p int32) bool { return !slices.Contains(a.told, p) })]
	try("one that it is to give up", first, lost)
	a.obey(s)
	try("old epoch, kept", first, kept)
	try("old epoch, let go of", first, lost)
	try("old epoch, one of each", first, kept, lost)

	b.step(s, -1)
	a.await(s, 4)
	a.obey(s)
	try("old epoch, kept while it gained others", first, kept)
	try("old epoch, lost and regained", first, lost)
	try("a future epoch", a.epoch+1, kept)
	try("its own epoch", a.epoch, lost)
	return strings.Join(said, "; ")
}

// Each line that differs is in docs/use/compatibility.md.
func TestGroupAnswersAreKafkas(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	type (
		joining = *kmsg.JoinGroupRequest
		beating = *kmsg.ConsumerGroupHeartbeatRequest
	)
	play(t, []step{
		{name: "create", ask: create("t", 2, 1)},
		{name: "create another", ask: create("other", 1, 1)},
		{name: "find", ask: coordinator("g")},
		{name: "describe an unknown group", ask: inspect("g")},
		{name: "fetch from an unknown group", ask: committed("g", "t", 0)},
		{name: "heartbeat in an unknown group", ask: heartbeat("g", "nobody", 1)},
		{name: "sync an unknown group", ask: assign("g", "nobody", 1)},
		{name: "leave an unknown group", ask: leave("g", "nobody")},
		{name: "commit as a member of an unknown group", ask: commit("g", "nobody", 1, "t", 0, "")},
		{name: "delete an unknown group", ask: disband("g")},
		{name: "delete offsets of an unknown group", ask: forget("g", "t")},
		{name: "commit as a member of an unknown group in version 9", ask: sinceEpochs(commit("g", "nobody", 1, "t", 0, ""))},
		{name: "delete offsets of no group", ask: forget("", "t")},
		{name: "describe no group by the new protocol", ask: inspectIncremental("")},

		{name: "join with no group", ask: join("", "x")},
		{name: "join with a tiny session", ask: join("g", "x", func(r joining) { r.SessionTimeoutMillis = 1 })},
		{name: "join with a huge session", ask: join("g", "x", func(r joining) { r.SessionTimeoutMillis = 2e9 })},
		{name: "join with no protocols", ask: join("g", "x", func(r joining) { r.Protocols = nil })},
		{name: "join with a made-up id", ask: join("g", "x", func(r joining) { r.MemberID = "nobody" })},
		{name: "ask for an id", ask: join("g", "a")},
		{name: "join", ask: join("g", "a")},
		{name: "describe before the sync", ask: inspect("g")},
		{name: "heartbeat before the sync", ask: heartbeat("g", "a", 1)},
		{name: "commit before the sync", ask: commit("g", "a", 1, "t", 0, "")},
		{name: "sync in another generation", ask: assign("g", "a", 7)},
		{name: "sync as a stranger", ask: assign("g", "nobody", 1)},
		{name: "sync with another protocol", ask: assignBy(new("sticky"), "g", "a", 1)},
		{name: "sync", ask: assign("g", "a", 1)},
		{name: "sync again", ask: assign("g", "a", 1)},
		{name: "sync with no protocol", ask: assignBy(nil, "g", "a", 1), differs: "OK true"},
		{name: "describe", ask: inspect("g")},
		{name: "a member's host", ask: firstHost("g")},
		{name: "list the stable", ask: listed("Stable")},
		{name: "join with another type", ask: join("g", "x", func(r joining) { r.ProtocolType = "connect" })},
		{name: "join with another protocol", ask: join("g", "x", func(r joining) { r.Protocols[0].Name = "sticky" })},
		{name: "heartbeat", ask: heartbeat("g", "a", 1)},
		{name: "heartbeat in another generation", ask: heartbeat("g", "a", 7)},
		{name: "heartbeat as a stranger", ask: heartbeat("g", "nobody", 1)},

		{name: "commit", ask: commit("g", "a", 1, "t", 0, "note")},
		{name: "commit in another generation", ask: commit("g", "a", 7, "t", 1, "")},
		{name: "commit as a stranger", ask: commit("g", "nobody", 1, "t", 1, "")},
		{name: "commit from outside a live group", ask: commit("g", "", -1, "t", 1, "")},
		{name: "commit an unknown topic", ask: commit("g", "a", 1, "u", 0, "")},
		{name: "commit an unknown partition", ask: commit("g", "a", 1, "t", 2, "")},
		{name: "commit too much metadata", ask: commit("g", "a", 1, "t", 1, strings.Repeat("x", 4097))},
		{name: "commit an unsubscribed topic", ask: commit("g", "a", 1, "other", 0, "")},
		{name: "fetch", ask: committed("g", "t", 0)},
		{name: "fetch what was refused", ask: committed("g", "t", 1)},
		{name: "fetch an unknown topic", ask: committed("g", "u", 0)},
		{name: "delete subscribed offsets", ask: forget("g", "t")},
		{name: "delete unsubscribed offsets", ask: forget("g", "other")},
		{name: "delete offsets of an unknown topic", ask: forget("g", "u")},
		{name: "fetch what was deleted", ask: committed("g", "other", 0)},
		{name: "delete a live group", ask: disband("g")},

		{name: "leave as a stranger", ask: leave("g", "nobody")},
		{name: "leave", ask: leave("g", "a")},
		{name: "describe an empty group", ask: inspect("g")},
		{name: "heartbeat after leaving", ask: heartbeat("g", "a", 1)},
		{name: "commit from outside an empty group", ask: commit("g", "", -1, "t", 1, "")},
		{name: "delete", ask: disband("g")},
		{name: "fetch from a deleted group", ask: committed("g", "t", 0)},

		{name: "join as a static member", ask: join("s", "first", static)},
		{name: "sync as a static member", ask: assign("s", "first", 1)},
		{name: "come back", ask: join("s", "second", static)},
		{name: "heartbeat as the replaced member", ask: heartbeat("s", "first", 1, "pod")},
		{name: "heartbeat as its successor", ask: heartbeat("s", "second", 1, "pod")},

		{name: "join with an unreadable subscription", ask: join("e", "e", static, func(r joining) { r.Protocols[0].Metadata = nil })},
		{name: "sync with it", ask: assign("e", "e", 1)},
		{name: "commit with it", ask: commit("e", "e", 1, "t", 0, "")},
		{name: "delete offsets that it may be using", ask: forget("e", "t")},
		{name: "fetch those", ask: committed("e", "t", 0)},

		{name: "beat in an unknown group", ask: beat("n", "m", 5), differs: "UNKNOWN_MEMBER_ID 0"},
		{name: "beat with no group", ask: beat("", "m", 0)},
		{name: "beat with no id", ask: beat("n", "", 0)},
		{name: "join with no topics", ask: beat("n", "m", 0, func(r beating) { r.SubscribedTopicNames = nil })},
		{name: "join with an unknown assignor", ask: beat("n", "m", 0, func(r beating) { r.ServerAssignor = new("best") })},
		{name: "join with a bad pattern", ask: beat("n", "m", 0, func(r beating) { r.SubscribedTopicRegex = new("(") })},
		{name: "join by beating", ask: beat("n", "m", 0)},
		{name: "commit in a version without epochs", ask: commit("n", "m", 1, "t", 0, "")},
		{name: "beat in a later epoch", ask: beat("n", "m", 99)},
		{name: "beat as a stranger", ask: beat("n", "nobody", 1)},
		{name: "join as a static member by beating", ask: beat("n", "p", 0, func(r beating) { r.InstanceID = new("pod") })},
		{name: "take an instance that is in use", ask: beat("n", "q", 0, func(r beating) { r.InstanceID = new("pod") })},
		{name: "delete a beating group", ask: disband("n")},
		{name: "leave by beating", ask: beat("n", "p", -1)},
		{name: "beat in a live classic group", ask: beat("s", "m", 0), differs: "GROUP_ID_NOT_FOUND 0"},

		{name: "create a wide topic", ask: create("wide", 4, 1)},
		{name: "commit across epochs", ask: commitsAcrossEpochs},
	})
}
