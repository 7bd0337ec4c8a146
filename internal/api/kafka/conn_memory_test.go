package kafka

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// exhaust takes all of a budget, as other tenants would, and returns what gives it back.
func (f *fixture) exhaust(p admission.Purpose) (release func()) {
	other := f.admission.Open("elsewhere", func() {})
	other.Join(f.Context(), admission.Name{User: "other"})
	all := must(other.Reserve(f.Context(), p, 1))
	other.Close() // only its reservation stays
	all.Resize(f.budget(p).Limit())
	return all.Release
}

func (f *fixture) budget(p admission.Purpose) *admission.Budget { return f.admission.Budgets()[p] }

func TestALongAdminRequestShutsOutNobody(t *testing.T) {
	var alter kmsg.IncrementalAlterConfigsRequest
	var create kmsg.CreateTopicsRequest
	var remove kmsg.DeleteTopicsRequest
	for i := range 10_000 { // each is refused, to keep the test short
		alter.Resources = append(alter.Resources, kmsg.IncrementalAlterConfigsRequestResource{ResourceName: "t"})
		create.Topics = append(create.Topics, kmsg.CreateTopicsRequestTopic{Topic: fmt.Sprint("t", i)})
		remove.TopicNames = append(remove.TopicNames, "repeated")
	}
	for _, req := range []kmsg.Request{&alter, &create, &remove} {
		meanwhile, begun, proceed := new(interlude), make(chan struct{}), make(chan struct{})
		f := newFixture(t, func(cfg *Config) { cfg.Router = routerWithInterlude{cfg.Router, meanwhile} })
		meanwhile.set(func() {
			close(begun)
			<-proceed
		})
		long := f.dial()
		long.send(req)
		<-begun
		for _, b := range f.admission.Budgets() {
			expect(t, fmt.Sprintf("what a %T keeps of %s", req, b.Name()), b.Used(), 0)
		}
		expect(t, "its connection is charged", f.admission.Held() > 10_000*thingCost, true)
		ask[kmsg.Response](f.dialAs("other"), &kmsg.ListGroupsRequest{})
		close(proceed)
		long.receive()
	}
}

func TestARevocationGetsThroughWhateverOthersHold(t *testing.T) {
	const anything = 1
	s, _ := newTrusting(t)
	defer s.exhaust(admission.Working)()
	c := s.bob()
	ask[kmsg.Response](c, &kmsg.DescribeUserSCRAMCredentialsRequest{})
	deleted := ask[*kmsg.DeleteACLsResponse](c, &kmsg.DeleteACLsRequest{Version: 1, Filters: []kmsg.DeleteACLsRequestFilter{
		{ResourceType: anything, ResourcePatternType: anything, Operation: anything, PermissionType: anything},
	}})
	expect(t, "ACLs deleted", len(deleted.Results[0].MatchingACLs), 5)
}

func TestACrowdThatAsksForAllTopicsKeepsABrokerWithinItsMemory(t *testing.T) {
	const topics, clients = 1000, 100
	s, _ := newTrusting(t)
	for i := range topics {
		must(s.cfg.Topics.Create(t.Context(), topic.Spec{Name: fmt.Sprint("topic-", i), Partitions: 1}))
	}
	s.deny(access.Topic("t"))
	var crowd []*client
	for range clients {
		c := s.bob()
		ask[kmsg.Response](c, metadataFor(9, "topic-0"))
		crowd = append(crowd, c)
	}

	release := s.exhaust(admission.Replies)
	before := liveBytes()
	for _, c := range crowd {
		c.send(&kmsg.MetadataRequest{Version: 9})
	}
	s.await("all wait for memory", func() bool { return s.budget(admission.Replies).Waiting() == clients })
	if each := (liveBytes() - before) / clients; each > smallWorkBytes {
		t.Errorf("a request that waits keeps %d bytes that nothing counts", each)
	}
	release()
	for _, c := range crowd {
		expect(t, "topics", len(c.receive().(*kmsg.MetadataResponse).Topics), topics)
	}
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestASmallBrokerTakesNoRequestThatItCannotHold(t *testing.T) {
	f := newFixture(t, func(cfg *Config) { cfg.Limits.ProduceBytes = 1000 })
	c := f.dial()
	expect(t, "one that fits", produced(ask[kmsg.Response](c, f.produce(batchOf(string(make([]byte, 800))))))[0].ErrorCode, 0)
	c.send(f.produce(batchOf(string(make([]byte, 1000)))))
	c.expectClosed()
}

type routerThatHoldsChanges struct {
	Router
	proceed chan struct{}
}

func (r routerThatHoldsChanges) Sync(ctx context.Context) error {
	select {
	case <-r.proceed:
	case <-ctx.Done():
	}
	return r.Router.Sync(ctx)
}

func TestACrowdOfLargeAdminRequestsWaitsAndKeepsItsConnections(t *testing.T) {
	req := deleteRecordsOf("missing", 0)
	req.Topics[0].Partitions = make([]kmsg.DeleteRecordsRequestTopicPartition, 1000)
	proceed := make(chan struct{})
	f := newFixture(t, func(cfg *Config) {
		cfg.Limits.ConnectionBytes, cfg.Router = 8<<20, routerThatHoldsChanges{cfg.Router, proceed}
	})
	crowd := make([]*client, 40)
	for i := range crowd {
		crowd[i] = f.dial()
		ask[kmsg.Response](crowd[i], &kmsg.ApiVersionsRequest{})
	}
	theirs := func() admission.TenantState {
		return f.admission.Inspect(admission.Name{User: access.Anonymous, ClientID: "test", Host: "127.0.0.1"})
	}

	for _, c := range crowd {
		c.send(req)
	}
	f.await("one waits or is shed", func() bool { return theirs().ChangeWaits || !theirs().LastShed.IsZero() })
	close(proceed)
	for _, c := range crowd {
		c.receive()
	}
	expect(t, "when a connection was shed", theirs().LastShed, time.Time{})
	f.await("all turns are given back", func() bool { return theirs().Connections > 0 && !theirs().ChangesUnderWay })
}
