package kafka

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// An interlude is something that happens once, while a request waits.
type interlude struct{ next atomic.Pointer[func()] }

func (i *interlude) set(do func()) { i.next.Store(&do) }

func (i *interlude) play() {
	if do := i.next.Swap(nil); do != nil {
		(*do)()
	}
}

type routerWithInterlude struct {
	Router
	*interlude
}

func (r routerWithInterlude) Sync(ctx context.Context) error {
	r.play()
	return r.Router.Sync(ctx)
}

type readerWithInterlude struct {
	Reader
	*interlude
}

func (r readerWithInterlude) ListOffsets(ctx context.Context, seeks []read.Seek) {
	r.play()
	r.Reader.ListOffsets(ctx, seeks)
}

// newTrusting is newSecured with a bob who may do everything. The interlude comes when the routing or offsets are read.
func newTrusting(t *testing.T) (secured, *interlude) {
	meanwhile := new(interlude)
	s := newSecured(t, func(cfg *Config) {
		cfg.Router = routerWithInterlude{cfg.Router, meanwhile}
		cfg.Reader = readerWithInterlude{cfg.Reader, meanwhile}
		cfg.AutoCreatePartitions = 1
	})
	for _, on := range []access.Resource{access.Topic(access.Wildcard), access.Group(access.Wildcard), access.Cluster} {
		s.add(bobs(access.Allow, access.All, on))
	}
	return s, meanwhile
}

func (s secured) deny(on access.Resource) { s.add(bobs(access.Deny, access.All, on)) }

func TestNoChangeIsMadeByARightThatWasRevokedWhileItWaited(t *testing.T) {
	const anything = 1
	for _, req := range []kmsg.Request{
		&kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "new", NumPartitions: 1, ReplicationFactor: 1}}},
		metadataFor(1, "new"),
		&kmsg.DeleteTopicsRequest{TopicNames: []string{"t"}},
		&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "t", Count: 5}}},
		deleteRecordsOf("t", 1),
		&kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "t"}}},
		&kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{
			{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "t"},
		}},
		&kmsg.AlterClientQuotasRequest{Entries: []kmsg.AlterClientQuotasRequestEntry{{
			Entity: []kmsg.AlterClientQuotasRequestEntryEntity{{Type: "user", Name: new("ann")}},
			Ops:    []kmsg.AlterClientQuotasRequestEntryOp{{Key: "producer_byte_rate", Value: 1 << 20}},
		}}},
		&kmsg.CreateACLsRequest{Version: 1, Creations: []kmsg.CreateACLsRequestCreation{{
			ResourceType: kmsg.ACLResourceTypeTopic, ResourceName: "t", ResourcePatternType: kmsg.ACLResourcePatternTypeLiteral,
			Principal: "User:ann", Host: "*", Operation: kmsg.ACLOperationAll, PermissionType: kmsg.ACLPermissionTypeAllow,
		}}},
		&kmsg.DeleteACLsRequest{Version: 1, Filters: []kmsg.DeleteACLsRequestFilter{
			{ResourceType: anything, ResourcePatternType: anything, Operation: anything, PermissionType: anything},
		}},
		&kmsg.AlterUserSCRAMCredentialsRequest{Upsertions: []kmsg.AlterUserSCRAMCredentialsRequestUpsertion{
			{Name: "ann", Mechanism: 1, Iterations: 4096, Salt: make([]byte, 16), SaltedPassword: make([]byte, 32)},
		}},
	} {
		for _, revokes := range []bool{false, true} {
			s, meanwhile := newTrusting(t)
			s.deleteRecordsIn(objstore.NewMemory())
			c := s.bob()
			ask[kmsg.Response](c, s.produce(batchOf("a")))

			var committed atomic.Bool
			var users atomic.Pointer[access.Set] // which have a catalog of their own
			s.member.OnCommit(func(catalog.Txn, catalog.Result) { committed.Store(true) })
			meanwhile.set(func() {
				s.deny(access.Topic("unrelated"))
				if revokes {
					s.deny(access.Topic(access.Wildcard))
					s.deny(access.Cluster)
				}
				users.Store(s.users.Current())
			})
			ask[kmsg.Response](c, req)
			changed := committed.Load() || s.users.Current() != users.Load()
			expect(t, fmt.Sprintf("%T changed something (revoked: %v)", req, revokes), changed, !revokes)
		}
	}
}

func TestRightIsReadAgainAtTheCommit(t *testing.T) {
	s, meanwhile := newTrusting(t)
	startOf := s.deleteRecordsIn(objstore.NewMemory())
	c := s.bob()
	ask[kmsg.Response](c, s.produce(batchOf("a")))

	// The handler checks the right after the routing is read, and before the offsets are.
	meanwhile.set(func() { meanwhile.set(func() { s.deny(access.Topic("t")) }) })
	got := ask[*kmsg.DeleteRecordsResponse](c, deleteRecordsOf("t", 1)).Topics[0].Partitions[0]
	expect(t, "code and start", fmt.Sprint(got.ErrorCode, startOf(s.topic)), fmt.Sprint(kerr.TopicAuthorizationFailed.Code, 0))
}

func TestLongRequestLosesOnlyTheItemsWhoseRightIsRevoked(t *testing.T) {
	s, _ := newTrusting(t)
	c, names := s.bob(), []string{"a", "b", "c"}
	for _, name := range names {
		must(s.cfg.Topics.Create(t.Context(), topic.Spec{Name: name, Partitions: 1}))
		ask[kmsg.Response](c, commitOf(name, 9, -1, "", 0))
	}
	var afterFirst interlude
	s.member.OnCommit(func(txn catalog.Txn, _ catalog.Result) {
		ops := len(txn.Then)
		for _, part := range txn.Parts {
			ops += len(part.Then)
		}
		if deletes := ops > len(slices.Collect(txn.Puts())); deletes {
			afterFirst.play()
		}
	})
	revokeSoon := func(named func(string) access.Resource) {
		afterFirst.set(func() {
			s.deny(named("a"))
			s.deny(named("b"))
		})
	}

	revokeSoon(access.Group)
	groups := ask[*kmsg.DeleteGroupsResponse](c, &kmsg.DeleteGroupsRequest{Groups: names}).Groups
	expect(t, "groups", [3]int16{groups[0].ErrorCode, groups[1].ErrorCode, groups[2].ErrorCode}, [3]int16{0, kerr.GroupAuthorizationFailed.Code, 0})

	revokeSoon(access.Topic)
	topics := ask[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{TopicNames: names}).Topics
	expect(t, "topics", [3]int16{topics[0].ErrorCode, topics[1].ErrorCode, topics[2].ErrorCode}, [3]int16{0, kerr.TopicAuthorizationFailed.Code, 0})
	expect(t, "the second topic is left", s.cfg.Topics.Current().ByName("b") != nil, true)
}

func TestReplyShowsNothingByARightThatWasRevokedWhileItWaited(t *testing.T) {
	s, meanwhile := newTrusting(t)
	c := s.bob()
	ask[kmsg.Response](c, s.produce(batchOf("a")))
	endAfterDenying := func(name string) string {
		meanwhile.set(func() { s.deny(access.Topic(name)) })
		got := ask[*kmsg.ListOffsetsResponse](c, &kmsg.ListOffsetsRequest{Version: 7, Topics: []kmsg.ListOffsetsRequestTopic{
			{Topic: "t", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: read.Latest}}},
		}}).Topics[0].Partitions[0]
		return fmt.Sprint(got.ErrorCode, got.Offset)
	}
	expect(t, "without another topic", endAfterDenying("unrelated"), "0 1")
	expect(t, "without this one", endAfterDenying("t"), fmt.Sprint(kerr.TopicAuthorizationFailed.Code, noOffset))
}

func TestWaitingJoinGroupIsRefusedOnceItsRightIsRevoked(t *testing.T) {
	s, _ := newTrusting(t)
	expect(t, "adding ann", s.users.SetPassword(t.Context(), "ann", "pencil"), nil)
	anns := bobs(access.Allow, access.Read, access.Group("g"))
	anns.Principal = "User:ann"
	s.add(anns)
	ann, bob := s.loggedIn("ann"), s.bob()
	join := func(member string) *kmsg.JoinGroupRequest {
		return &kmsg.JoinGroupRequest{
			Version: 3, Group: "g", MemberID: member, SessionTimeoutMillis: 600_000, RebalanceTimeoutMillis: 600_000,
			ProtocolType: "test", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "p"}},
		}
	}

	first := ask[*kmsg.JoinGroupResponse](ann, join(""))
	bob.send(join(""))
	s.await("bob waits for ann", func() bool {
		return len(ask[*kmsg.DescribeGroupsResponse](ann, &kmsg.DescribeGroupsRequest{Groups: []string{"g"}}).Groups[0].Members) == 2
	})
	s.deny(access.Group("g"))
	expect(t, "ann", ask[*kmsg.JoinGroupResponse](ann, join(first.MemberID)).ErrorCode, 0)
	expect(t, "bob", bob.receive().(*kmsg.JoinGroupResponse).ErrorCode, kerr.GroupAuthorizationFailed.Code)
}

func TestProduceIsRefusedIfItsRightIsRevokedBeforeItIsAdmitted(t *testing.T) {
	s, meanwhile := newTrusting(t)
	c := s.bob()
	// The first Produce for a topic that is newer than its connection waits for the routing.
	s.topic = must(s.cfg.Topics.Create(t.Context(), topic.Spec{Name: "new", Partitions: 1}))
	meanwhile.set(func() { s.deny(access.Topic("new")) })
	expectRefused(t, produced(ask[kmsg.Response](c, s.produce(batchOf("a"))))[0], kerr.TopicAuthorizationFailed)
}

func TestTheWritePathIsToldOfARightThatEndedWhileItsBatchWasLate(t *testing.T) {
	t.Parallel()
	s := newSecured(t)
	s.log.pause()
	s.bob().send(s.produce(batchOf("a")))
	s.await("it is submitted", func() bool { return s.log.holding() == 1 })
	held := s.log.held[0]
	expect(t, "before the revocation", held.Revoked(&held.Batches[0]), false)
	s.deny(access.Topic("t"))
	s.await("the batch counts as revoked", func() bool { return held.Revoked(&held.Batches[0]) })
}
