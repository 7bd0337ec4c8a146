package kafka

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/route"
)

func metadataFor(version int16, names ...string) *kmsg.MetadataRequest {
	req := &kmsg.MetadataRequest{Version: version}
	for _, name := range names {
		req.Topics = append(req.Topics, kmsg.MetadataRequestTopic{Topic: &name})
	}
	return req
}

func TestEveryVersionOfMetadata(t *testing.T) {
	f := newFixture(t)
	wide := must(f.others.Create(t.Context(), topic.Spec{Name: "wide", Partitions: 500}))
	c := f.dial()
	for version := range f.apis[kmsg.Metadata].newest + 1 {
		expect(t, "all topics", len(ask[*kmsg.MetadataResponse](c, metadataFor(version)).Topics), 2)
		resp := ask[*kmsg.MetadataResponse](c, metadataFor(version, "wide", "missing", "wide", "bad name"))
		expect(t, "broker", resp.Brokers[0].NodeID, 7)
		expect(t, "topics", len(resp.Topics), 3)
		expect(t, "a missing topic", resp.Topics[1].ErrorCode, kerr.UnknownTopicOrPartition.Code)
		expect(t, "a bad name", resp.Topics[2].ErrorCode, kerr.InvalidTopicException.Code)
		last := resp.Topics[0].Partitions[499]
		expect(t, "the last partition", [5]int32{last.Partition, last.Leader, last.LeaderEpoch, last.Replicas[0], last.ISR[0]}, [5]int32{499, 7, -1, 7, 7})
	}
	byID := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{TopicID: wide.ID}, {TopicID: topic.ID{1}}}})
	expect(t, "a topic by its id", *byID.Topics[0].Topic, "wide")
	expect(t, "an unknown id", byID.Topics[1].ErrorCode, kerr.UnknownTopicID.Code)
}

func TestBrokerWithoutCatalogCallsNoTopicUnknown(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.catalog.CutOff(true)
	resp := ask[*kmsg.MetadataResponse](f.dial(), metadataFor(12, "t", "maybe"))
	expect(t, "the known topic's partitions", len(resp.Topics[0].Partitions), 4)
	expect(t, "the other's error", resp.Topics[1].ErrorCode, kerr.LeaderNotAvailable.Code)
}

// A client that knows one broker keeps asking that one where to go.
func TestBrokerThatStaysCutOffSendsClientsToOthers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	other := route.New(route.Config{Catalog: f.catalog, Cluster: f.member, Topics: f.others, Self: route.Broker{ID: 8, Host: "elsewhere", Zone: "b"}, Logger: f.cfg.Logger})
	var routers sync.WaitGroup
	t.Cleanup(routers.Wait)
	routers.Go(func() { other.Run(t.Context()) })
	routers.Go(func() { f.cfg.Router.(*route.Router).Run(t.Context()) })
	f.await("both are listed", func() bool { return len(f.cfg.Router.Current().Brokers) == 2 })
	client := f.dial()
	metadata := func() *kmsg.MetadataResponse { return ask[*kmsg.MetadataResponse](client, metadataFor(12, "t")) }

	f.catalog.CutOff(true)
	expect(t, "brokers after one failed read", len(metadata().Brokers), 2)
	f.await("it leaves itself out", func() bool { return len(metadata().Brokers) == 1 })
	expect(t, "the leader", metadata().Topics[0].Partitions[0].Leader, 8)
	f.catalog.CutOff(false)
	f.await("it is back", func() bool { return len(metadata().Brokers) == 2 })
}

func TestAutoCreationNeedsBothSidesToWantIt(t *testing.T) {
	for _, c := range []struct {
		partitions int32
		asks       bool
		want       int
	}{{0, true, 0}, {3, false, 0}, {3, true, 3}} {
		f := newFixture(t, func(cfg *Config) { cfg.AutoCreatePartitions = c.partitions })
		req := metadataFor(12, "new")
		req.AllowAutoTopicCreation = c.asks
		expect(t, "partitions", len(ask[*kmsg.MetadataResponse](f.dial(), req).Topics[0].Partitions), c.want)
	}
}

func TestNewerAPIVersionsIsToldWhatToUse(t *testing.T) {
	c := newFixture(t).dial()
	c.Write(framed(&kmsg.ApiVersionsRequest{Version: 99}, 0))
	c.asked = append(c.asked, &kmsg.ApiVersionsRequest{Version: 0})
	resp := c.receive().(*kmsg.ApiVersionsResponse)
	expect(t, "error", resp.ErrorCode, kerr.UnsupportedVersion.Code)
	expect(t, "requests listed", len(resp.ApiKeys), len(served()))
}

func expectError(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func (f *fixture) admin() *kadm.Client {
	admin := must(kadm.NewOptClient(kgo.SeedBrokers(f.addr)))
	f.Cleanup(admin.Close)
	return admin
}

func TestTopicsAreCreatedGrownAndDeleted(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	admin, c := f.admin(), f.dial()
	partitions := func() int { return len(ask[*kmsg.MetadataResponse](c, metadataFor(12, "u")).Topics[0].Partitions) }

	expectError(t, "validating", must(admin.ValidateCreateTopics(ctx, 2, 3, nil, "u")).Error(), nil)
	expect(t, "partitions after validating", partitions(), 0)
	expectError(t, "creating", must(admin.CreateTopics(ctx, 2, 3, nil, "u")).Error(), nil)
	expectError(t, "creating again", must(admin.CreateTopics(ctx, 2, 3, nil, "u")).Error(), kerr.TopicAlreadyExists)
	expectError(t, "no partitions", must(admin.CreateTopics(ctx, 0, 3, nil, "v")).Error(), kerr.InvalidPartitions)
	expectError(t, "no replicas", must(admin.CreateTopics(ctx, 1, 0, nil, "v")).Error(), kerr.InvalidReplicationFactor)
	shredded := must(admin.CreateTopics(ctx, 1, 1, map[string]*string{"cleanup.policy": new("shred")}, "v"))["v"]
	expectError(t, "an unknown policy", shredded.Err, kerr.InvalidConfig)
	expect(t, "it says why", strings.Contains(shredded.ErrMessage, "must be compact, delete, or both"), true)

	expectError(t, "validating growth", must(admin.ValidateUpdatePartitions(ctx, 9, "u")).Error(), nil)
	expectError(t, "growing", must(admin.UpdatePartitions(ctx, 5, "u")).Error(), nil)
	expectError(t, "shrinking", must(admin.UpdatePartitions(ctx, 4, "u")).Error(), kerr.InvalidPartitions)
	expect(t, "partitions after growing", partitions(), 5)

	expectError(t, "deleting", must(admin.DeleteTopics(ctx, "u")).Error(), nil)
	expectError(t, "deleting again", must(admin.DeleteTopics(ctx, "u")).Error(), kerr.UnknownTopicOrPartition)
	expect(t, "partitions after deleting", partitions(), 0)
}

func TestSettingsAreDescribedAndAltered(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	admin := f.admin()
	given := func() string {
		var all []string
		for _, c := range must(admin.DescribeTopicConfigs(ctx, "t"))[0].Configs {
			if c.Source == kmsg.ConfigSourceDynamicTopicConfig {
				all = append(all, c.Key+"="+*c.Value)
			}
		}
		return strings.Join(all, " ")
	}
	one := func(op kadm.IncrementalOp, name, value string) []kadm.AlterConfig {
		return []kadm.AlterConfig{{Op: op, Name: name, Value: &value}}
	}
	must(admin.AlterTopicConfigs(ctx, one(kadm.SetConfig, "retention.ms", "5"), "t"))
	must(admin.AlterTopicConfigs(ctx, one(kadm.SetConfig, "max.message.bytes", "100"), "t"))
	must(admin.ValidateAlterTopicConfigs(ctx, one(kadm.SetConfig, "retention.ms", "6"), "t"))
	expectError(t, "appending an unknown policy", must(admin.AlterTopicConfigs(ctx, one(kadm.AppendConfig, "cleanup.policy", "shred"), "t"))[0].Err, kerr.InvalidConfig)
	expect(t, "settings", given(), "max.message.bytes=100 retention.ms=5")
	expectRefused(t, produced(ask[*kmsg.ProduceResponse](f.dial(), f.produce(batchOf(strings.Repeat("x", 100)))))[0], kerr.MessageTooLarge)

	must(admin.AlterTopicConfigs(ctx, one(kadm.DeleteConfig, "retention.ms", ""), "t"))
	expect(t, "after deleting one", given(), "max.message.bytes=100")
	must(admin.AlterTopicConfigsState(ctx, one(kadm.SetConfig, "table.lag.ms", "60000"), "t"))
	expect(t, "after replacing all", given(), "table.lag.ms=60000")

	must(admin.AlterTopicConfigs(ctx, one(kadm.AppendConfig, "cleanup.policy", "compact"), "t"))
	expect(t, "after appending", given(), "cleanup.policy=delete,compact table.lag.ms=60000")
	expectRefused(t, produced(ask[*kmsg.ProduceResponse](f.dial(), f.produce(batchOf("no key"))))[0], kerr.InvalidRecord)
	must(admin.AlterTopicConfigs(ctx, one(kadm.DeleteConfig, "cleanup.policy", ""), "t"))

	expect(t, "a broker has settings", len(must(admin.DescribeBrokerConfigs(ctx, 7))[0].Configs) > 0, true)
	expectError(t, "altering a broker", must(admin.AlterBrokerConfigs(ctx, one(kadm.SetConfig, "num.partitions", "2"), 7))[0].Err, kerr.InvalidRequest)
	cluster := ask[*kmsg.DescribeClusterResponse](f.dial(), &kmsg.DescribeClusterRequest{})
	expect(t, "the cluster", cluster.ClusterID+"/"+*cluster.Brokers[0].Rack, "test/a")
}

// AlterConfigs replaces all settings, so its clients describe them, change one, and write all back.
func TestSettingsThatAreWrittenBackLeaveTheTableFollowingTheStream(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	admin := f.admin()
	describedWith := func(name, value string) map[string]*string {
		all := map[string]*string{}
		for _, c := range must(admin.DescribeTopicConfigs(ctx, "t"))[0].Configs {
			all[c.Key] = c.Value
		}
		all[name] = &value
		return all
	}
	stored := func(name string) topic.Config {
		if err := f.others.Sync(ctx); err != nil {
			t.Fatal(err)
		}
		return f.others.Current().ByName(name).Config
	}
	change := func(name, value string) topic.Config {
		var all []kadm.AlterConfig
		for name, value := range describedWith(name, value) {
			all = append(all, kadm.AlterConfig{Name: name, Value: value})
		}
		expectError(t, "setting "+name+" to "+value, must(admin.AlterTopicConfigsState(ctx, all, "t"))[0].Err, nil)
		return stored("t")
	}

	must(admin.CreateTopic(ctx, 1, 1, describedWith(topic.RetentionMs, "60000"), "copy"))
	expect(t, "a copy's table has its own retention", stored("copy").HasTableRetention(), false)
	for _, ms := range []string{"1209600000", "60000", "-1", "5000"} {
		expect(t, "the table has its own retention", change(topic.RetentionMs, ms).HasTableRetention(), false)
	}
	change(topic.TableRetentionMs, "-1")
	expect(t, "a retention that was chosen", change(topic.RetentionMs, "9000").TableRetention(), topic.Forever)
}

func TestALongerRetentionCannotTakeThePlaceOfTheTablesOwn(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	admin := f.admin()
	set := func(name, value string) kadm.AlterConfig { return kadm.AlterConfig{Name: name, Value: &value} }
	own := []kadm.AlterConfig{set(topic.RetentionMs, "1000"), set(topic.TableRetentionMs, "30000")}
	expectError(t, "setting both", must(admin.AlterTopicConfigs(ctx, own, "t"))[0].Err, nil)

	longer := set(topic.RetentionMs, "90000")
	removing := []kadm.AlterConfig{longer, {Op: kadm.DeleteConfig, Name: topic.TableRetentionMs}}
	expectError(t, "deleting it", must(admin.AlterTopicConfigs(ctx, removing, "t"))[0].Err, kerr.InvalidConfig)
	expectError(t, "validating that", must(admin.ValidateAlterTopicConfigs(ctx, removing, "t"))[0].Err, kerr.InvalidConfig)
	expectError(t, "leaving it out", must(admin.AlterTopicConfigsState(ctx, []kadm.AlterConfig{longer}, "t"))[0].Err, kerr.InvalidConfig)
	both := []kadm.AlterConfig{longer, set(topic.TableRetentionMs, "90000")}
	expectError(t, "raising both", must(admin.AlterTopicConfigs(ctx, both, "t"))[0].Err, nil)
}
