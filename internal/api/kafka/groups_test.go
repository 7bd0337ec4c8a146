package kafka

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/stream/read"
)

func commitOf(group string, version int16, generation int32, member string, partitions ...int32) *kmsg.OffsetCommitRequest {
	to := kmsg.OffsetCommitRequestTopic{Topic: "t"}
	for _, p := range partitions {
		to.Partitions = append(to.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: p, Offset: 42, Metadata: new("note")})
	}
	return &kmsg.OffsetCommitRequest{Version: version, Group: group, Generation: generation, MemberID: member, Topics: []kmsg.OffsetCommitRequestTopic{to}}
}

func TestGroupLifeInEveryVersion(t *testing.T) {
	f := newFixture(t)
	for version := range int16(10) {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			c, name := f.dial(), fmt.Sprint("g/", version)
			c.TB = t

			found := ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: min(version, 6), CoordinatorKey: name, CoordinatorKeys: []string{name}})
			if version >= 4 {
				found.NodeID = found.Coordinators[0].NodeID
			}
			expect(t, "coordinator", found.NodeID, 7)

			join := &kmsg.JoinGroupRequest{
				Version: version, Group: name, SessionTimeoutMillis: 600_000, RebalanceTimeoutMillis: 600_000,
				ProtocolType: "test", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "p", Metadata: []byte("mine")}},
			}
			joined := ask[*kmsg.JoinGroupResponse](c, join)
			if version >= 4 {
				expect(t, "first join", joined.ErrorCode, kerr.MemberIDRequired.Code)
				join.MemberID = joined.MemberID
				joined = ask[*kmsg.JoinGroupResponse](c, join)
			}
			id := joined.MemberID
			expect(t, "leader", joined.LeaderID, id)
			expect(t, "metadata", string(joined.Members[0].ProtocolMetadata), "mine")

			synced := ask[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{
				Version: min(version, 5), Group: name, Generation: 1, MemberID: id,
				GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: id, MemberAssignment: []byte("all")}},
			})
			expect(t, "assignment", string(synced.MemberAssignment), "all")
			beat := ask[*kmsg.HeartbeatResponse](c, &kmsg.HeartbeatRequest{Version: min(version, 4), Group: name, Generation: 1, MemberID: id})
			expect(t, "heartbeat", beat.ErrorCode, 0)

			described := ask[*kmsg.DescribeGroupsResponse](c, &kmsg.DescribeGroupsRequest{Version: min(version, 6), Groups: []string{name, "absent", name}})
			expect(t, "groups described", len(described.Groups), 2)
			expect(t, "described", string(described.Groups[0].Members[0].MemberAssignment), "all")
			expect(t, "absent", described.Groups[1].State, "Dead")
			expect(t, "absent is an error", described.Groups[1].ErrorCode != 0, version >= 6)

			// Version 0 of a commit cannot name a member.
			committed := ask[*kmsg.OffsetCommitResponse](c, commitOf(name, max(version, 1), 1, id, 0, 99)).Topics[0].Partitions
			expect(t, "commit", committed[0].ErrorCode, 0)
			expect(t, "commit out of range", committed[1].ErrorCode, kerr.UnknownTopicOrPartition.Code)

			left := ask[*kmsg.LeaveGroupResponse](c, &kmsg.LeaveGroupRequest{Version: min(version, 5), Group: name, MemberID: id, Members: []kmsg.LeaveGroupRequestMember{{MemberID: id}}})
			expect(t, "leave", left.ErrorCode, 0)
			expect(t, "commit from outside", ask[*kmsg.OffsetCommitResponse](c, commitOf(name, version, -1, "", 1)).Topics[0].Partitions[0].ErrorCode, 0)
			expect(t, "offsets", fetchOffsets(c, name, version), "0=42note 1=42note 2=-1 ")
		})
	}
}

func fetchOffsets(c *client, group string, version int16) (text string) {
	asked := []int32{0, 1, 2, 0}
	resp := ask[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{
		Version: version, Group: group, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "t", Partitions: asked}},
		Groups: []kmsg.OffsetFetchRequestGroup{{Group: group, Topics: []kmsg.OffsetFetchRequestGroupTopic{{Topic: "t", Partitions: asked}}}},
	})
	if version >= 8 {
		for _, p := range resp.Groups[0].Topics[0].Partitions {
			text += fmt.Sprintf("%d=%d%s ", p.Partition, p.Offset, *p.Metadata)
		}
		return text
	}
	for _, p := range resp.Topics[0].Partitions {
		text += fmt.Sprintf("%d=%d%s ", p.Partition, p.Offset, *p.Metadata)
	}
	return text
}

func TestOffsetFetchThatFailsCarriesNoOffset(t *testing.T) {
	f := newFixture(t)
	c := f.dial()
	ask[*kmsg.OffsetCommitResponse](c, commitOf("g", 9, -1, "", 0))
	f.catalog.CutOff(true)
	p := ask[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{
		Version: 1, Group: "g", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "t", Partitions: []int32{0}}},
	}).Topics[0].Partitions[0]
	expect(t, "code", p.ErrorCode, kerr.CoordinatorNotAvailable.Code)
	expect(t, "offset", p.Offset, -1)
}

func commitAt(c *client, offset int64) error {
	req := commitOf("g", 7, -1, "", 0)
	req.Topics[0].Partitions[0].Offset = offset
	return kerr.ErrorForCode(ask[*kmsg.OffsetCommitResponse](c, req).Topics[0].Partitions[0].ErrorCode)
}

// memberOfG joins and syncs over a connection, and returns its commit of an offset over any.
func memberOfG(c *client) (commit func(c *client, offset int64) error, id string) {
	id = ask[*kmsg.JoinGroupResponse](c, joinWith("g", 0)).MemberID
	ask[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{Group: "g", MemberID: id, Generation: 1})
	return func(c *client, offset int64) error {
		req := commitOf("g", 7, 1, id, 0)
		req.Topics[0].Partitions[0].Offset = offset
		return kerr.ErrorForCode(ask[*kmsg.OffsetCommitResponse](c, req).Topics[0].Partitions[0].ErrorCode)
	}, id
}

func TestAMembersOlderConnectionIsClosedWhenItCommitsAfterANewerOne(t *testing.T) {
	f := newFixture(t)
	old := f.dial()
	commit, _ := memberOfG(old)
	expect(t, "the first commit", commit(old, 1), nil)
	expect(t, "the later commit", commit(f.dial(), 9), nil)
	expect[error](t, "the old commit", commit(old, 5), kerr.NotCoordinator)
	old.expectClosed()
}

func TestAdminClientsOfAnyKindMayTakeTurnsAtAnOffset(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admins := []*client{f.dialWith("librdkafka", "2.16.1"), f.dialWith("apache-kafka-java", "4.4.0"), f.dialWith("kgo", "1"), f.dial()}
	c := f.dial()
	commit, id := memberOfG(c)
	expect(t, "the member's commit", commit(c, 100), nil)
	ask[*kmsg.LeaveGroupResponse](c, &kmsg.LeaveGroupRequest{Group: "g", MemberID: id})
	for turn := range 3 * len(admins) {
		expect(t, "a reset", commitAt(admins[turn%len(admins)], int64(50-turn)), nil)
	}
}

// startingAt is a Reader all of whose partitions begin at one offset.
type startingAt struct {
	Reader
	offset record.Offset
}

func (s startingAt) ListOffsets(_ context.Context, seeks []read.Seek) {
	for i := range seeks {
		seeks[i].Offset = s.offset
	}
}

func TestAPartitionThatARestoreSentBackBeginsAtThePresentLogStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(cfg *Config) { cfg.Reader = startingAt{cfg.Reader, 17} })
	c, commit := f.dial(), commitOf("g", 7, -1, "", 0, 1)
	commit.Topics[0].Partitions[1] = kmsg.OffsetCommitRequestTopicPartition{
		Partition: 1, Offset: groupstore.LogStart.At, LeaderEpoch: groupstore.LogStart.LeaderEpoch,
	}
	ask[*kmsg.OffsetCommitResponse](c, commit)
	expect(t, "offsets", fetchOffsets(c, "g", 7), "0=42note 1=17 2=-1 ")
}

// Sarama can produce and commit over one connection, and sends again what is not answered.
func TestOlderConnectionAnswersWhatItHasStoredBeforeItIsClosed(t *testing.T) {
	f := newFixture(t)
	old := f.dial()
	commit, id := memberOfG(old)
	expect(t, "the first commit", commit(old, 1), nil)
	expect(t, "the later commit", commit(f.dial(), 9), nil)

	f.log.pause()
	old.send(f.produce(batchOf("holds up the replies")))
	old.send(commitOf("g", 2, 1, id, 0))
	old.send(commitOf("another", 2, -1, "", 0))
	old.send(f.produce(batchOf("x")))
	f.await("all are read", func() bool { return f.log.holding() == 2 })
	f.log.resume()

	old.receive()
	// If the second were taken, the retry of the first would come after it.
	for _, commit := range []string{"the old commit", "the commit behind it"} {
		expect(t, commit, old.receive().(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode, kerr.NotCoordinator.Code)
	}
	expect(t, "the write behind them", produced(old.receive().(*kmsg.ProduceResponse))[0].ErrorCode, 0)
	old.expectClosed()
}

func joinWith(group string, metadataBytes int) *kmsg.JoinGroupRequest {
	return &kmsg.JoinGroupRequest{
		Version: 3, Group: group, SessionTimeoutMillis: 600_000, RebalanceTimeoutMillis: 600_000,
		ProtocolType: "test", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "p", Metadata: make([]byte, metadataBytes)}},
	}
}

func TestGroupFormsThoughItsJoinsOutweighTheBudgets(t *testing.T) {
	t.Parallel()
	const members = 20
	f := newFixture(t, small)
	slow, join := f.dial(), joinWith("g", 0)
	join.MemberID = ask[*kmsg.JoinGroupResponse](slow, join).MemberID
	for range members {
		f.dial().send(joinWith("g", 50<<10))
	}
	f.await("all joins have been read", func() bool {
		described, _ := f.cfg.Groups.Describe(t.Context(), "g")
		return len(described.Members) == 1+members
	})
	expect(t, "members", len(ask[*kmsg.JoinGroupResponse](slow, join).Members), 1+members)
}

func TestMemberKeepsNoMoreOfItsRequestsThanItIsChargedFor(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	c, join := f.dial(), joinWith("g", 10)
	join.Version, join.InstanceID = 9, new("pod")
	join.UnknownTags.Set(99, make([]byte, 1<<20))
	ask[*kmsg.JoinGroupResponse](c, join)
	kept := must(f.cfg.Groups.Describe(t.Context(), "g")).Members[0].Protocols[0].Metadata
	if cap(kept) > 100 {
		t.Errorf("ten bytes of metadata keep %d", cap(kept))
	}

	beat := &kmsg.ConsumerGroupHeartbeatRequest{Group: "h", SubscribedTopicNames: []string{"t"}, RackID: new(strings.Repeat("x", 30_000))}
	expect(t, "a huge rack", ask[*kmsg.ConsumerGroupHeartbeatResponse](c, beat).ErrorCode, kerr.InvalidRequest.Code)
}

func TestReplyThatTellsOfAGroupWaitsForItsMemory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, small)
	c := f.dial()
	id := ask[*kmsg.JoinGroupResponse](c, joinWith("g", 80<<10)).MemberID
	ask[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{Group: "g", MemberID: id, Generation: 1})

	release := f.exhaust(admission.Replies)
	defer release()
	c.send(&kmsg.DescribeGroupsRequest{Groups: []string{"g"}})
	f.await("the reply waits", f.budget(admission.Replies).Short)
	release()
	expect(t, "metadata", len(c.receive().(*kmsg.DescribeGroupsResponse).Groups[0].Members[0].ProtocolMetadata), 80<<10)
}

// A member may ask for these again on any number of connections, each time with a few bytes.
func TestRepliesToJoinAndSyncWaitForTheirMemory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, small)
	leader, join := f.dial(), joinWith("g", 0)
	join.MemberID = ask[*kmsg.JoinGroupResponse](leader, join).MemberID
	f.dial().send(joinWith("g", 80<<10))
	f.await("the second member has joined", func() bool {
		return len(must(f.cfg.Groups.Describe(t.Context(), "g")).Members) == 2
	})
	askWithoutMemory := func(req kmsg.Request) kmsg.Response {
		release := f.exhaust(admission.Replies)
		defer release()
		leader.send(req)
		f.await("the reply waits", f.budget(admission.Replies).Short)
		release()
		return leader.receive()
	}
	expect(t, "members", len(askWithoutMemory(join).(*kmsg.JoinGroupResponse).Members), 2)

	sync := &kmsg.SyncGroupRequest{Group: "g", MemberID: join.MemberID, Generation: 2}
	sync.GroupAssignment = []kmsg.SyncGroupRequestGroupAssignment{{MemberID: join.MemberID, MemberAssignment: make([]byte, 80<<10)}}
	ask[*kmsg.SyncGroupResponse](leader, sync)
	sync.GroupAssignment = nil
	expect(t, "assignment", len(askWithoutMemory(sync).(*kmsg.SyncGroupResponse).MemberAssignment), 80<<10)
}

// KafkaJS sends no ApiVersions to a coordinator, and drops a seek whose commit is refused.
func TestMemberThatHasJoinedOverItsConnectionMayGoBackAtOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	join := &kmsg.JoinGroupRequest{
		Version: 3, Group: "g", SessionTimeoutMillis: 600_000, RebalanceTimeoutMillis: 600_000,
		ProtocolType: "test", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "p"}},
	}
	var generation int32
	sync := func(c *client) {
		req := &kmsg.SyncGroupRequest{Version: 2, Group: "g", Generation: generation, MemberID: join.MemberID}
		expect(t, "the sync", ask[*kmsg.SyncGroupResponse](c, req).ErrorCode, 0)
	}
	commit := func(c *client, offset int64) error {
		req := commitOf("g", 5, generation, join.MemberID, 0)
		req.Topics[0].Partitions[0].Offset = offset
		return kerr.ErrorForCode(ask[*kmsg.OffsetCommitResponse](c, req).Topics[0].Partitions[0].ErrorCode)
	}
	for _, offset := range []int64{9, 5} {
		c := f.dial()
		joined := ask[*kmsg.JoinGroupResponse](c, join)
		join.MemberID, generation = joined.MemberID, joined.Generation
		sync(c)
		expect(t, "a commit after a join", commit(c, offset), nil)
	}
	expect(t, "a commit after the first reconnect", commit(f.dial(), 4), nil)
	expect(t, "a commit after the second", commit(f.dial(), 2), nil)
}
