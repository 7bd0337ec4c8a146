package kafka

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A secured is a fixture with TLS and a user, bob, who may read and write "t".
type secured struct {
	*fixture
	users *access.Registry
	roots *x509.CertPool
}

func bobs(permission access.Permission, op access.Operation, on access.Resource) access.ACL {
	return access.ACL{Principal: "User:bob", Host: "*", Permission: permission, Operation: op, Kind: on.Kind, Pattern: access.Literal, Name: on.Name}
}

func newSecured(t testing.TB, adjust ...func(*Config)) secured {
	ctx, cat, ca := t.Context(), catalog.NewMemory(), must(certs.NewAuthority())
	s := secured{roots: x509.NewCertPool(), users: must(access.Open(ctx, access.Config{
		Catalog: cat, Cluster: must(cluster.Join(ctx, cat, objstore.NewMemory())), Logger: slog.New(slog.DiscardHandler),
	}))}
	s.roots.AppendCertsFromPEM(ca.Cert)
	own := must(ca.Issue("broker", "127.0.0.1"))
	s.fixture = newFixture(t, append(adjust, func(cfg *Config) {
		cfg.Users, cfg.TLS = s.users, &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(own.Cert, own.Key))}}
	})...)
	ended := make(chan struct{})
	go func() { s.users.Run(ctx); close(ended) }()
	t.Cleanup(func() { <-ended })
	expect(t, "adding bob", s.users.SetPassword(ctx, "bob", "pencil"), nil)
	s.add(bobs(access.Allow, access.Read, access.Topic("t")), bobs(access.Allow, access.Write, access.Topic("t")))
	return s
}

func (s secured) add(acls ...access.ACL) {
	expect(s.TB, "adding ACLs", s.users.AddACLs(s.Context(), acls...), nil)
}

func (s secured) unauthenticated() *client {
	c := s.dial()
	c.Conn = tls.Client(c.Conn, &tls.Config{RootCAs: s.roots, ServerName: "127.0.0.1"})
	return c
}

func (s secured) bob() *client { return s.loggedIn("bob") }

func (s secured) loggedIn(user string) *client {
	c := s.unauthenticated()
	ask[kmsg.Response](c, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"})
	expect(s.TB, "logging in", ask[*kmsg.SASLAuthenticateResponse](c, &kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: []byte("\x00" + user + "\x00pencil")}).ErrorCode, 0)
	return c
}

func TestOldClientsLogInWithBareTokens(t *testing.T) {
	s := newSecured(t)
	for token, admitted := range map[string]bool{"\x00bob\x00pencil": true, "bob\x00bob\x00pencil": true, "admin\x00bob\x00pencil": false, "\x00bob\x00pen": false} {
		c := s.unauthenticated()
		ask[kmsg.Response](c, &kmsg.SASLHandshakeRequest{Mechanism: "PLAIN"})
		c.Write(append(be.AppendUint32(nil, uint32(len(token))), token...))
		if _, err := c.frame(); (err == nil) != admitted {
			t.Errorf("%q: %v", token, err)
		} else if admitted {
			expect(t, "producing", produced(ask[kmsg.Response](c, s.produce(batchOf("a"))))[0].ErrorCode, 0)
		}
	}
}

func TestUnauthenticatedClientsGetFewBytesRequestsSecondsAndConnections(t *testing.T) {
	t.Parallel()
	s := newSecured(t, func(cfg *Config) { cfg.Limits.Connections = 2 * admission.UnauthenticatedShare })
	alone := func() {
		s.await("the unauthenticated clients are gone", func() bool { return s.admission.Connections() == 1 })
	}
	bob, large := s.bob(), s.unauthenticated()
	large.send(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: string(make([]byte, maxLoginBytes))})
	large.expectClosed()
	alone()

	chatty := s.unauthenticated()
	for range maxLoginRequests {
		ask[kmsg.Response](chatty, &kmsg.ApiVersionsRequest{})
	}
	chatty.expectClosed()
	alone()

	idle := []*client{s.unauthenticated(), s.unauthenticated()}
	for _, c := range idle {
		ask[kmsg.Response](c, &kmsg.ApiVersionsRequest{})
	}
	third := s.unauthenticated()
	third.send(&kmsg.ApiVersionsRequest{})
	third.expectClosed()
	for _, c := range idle {
		c.expectClosed()
	}
	ask[kmsg.Response](bob, s.fetch(0))
}

// A write that times out ruins a TLS connection, and the server's time out twice a second.
func TestReplyOverTLSSurvivesAClientThatPauses(t *testing.T) {
	t.Parallel()
	s := newSecured(t)
	c, value := s.bob(), string(bytes.Repeat([]byte("v"), 500<<10))
	c.Conn.(*tls.Conn).NetConn().(*net.TCPConn).SetReadBuffer(256 << 10)
	for range 40 {
		ask[kmsg.Response](c, s.produce(batchOf(value)))
	}
	c.send(s.fetch(0))
	time.Sleep(3 * stallCheck)
	if got := len(c.receive().(*kmsg.FetchResponse).Topics[0].Partitions[0].RecordBatches); got < 40*len(value) {
		t.Errorf("got %d bytes", got)
	}
}

func TestWithdrawnRightReachesRequestsThatAreAlreadyWaiting(t *testing.T) {
	s := newSecured(t)
	c := s.bob()
	ask[kmsg.Response](c, s.produce(batchOf("secret")))
	poll := s.fetch(1)
	poll.MaxWaitMillis = 2000
	c.send(poll)
	c.send(s.fetch(0))
	s.await("the first fetch waits", func() bool { return s.log.polls() == 1 })
	s.add(bobs(access.Deny, access.Read, access.Topic("t")))
	for _, which := range []string{"the long poll", "the fetch behind it"} {
		p := c.receive().(*kmsg.FetchResponse).Topics[0].Partitions[0]
		expect(t, which, fmt.Sprint(p.ErrorCode, len(p.RecordBatches), p.HighWatermark), fmt.Sprint(kerr.TopicAuthorizationFailed.Code, 0, -1))
	}
}

func TestForbiddenTopicLooksTheSameWhetherOrNotItExists(t *testing.T) {
	s := newSecured(t, func(cfg *Config) { cfg.AutoCreatePartitions = 1 })
	must(s.cfg.Topics.Create(t.Context(), topic.Spec{Name: "hidden", Partitions: 1}))
	s.add(bobs(access.Allow, access.Write, access.Topic("writable")))
	req := &kmsg.MetadataRequest{Version: 12, AllowAutoTopicCreation: true}
	for _, name := range []string{"hidden", "absent", "writable"} {
		req.Topics = append(req.Topics, kmsg.MetadataRequestTopic{Topic: &name})
	}
	c := s.bob()
	for _, got := range ask[*kmsg.MetadataResponse](c, req).Topics {
		expect(t, *got.Topic, fmt.Sprint(got.ErrorCode, got.TopicID), fmt.Sprint(kerr.TopicAuthorizationFailed.Code, [16]byte{}))
	}
	expect(t, "topics", len(s.cfg.Topics.Current().All()), 2)

	both := s.produce(batchOf("a"))
	both.Topics = append(both.Topics, kmsg.ProduceRequestTopic{Topic: "hidden", Partitions: both.Topics[0].Partitions})
	got := ask[*kmsg.ProduceResponse](c, both).Topics
	expect(t, "one request for both", fmt.Sprint(got[0].Partitions[0].ErrorCode, got[1].Partitions[0].ErrorCode), fmt.Sprint(0, kerr.TopicAuthorizationFailed.Code))
}

func TestPatternSubscriberIsToldOnlyOfTopicsThatItMayDescribe(t *testing.T) {
	s := newSecured(t)
	must(s.cfg.Topics.Create(t.Context(), topic.Spec{Name: "hidden", Partitions: 1}))
	s.add(bobs(access.Allow, access.Read, access.Group("g")))
	c := s.bob()
	beat := &kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: "g", MemberID: "m", RebalanceTimeoutMillis: 1000, SubscribedTopicRegex: new(".*")}
	told := func() (topics int) {
		s.await("the member has partitions", func() bool {
			resp := ask[*kmsg.ConsumerGroupHeartbeatResponse](c, beat)
			beat.MemberEpoch, beat.RebalanceTimeoutMillis, beat.SubscribedTopicRegex = resp.MemberEpoch, -1, nil
			if resp.Assignment != nil {
				topics = len(resp.Assignment.Topics)
			}
			return topics > 0
		})
		return topics
	}
	expect(t, "topics", told(), 1)
	s.add(bobs(access.Allow, access.Read, access.Topic("hidden")))
	expect(t, "topics after a grant", told(), 2)
}

func TestHotPathChecksRightsWithoutAllocating(t *testing.T) {
	s := newSecured(t)
	c := &conn{login: must(s.users.Login(t.Context(), "bob", "pencil", "127.0.0.1:1")), who: new(caller)}
	expect(t, "allocations", testing.AllocsPerRun(100, func() {
		c.who, _ = c.authorised(c.who)
		finder := s.topicFinder(t.Context(), c.writable.renew(c.who, access.Write))
		must(finder.find(topicRef{name: "t"}, 0))
	}), 0)
}

func BenchmarkPermit(b *testing.B) {
	s := newSecured(b)
	for i := range 900 {
		s.add(bobs(access.Allow, access.Write, access.Topic(fmt.Sprint("topic-", i))))
	}
	c := &conn{login: must(s.users.Login(b.Context(), "bob", "pencil", "127.0.0.1:1")), who: new(caller)}
	c.who = must(c.authorised(c.who))
	b.Run("each request", func(b *testing.B) {
		for b.Loop() {
			must(c.authorised(c.who))
		}
	})
	for name, p := range map[string]permit{"each topic": c.writable.renew(c.who, access.Write), "each topic, unremembered": c.who.to(access.Write)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				p.check("topic-450")
			}
		})
	}
}

func TestPatternsPartitionsGoOnlyToMembersThatMayDescribeThem(t *testing.T) {
	s := newSecured(t)
	hidden := must(s.cfg.Topics.Create(t.Context(), topic.Spec{Name: "hidden", Partitions: 8}))
	expect(t, "adding ann", s.users.SetPassword(t.Context(), "ann", "pencil"), nil)
	for _, on := range []access.Resource{access.Group("g"), access.Topic("hidden")} {
		acl := bobs(access.Allow, access.Read, on)
		acl.Principal = access.Everyone
		s.add(acl)
	}
	members := map[string]*client{"ann": s.loggedIn("ann"), "bob": s.bob()}
	beats, held := map[string]*kmsg.ConsumerGroupHeartbeatRequest{}, map[string]int{}
	for name := range members {
		beats[name] = &kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: "g", MemberID: name, RebalanceTimeoutMillis: 60_000, SubscribedTopicRegex: new("h.*")}
	}
	share := func(ann, bob int) {
		s.await(fmt.Sprint("ann has ", ann, " partitions and bob ", bob), func() bool {
			for name, beat := range beats {
				resp := ask[*kmsg.ConsumerGroupHeartbeatResponse](members[name], beat)
				beat.MemberEpoch, beat.RebalanceTimeoutMillis, beat.SubscribedTopicRegex = resp.MemberEpoch, -1, nil
				if resp.Assignment != nil {
					beat.Topics, held[name] = []kmsg.ConsumerGroupHeartbeatRequestTopic{}, 0
					for _, got := range resp.Assignment.Topics {
						beat.Topics = append(beat.Topics, kmsg.ConsumerGroupHeartbeatRequestTopic{TopicID: hidden.ID, Partitions: got.Partitions})
						held[name] += len(got.Partitions)
					}
				}
			}
			return held["ann"] == ann && held["bob"] == bob
		})
	}
	share(4, 4)
	s.add(bobs(access.Deny, access.All, access.Topic("hidden")))
	share(8, 0)
	must(s.users.DeleteACLs(t.Context(), access.Filter{Permission: access.Deny, Operation: access.AnyOperation, Kind: access.AnyKind, Pattern: access.AnyPattern}))
	share(4, 4)
}

// Each reply repeats every name that its session cannot read.
func TestSessionCannotHoardPartitionsThatItCannotRead(t *testing.T) {
	c := newSecured(t).bob()
	req := &kmsg.FetchRequest{Version: 12}
	for round := range 10 {
		name := strings.Repeat(fmt.Sprint(round), 30_000)
		req.Topics = []kmsg.FetchRequestTopic{{Topic: name, Partitions: []kmsg.FetchRequestTopicPartition{kmsg.NewFetchRequestTopicPartition()}}}
		resp := ask[*kmsg.FetchResponse](c, req)
		if resp.ErrorCode == kerr.FetchSessionIDNotFound.Code && round > 0 {
			req.SessionID, req.SessionEpoch = 0, newSession
			req.Topics[0].Partitions = make([]kmsg.FetchRequestTopicPartition, 3)
			for i := range req.Topics[0].Partitions {
				req.Topics[0].Partitions[i].Partition = int32(i)
			}
			resp = ask[*kmsg.FetchResponse](c, req)
			expect(t, "a full request is answered without a session", fmt.Sprint(resp.ErrorCode, resp.SessionID, len(resp.Topics[0].Partitions)), "0 0 3")
			return
		}
		req.SessionID, req.SessionEpoch = resp.SessionID, req.SessionEpoch+1
	}
	t.Error("the session kept 300 kB of names")
}

func TestRepliesSayWhatTheCallerMayDo(t *testing.T) {
	s := newSecured(t)
	s.add(bobs(access.Allow, access.Read, access.Group("g")), bobs(access.Allow, access.Create, access.Cluster))
	const read, write, create, describe = 1 << access.Read, 1 << access.Write, 1 << access.Create, 1 << access.Describe
	c, metadata := s.bob(), &kmsg.MetadataRequest{Version: 10}
	expect(t, "unasked", ask[*kmsg.MetadataResponse](c, metadata).Topics[0].AuthorizedOperations, operationsNotGiven)
	metadata.IncludeTopicAuthorizedOperations, metadata.IncludeClusterAuthorizedOperations = true, true
	got := ask[*kmsg.MetadataResponse](c, metadata)
	expect(t, "the topic", got.Topics[0].AuthorizedOperations, read|write|describe)
	expect(t, "a cluster that bob may not describe", got.AuthorizedOperations, 0)
	groups := ask[*kmsg.DescribeGroupsResponse](c, &kmsg.DescribeGroupsRequest{Version: 5, Groups: []string{"g"}, IncludeAuthorizedOperations: true})
	expect(t, "the group", groups.Groups[0].AuthorizedOperations, read|describe)
	s.add(bobs(access.Allow, access.Describe, access.Cluster))
	cluster := ask[*kmsg.DescribeClusterResponse](c, &kmsg.DescribeClusterRequest{Version: 1, EndpointType: brokerEndpoints, IncludeClusterAuthorizedOperations: true})
	expect(t, "the cluster", cluster.ClusterAuthorizedOperations, create|describe)
}

func TestAnUnauthenticatedClientsHandshakeIsSmall(t *testing.T) {
	s := newSecured(t)
	c := s.dial()
	c.Conn = tls.Client(c.Conn, &tls.Config{RootCAs: s.roots, ServerName: "127.0.0.1", NextProtos: slices.Repeat([]string{strings.Repeat("p", 250)}, 240)})
	if c.Conn.(*tls.Conn).Handshake() == nil {
		t.Error("a greeting of 60 kB was taken")
	}
}

func TestForbiddenGroupsAndTopicsCostTheCatalogNothing(t *testing.T) {
	s := newSecured(t)
	s.add(bobs(access.Allow, access.Read, access.Group("g")))
	c, denied := s.bob(), kerr.GroupAuthorizationFailed.Code
	find := func(keys ...string) (found string) {
		for _, got := range ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 4, CoordinatorKeys: keys}).Coordinators {
			found += fmt.Sprintln(got.Key, got.ErrorCode, got.NodeID)
		}
		return found
	}
	expect(t, "both kinds", find("x", "g"), fmt.Sprintf("x %d -1\ng 0 7\n", denied))
	s.catalog.SetFaults(catalog.Faults{FailBefore: 1})
	expect(t, "without a catalog", find("x"), fmt.Sprintf("x %d -1\n", denied))
	deleted := ask[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{Version: 4, TopicNames: []string{"x"}})
	expect(t, "deleting a topic", deleted.Topics[0].ErrorCode, kerr.TopicAuthorizationFailed.Code)
}

func TestRequestCannotListMillionsOfEmptyNames(t *testing.T) {
	c := newSecured(t).bob()
	c.send(&kmsg.DeleteGroupsRequest{Version: 2, Groups: make([]string, 1<<20)})
	c.expectClosed()
}

func TestAUserStartsOnlySoManyProducers(t *testing.T) {
	const most = 3
	s := newSecured(t, func(cfg *Config) {
		cfg.Guard = limit.New(limit.Config{NewProducers: most, Logger: slog.New(slog.DiscardHandler)})
	})
	c, accepted := s.bob(), 0
	for id := range int64(10 * most) {
		first := edited(batchOf("x"), func(b *kmsg.RecordBatch) { b.ProducerID, b.ProducerEpoch, b.FirstSequence = id+1, 0, 0 })
		if produced(ask[kmsg.Response](c, s.produce(first)))[0].ErrorCode == 0 {
			accepted++
		}
	}
	expect(t, "new producers", accepted, most)
}
