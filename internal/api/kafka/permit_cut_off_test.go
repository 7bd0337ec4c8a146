package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// newUnaware returns a broker that has not heard that bob may do everything, its link to the catalog, and bob's connection.
func newUnaware(t *testing.T) (secured, *catalog.Faulty, *client) {
	ctx, cat := t.Context(), catalog.NewMemory()
	link, member := catalog.NewFaulty(cat, 1, catalog.Faults{}), must(cluster.Join(ctx, cat, objstore.NewMemory()))
	t.Cleanup(link.Close)
	healthy := must(access.Open(ctx, access.Config{Catalog: cat, Cluster: member}))
	expect(t, "adding bob", healthy.SetPassword(ctx, "bob", "pencil"), nil)
	s := newSecured(t)
	s.fixture = newFixture(t, func(cfg *Config) {
		cfg.Users = must(access.Open(ctx, access.Config{Catalog: link, Cluster: member}))
		cfg.TLS = s.cfg.TLS
	})
	c := s.bob()
	for _, on := range []access.Resource{access.Topic(access.Wildcard), access.Group(access.Wildcard)} {
		expect(t, "granting", healthy.AddACLs(ctx, bobs(access.Allow, access.All, on)), nil)
	}
	return s, link, c
}

func TestBrokerThatIsCutOffDeniesNoRightThatWasGranted(t *testing.T) {
	t.Parallel()
	s, link, c := newUnaware(t)
	link.CutOff(true)
	expect(t, "Produce", produced(ask[kmsg.Response](c, s.produce(batchOf("a"))))[0].ErrorCode, kerr.LeaderNotAvailable.Code)
	expect(t, "Fetch", ask[*kmsg.FetchResponse](c, s.fetch(0)).Topics[0].Partitions[0].ErrorCode, kerr.NotLeaderForPartition.Code)
	expect(t, "Metadata", ask[*kmsg.MetadataResponse](c, metadataFor(9, "t")).Topics[0].ErrorCode, kerr.LeaderNotAvailable.Code)
	c.send(commitOf("g", 9, -1, "", 0))
	c.expectClosed()
}

func TestANewRightWorksAtOnceOnABrokerThatHasNotHeardOfIt(t *testing.T) {
	s, _, c := newUnaware(t)
	expect(t, "Produce", produced(ask[kmsg.Response](c, s.produce(batchOf("a"))))[0].ErrorCode, 0)
	s, _, c = newUnaware(t)
	expect(t, "Fetch", ask[*kmsg.FetchResponse](c, s.fetch(0)).Topics[0].Partitions[0].ErrorCode, 0)
	_, _, c = newUnaware(t)
	expect(t, "Metadata", ask[*kmsg.MetadataResponse](c, metadataFor(9, "t")).Topics[0].ErrorCode, 0)
	_, _, c = newUnaware(t)
	expect(t, "InitProducerID", ask[*kmsg.InitProducerIDResponse](c, &kmsg.InitProducerIDRequest{}).ErrorCode, 0)
	_, _, c = newUnaware(t)
	expect(t, "OffsetCommit", ask[*kmsg.OffsetCommitResponse](c, commitOf("g", 9, -1, "", 0)).Topics[0].Partitions[0].ErrorCode, 0)
	_, _, c = newUnaware(t)
	create := &kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "new", NumPartitions: 1, ReplicationFactor: 1}}}
	expect(t, "CreateTopics", ask[*kmsg.CreateTopicsResponse](c, create).Topics[0].ErrorCode, 0)
}
