package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
)

func TestCreationGoesOnWhileEitherOfItsRightsLasts(t *testing.T) {
	for _, order := range [][2]access.Resource{{access.Cluster, access.Topic("new")}, {access.Topic("new"), access.Cluster}} {
		s := newSecured(t)
		s.add(bobs(access.Allow, access.Create, order[0]), bobs(access.Allow, access.Create, order[1]))
		revoke := func(on access.Resource) {
			must(s.users.DeleteACLs(t.Context(), access.Filter{Permission: access.Allow, Operation: access.Create, Kind: on.Kind, Pattern: access.AnyPattern}))
		}
		session := must(s.users.Login(t.Context(), "bob", "pencil", "127.0.0.1:1"))
		who := &caller{permissions: must(session.CheckedPermissions())}
		expect(t, "with both", who.toCreate("new"), nil)
		revoke(order[0])
		expect(t, "with one", who.permissions.Check(), nil)
		revoke(order[1])
		expect(t, "with neither", errorCode(who.permissions.Check()), kerr.TopicAuthorizationFailed.Code)
	}
}

func TestADenialStopsCreationOnFirstUse(t *testing.T) {
	s := newSecured(t, func(cfg *Config) { cfg.AutoCreatePartitions = 1 })
	s.add(bobs(access.Allow, access.Write, access.Topic("*")), bobs(access.Allow, access.Create, access.Cluster))
	s.add(bobs(access.Deny, access.Create, access.Topic("payments")))
	c := s.bob()
	use := func(name string) int16 {
		req := &kmsg.MetadataRequest{Version: 4, AllowAutoTopicCreation: true, Topics: []kmsg.MetadataRequestTopic{{Topic: &name}}}
		return ask[*kmsg.MetadataResponse](c, req).Topics[0].ErrorCode
	}
	expect(t, "the denied topic", use("payments"), kerr.TopicAuthorizationFailed.Code)
	expect(t, "another", use("refunds"), 0)

	// As in Kafka, a denial on the cluster takes away only the cluster's right.
	s.add(bobs(access.Deny, access.Create, access.Cluster), bobs(access.Allow, access.Create, access.Topic("own")))
	expect(t, "a topic with a grant of its own", use("own"), 0)
}

func TestADenialOnItsTopicEndsACreationThatIsUnderWay(t *testing.T) {
	for _, clusterFirst := range []bool{false, true} {
		s, _ := newTrusting(t)
		session := must(s.users.Login(t.Context(), "bob", "pencil", "127.0.0.1:1"))
		who := &caller{permissions: must(session.CheckedPermissions())}
		expect(t, "with no denial", who.toCreate("new"), nil)
		if clusterFirst {
			s.deny(access.Cluster)
			expect(t, "with one on the cluster", who.permissions.Check(), nil)
		}
		s.deny(access.Topic("new"))
		expect(t, "with one on the topic", errorCode(who.permissions.Check()), kerr.TopicAuthorizationFailed.Code)
	}
}
