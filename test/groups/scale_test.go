package groups

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
)

const (
	bigTopic      = "big"
	bigPartitions = 20_000
	bigMembers    = 500
)

// A committer is a member that does all but fetch.
type committer struct {
	*kgo.Client
	group, id  string
	generation int32
	partitions []int32
}

// BenchmarkCommits forms a classic and an incremental group of 500 members each
// over 20,000 partitions. Then every member commits all its partitions once a
// second, b.N times: run it with -benchtime 20x.
func BenchmarkCommits(b *testing.B) {
	c := harness.Start(b, harness.Options{Brokers: 3, Catalogs: 3})
	c.CreateTopic(bigTopic, bigPartitions)
	cost := func() (sums [3]float64) {
		for i, what := range []string{"txns", "keys", "bytes"} {
			sums[i] = c.Sum(up.Broker, "tarn_group_catalog_"+what+"_total")
		}
		return sums
	}
	each := func(members []*committer, do func(*committer) error) {
		var all errgroup.Group
		for _, m := range members {
			all.Go(func() error { return do(m) })
		}
		if err := all.Wait(); err != nil {
			b.Fatal(err)
		}
	}

	var members []*committer
	var settled atomic.Int32
	for _, group := range []string{"classic", "incremental"} {
		for range bigMembers {
			members = append(members, &committer{Client: c.Client(), group: group})
		}
		began, before := time.Now(), cost()
		each(members[len(members)-bigMembers:], func(m *committer) error {
			if group == "classic" {
				return m.join(b.Context())
			}
			return m.beat(b.Context(), &settled)
		})
		after := cost()
		b.Logf("%s formed in %.1f s, with %.0f transactions and %.0f KB", group, time.Since(began).Seconds(), after[0]-before[0], (after[2]-before[2])/1e3)
	}

	var mu sync.Mutex
	var latencies []time.Duration
	before := cost()
	for b.Loop() {
		second := time.After(time.Second)
		each(members, func(m *committer) error {
			time.Sleep(rand.N(900 * time.Millisecond))
			began := time.Now()
			err := m.commit(b.Context())
			mu.Lock()
			defer mu.Unlock()
			latencies = append(latencies, time.Since(began))
			return err
		})
		<-second
	}
	after := cost()
	for i, unit := range []string{"txns/s", "keys/s", "bytes/s"} {
		b.ReportMetric((after[i]-before[i])/b.Elapsed().Seconds(), unit)
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "p99-ms")
}

// join takes part in rebalances until one includes everybody.
func (m *committer) join(ctx context.Context) error {
	for {
		joined, err := (&kmsg.JoinGroupRequest{
			Group: m.group, MemberID: m.id, SessionTimeoutMillis: 600_000, RebalanceTimeoutMillis: 60_000, ProtocolType: "consumer",
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "roundrobin", Metadata: (&kmsg.ConsumerMemberMetadata{Topics: []string{bigTopic}}).AppendTo(nil)}},
		}).RequestWith(ctx, m)
		if err != nil {
			return err
		}
		m.id, m.generation = joined.MemberID, joined.Generation
		if joined.ErrorCode != 0 || joined.LeaderID == m.id && len(joined.Members) < bigMembers {
			continue
		}
		req := &kmsg.SyncGroupRequest{Group: m.group, MemberID: m.id, Generation: m.generation}
		for i, other := range joined.Members {
			share := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: bigTopic}}}
			for p := int32(i); p < bigPartitions; p += bigMembers {
				share.Topics[0].Partitions = append(share.Topics[0].Partitions, p)
			}
			req.GroupAssignment = append(req.GroupAssignment, kmsg.SyncGroupRequestGroupAssignment{MemberID: other.MemberID, MemberAssignment: share.AppendTo(nil)})
		}
		synced, err := req.RequestWith(ctx, m)
		if err != nil {
			return err
		}
		var share kmsg.ConsumerMemberAssignment
		if synced.ErrorCode == 0 && share.ReadFrom(synced.MemberAssignment) == nil {
			m.partitions = share.Topics[0].Partitions
			return nil
		}
	}
}

// beat follows the coordinator until every member has its share, and a little
// longer, so that it has the last epoch.
func (m *committer) beat(ctx context.Context, settled *atomic.Int32) error {
	m.id = fmt.Sprintf("%016x", rand.Uint64())
	owned, counted := []kmsg.ConsumerGroupHeartbeatRequestTopic{}, false
	for last := false; !last; time.Sleep(500 * time.Millisecond) {
		last = settled.Load() == bigMembers
		req := &kmsg.ConsumerGroupHeartbeatRequest{Group: m.group, MemberID: m.id, MemberEpoch: m.generation, RebalanceTimeoutMillis: 60_000, Topics: owned}
		if m.generation == 0 {
			req.SubscribedTopicNames = []string{bigTopic}
		}
		resp, err := req.RequestWith(ctx, m)
		if err != nil {
			return err
		}
		if err := kerr.ErrorForCode(resp.ErrorCode); err != nil {
			return err
		}
		if m.generation = resp.MemberEpoch; resp.Assignment != nil && len(resp.Assignment.Topics) > 0 {
			m.partitions = resp.Assignment.Topics[0].Partitions
			owned = []kmsg.ConsumerGroupHeartbeatRequestTopic{kmsg.ConsumerGroupHeartbeatRequestTopic(resp.Assignment.Topics[0])}
		}
		if !counted && len(m.partitions) == bigPartitions/bigMembers {
			settled.Add(1)
			counted = true
		}
	}
	return nil
}

func (m *committer) commit(ctx context.Context) error {
	to := kmsg.OffsetCommitRequestTopic{Topic: bigTopic}
	for _, p := range m.partitions {
		to.Partitions = append(to.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: p, Offset: rand.Int64N(1e8), Metadata: &m.id})
	}
	req := &kmsg.OffsetCommitRequest{Group: m.group, MemberID: m.id, Generation: m.generation, Topics: []kmsg.OffsetCommitRequestTopic{to}}
	resp, err := req.RequestWith(ctx, m)
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(resp.Topics[0].Partitions[0].ErrorCode)
}
