// Package groups tests consumer groups on real processes.
package groups

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const partitions = 12

func withTimeout(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// A crew is a topic, and a group of the same name whose franz-go members read it.
type crew struct {
	t        *testing.T
	cluster  *harness.Cluster
	name     string
	options  []kgo.Opt
	admin    *kadm.Client
	producer *kgo.Client
	sent     int64 // to each partition

	mu      sync.Mutex
	read    map[string]int // how often, by value
	owners  map[int32]*member
	revoked int // partitions taken from members
}

type member struct {
	*kgo.Client
	stop func()
}

func newCrew(t *testing.T, c *harness.Cluster, name string, options ...kgo.Opt) *crew {
	c.CreateTopic(name, partitions)
	return &crew{
		t: t, cluster: c, name: name, options: options, read: map[string]int{}, owners: map[int32]*member{},
		admin: kadm.NewClient(c.Client()), producer: c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner())),
	}
}

// hire starts a member. It commits what it has read before it lets go of a
// partition, so unless a broker fails no event is read twice.
func (w *crew) hire(options ...kgo.Opt) *member {
	m := new(member)
	take := func(_ context.Context, _ *kgo.Client, given map[string][]int32) {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, p := range given[w.name] {
			if w.owners[p] != nil {
				w.t.Errorf("partition %d has two owners", p)
			}
			w.owners[p] = m
		}
	}
	lose := func(_ context.Context, _ *kgo.Client, taken map[string][]int32) {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, p := range taken[w.name] {
			delete(w.owners, p)
			w.revoked++
		}
	}
	m.Client = w.cluster.Client(append(append([]kgo.Opt{
		kgo.ConsumerGroup(w.name), kgo.ConsumeTopics(w.name), kgo.HeartbeatInterval(300 * time.Millisecond),
		kgo.FetchMaxWait(500 * time.Millisecond), kgo.MetadataMinAge(200 * time.Millisecond),
		kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(),
		kgo.OnPartitionsAssigned(take), kgo.OnPartitionsRevoked(lose), kgo.OnPartitionsLost(lose),
	}, w.options...), options...)...)

	ctx, cancel := context.WithCancel(w.t.Context())
	var polling sync.WaitGroup
	polling.Go(func() {
		for ctx.Err() == nil {
			records := m.PollFetches(ctx).Records()
			for len(records) > 0 && m.CommitRecords(ctx, records...) != nil && ctx.Err() == nil {
				time.Sleep(100 * time.Millisecond)
			}
			w.mu.Lock()
			for _, r := range records {
				w.read[string(r.Value)]++
			}
			w.mu.Unlock()
			m.AllowRebalance()
		}
	})
	m.stop = func() { cancel(); polling.Wait(); m.Close() }
	w.t.Cleanup(m.stop)
	return m
}

// send adds ten events to each partition.
func (w *crew) send() {
	w.t.Helper()
	var records []*kgo.Record
	for range 10 {
		for p := range int32(partitions) {
			records = append(records, &kgo.Record{Topic: w.name, Partition: p, Value: fmt.Appendf(nil, "%d/%d", p, w.sent)})
		}
		w.sent++
	}
	harness.Must(w.t, w.producer.ProduceSync(withTimeout(w.t), records...).FirstErr())
}

// awaitShares waits until n members have equal shares of the partitions.
func (w *crew) awaitShares(n int) {
	w.t.Helper()
	harness.Eventually(w.t, func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		shares := map[*member]int{}
		for _, m := range w.owners {
			shares[m]++
		}
		for _, share := range shares {
			if share != partitions/n {
				return fmt.Errorf("a member has %d partitions", share)
			}
		}
		if len(shares) != n {
			return fmt.Errorf("%d members have partitions", len(shares))
		}
		return nil
	})
}

// awaitCommitted waits until the group has committed all that was sent.
func (w *crew) awaitCommitted() {
	w.t.Helper()
	harness.Eventually(w.t, func() error {
		offsets, err := w.admin.FetchOffsets(withTimeout(w.t), w.name)
		for p := int32(0); p < partitions && err == nil; p++ {
			if got, _ := offsets.Lookup(w.name, p); got.At != w.sent {
				err = fmt.Errorf("partition %d is committed at %d of %d", p, got.At, w.sent)
			}
		}
		return err
	})
}

// flow sends events, and waits until every event so far was read exactly once.
func (w *crew) flow() {
	w.t.Helper()
	w.send()
	w.awaitCommitted()
	harness.Eventually(w.t, func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		for value, times := range w.read {
			if times > 1 {
				w.t.Fatalf("event %s was read %d times", value, times)
			}
		}
		if len(w.read) != int(w.sent)*partitions {
			return fmt.Errorf("%d events of %d were read", len(w.read), w.sent*partitions)
		}
		return nil
	})
}

func (w *crew) revocations() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.revoked
}

// coordinator returns the index of the broker that coordinates the group.
func (w *crew) coordinator() int {
	w.t.Helper()
	found := w.admin.FindGroupCoordinators(withTimeout(w.t), w.name)[w.name]
	harness.Must(w.t, found.Err)
	return int(found.NodeID)
}

func broker(index int) string { return fmt.Sprint("broker-", index) }
