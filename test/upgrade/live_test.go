package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/node/admin"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
)

// runnable are the earlier releases that `make tools` builds, one for each format level.
var runnable = []string{"0abc5be", "ea5e78b", "ed0a052", "8a7b0f7", "1a001b9", "0e9b042"}

func TestAnUpgradeUnderLoadFailsNoProducerAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, release := range runnable {
		t.Run(release, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Release: release, Brokers: 3, Compactors: 2, Catalogs: 3, Grace: 10 * time.Second})
			orders := c.Feed("orders", 60)
			stop := orders.Flow(50)
			consumed := consumeInAGroup(t, c, "orders")
			progress := func() {
				t.Helper()
				_, before := orders.Acked()
				harness.Eventually(t, func() error {
					if got := consumed.Load(); got < before.Rows+500 {
						return fmt.Errorf("the group has read %d events, and %d were acknowledged before", got, before.Rows)
					}
					return nil
				})
			}
			progress()

			// Nodes of this release wait beside the others, which serve on.
			c.Install("catalog-0", "catalog-1", "catalog-2", "broker-2", "compactor-1")
			for _, member := range []string{"catalog-0", "catalog-1", "catalog-2"} {
				c.Drain(member)
				c.Restart(member)
			}
			for _, node := range []string{"broker-2", "compactor-1"} {
				c.Drain(node)
				harness.Must(t, c.Up.Release(node))
				awaitLog(t, c, node, "run `tarn upgrade`")
				err := admin.Client{HTTP: c.HTTP()}.Ready(t.Context(), c.Node(node).Admin)
				if err == nil || !strings.Contains(err.Error(), "run `tarn upgrade`") {
					t.Errorf("asked whether it is ready, %s answers: %v", node, err)
				}
			}
			wantTurnedAway(t, c.Node("broker-2").Address)
			progress()

			c.Install("broker-0", "broker-1", "compactor-0")
			c.Run("upgrade")
			harness.Must(t, c.Up.WaitReady(t.Context()))
			progress()
			stop()

			ends, acked := orders.Acked()
			var streamed harness.Digest
			c.Stream("orders", streamed.Add)
			if streamed != acked {
				t.Errorf("a consumer got %+v, want %+v", streamed, acked)
			}
			harness.Eventually(t, func() error {
				table, err := c.Tables().Read(t.Context(), "tables.orders")
				if err == nil && table.Digest != acked {
					return fmt.Errorf("the table holds %+v, want %+v", table.Digest, acked)
				}
				return err
			})
			harness.Eventually(t, func() error {
				committed, err := kadm.NewClient(c.Client()).FetchOffsets(t.Context(), "billing")
				for partition, end := range ends {
					if got, _ := committed.Lookup("orders", partition); err == nil && got.At != end {
						return fmt.Errorf("the group is at %d in partition %d, which ends at %d", got.At, partition, end)
					}
				}
				return err
			})
			must(c.Check())
		})
	}
}

// consumeInAGroup reads a topic until the test ends, and counts its events, each once.
func consumeInAGroup(t *testing.T, c *harness.Cluster, topic string) *atomic.Int64 {
	client := c.Client(kgo.ConsumerGroup("billing"), kgo.ConsumeTopics(topic), kgo.AutoCommitInterval(200*time.Millisecond))
	var count atomic.Int64
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		next := map[int32]int64{}
		for t.Context().Err() == nil {
			client.PollFetches(t.Context()).EachRecord(func(r *kgo.Record) {
				if r.Offset > next[r.Partition] {
					t.Errorf("the group skipped from offset %d to %d in partition %d", next[r.Partition], r.Offset, r.Partition)
				}
				if r.Offset >= next[r.Partition] {
					next[r.Partition] = r.Offset + 1
					count.Add(1)
				}
			})
		}
	}()
	return &count
}

// wantTurnedAway checks that a broker which waits does not keep a client from asking another.
func wantTurnedAway(t *testing.T, address string) {
	t.Helper()
	conn := must(net.Dial("tcp", address))
	harness.Must(t, conn.SetReadDeadline(time.Now().Add(harness.Timeout)))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a connection to a broker that waits ended with %v", err)
	}
	harness.Must(t, conn.Close())
}

func awaitLog(t *testing.T, c *harness.Cluster, node, text string) {
	t.Helper()
	harness.Eventually(t, func() error {
		if !strings.Contains(string(must(os.ReadFile(c.Node(node).Log))), text) {
			return fmt.Errorf("%s has not said %q; its log ends: %s", node, text, c.Node(node).LogTail(3))
		}
		return nil
	})
}

// The nodes sleep through the upgrade, and wake up with requests to answer and events to fold.
func TestAnEarlierReleasesNodesNeitherCommitNorAcknowledgeAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, release := range runnable {
		t.Run(release, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Release: release, Brokers: 1, Compactors: 1, StoreProfile: "none"})
			c.UpgradeCatalog()
			c.CreateTopic("orders", 1)
			producer, groups := c.Client(), kadm.NewClient(c.Client())
			produce := func(ctx context.Context) error {
				return producer.ProduceSync(ctx, &kgo.Record{Topic: "orders", Value: []byte("v")}).FirstErr()
			}
			commit := func(ctx context.Context, at int64) error {
				var offsets kadm.Offsets
				offsets.AddOffset("orders", 0, at, -1)
				return groups.CommitAllOffsets(ctx, "billing", offsets)
			}
			harness.Must(t, produce(t.Context()), commit(t.Context(), 0))

			nodes := []string{"broker-0", "compactor-0"}
			for _, node := range nodes {
				c.Pause(node)
			}
			c.Run("upgrade")
			cat := must(c.Info().DialCatalog())
			defer cat.Close()
			upgraded := must(cat.Read(t.Context(), catalog.Latest, cluster.Keys)).Revision

			asking, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			var confirmed atomic.Int64
			for _, request := range []func() error{func() error { return produce(asking) }, func() error { return commit(asking, 1) }} {
				go func() {
					if request() == nil {
						confirmed.Add(1)
					}
				}()
			}
			for _, node := range nodes {
				pid := c.Node(node).PID
				c.Resume(node)
				harness.Eventually(t, func() error {
					if c.Node(node).PID == pid {
						return errors.New(node + " has not exited")
					}
					return nil
				})
			}

			if confirmed.Load() > 0 {
				t.Error("a broker of the earlier release has confirmed a request")
			}
			for _, items := range must(cat.Read(t.Context(), catalog.Latest, cataloglog.RecordedKeys()...)).Ranges {
				for _, item := range items {
					if item.Revision > upgraded {
						t.Errorf("%s was written after the upgrade", item.Key)
					}
				}
			}
		})
	}
}

// A recording's producers are forgotten after a day, so these are made by the release itself.
func TestARetryOfAnEarlierReleasesBatchIsConfirmedOnlyIfItIsTheSame(t *testing.T) {
	t.Parallel()
	for _, release := range runnable {
		t.Run(release, func(t *testing.T) {
			s := newScene(t, harness.Start(t, harness.Options{Release: release, Brokers: 1, Compactors: 1, StoreProfile: "none"}))
			s.CreateTopic("retried", 1)
			batchesOfOneProducer := func() (sent, other []byte) {
				reply := must(kmsg.NewPtrInitProducerIDRequest().RequestWith(t.Context(), s.producer))
				encode := func(value string) []byte {
					var batch wire.Batch
					batch.Add(&larkfield.Event{TimestampMs: 1000, Value: []byte(value)})
					return batch.AppendTo(nil, wire.Identity{ID: reply.ProducerID, Epoch: reply.ProducerEpoch}, 0)
				}
				return encode("sent"), encode("other")
			}
			deleted, inPlaceOfDeleted := batchesOfOneProducer()
			kept, inPlaceOfKept := batchesOfOneProducer()
			must(s.sendBatch(deleted))
			offset := must(s.sendBatch(kept))
			var starts kadm.Offsets
			starts.AddOffset("retried", 0, offset, -1)
			harness.Must(t, must(kadm.NewClient(s.producer).DeleteRecords(t.Context(), starts)).Error())

			s.Upgrade()
			if got, err := s.sendBatch(kept); err != nil || got != offset {
				t.Errorf("a retry got offset %d and %v, want %d", got, err, offset)
			}
			for what, batch := range map[string][]byte{"a stored": inPlaceOfKept, "a deleted": inPlaceOfDeleted} {
				if got, err := s.sendBatch(batch); err == nil {
					t.Errorf("another event with the numbers of %s one was confirmed at offset %d", what, got)
				}
			}
			if end, _ := must(kadm.NewClient(s.producer).ListEndOffsets(t.Context(), "retried")).Lookup("retried", 0); end.Offset != offset+1 {
				t.Errorf("the partition ends at %d", end.Offset)
			}
		})
	}
}

// The recording of this release has no hole, and level 1 can have none.
func TestAHoleOfLevelTwoOutlivesTheUpgrade(t *testing.T) {
	t.Parallel()
	const release = "ea5e78b"
	s := newScene(t, harness.Start(t, harness.Options{Release: release, Brokers: 1, Compactors: 1, StoreProfile: "none"}))
	s.CreateTopic("holed", 1)
	s.Topics["holed"] = &topicRecord{Format: larkfield.Text, Partitions: 1}
	s.produce("holed", 2)
	repair := s.Command("repair", "--accept-loss")
	repair.Path = harness.Tool(t, "tarn-"+release)
	s.loseAnEvent("holed", repair)

	s.Upgrade()
	s.produce("holed", 2)
	var streamed harness.Digest
	s.Stream("holed", streamed.Add)
	if want := s.Topics["holed"].Stream; streamed != want {
		t.Errorf("a consumer got %+v, want %+v", streamed, want)
	}
	s.awaitTable("tables", "holed")
	must(s.Check())
}

func TestRowsThatLevelOneHasKeptBelowADeleteRecordsStayInTheTable(t *testing.T) {
	t.Parallel()
	s := newScene(t, harness.Start(t, harness.Options{Release: "0abc5be", Brokers: 1, Compactors: 1, StoreProfile: "none"}))
	s.CreateTopic("trimmed", 1)
	s.Topics["trimmed"] = &topicRecord{Format: larkfield.Text, Partitions: 1}
	s.produce("trimmed", 5)
	s.awaitTable("tables", "trimmed")
	s.deleteRecords()

	s.Upgrade()
	// The commit that takes these would drop the file with the others.
	s.produce("trimmed", 5)
	s.awaitTable("tables", "trimmed")
	if described := s.Run("topic", "describe", "trimmed"); !strings.Contains(described, "table.retention.ms") {
		t.Errorf("the topic has no retention for its table:\n%s", described)
	}
}

func TestAnOperatorCanKeepTheIDThatClientsKnow(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Release: "ea5e78b", Brokers: 1, StoreProfile: "none"})
	c.UpgradeCatalog()
	id := func() string { return must(kadm.NewClient(c.Client()).BrokerMetadata(t.Context())).Cluster }
	before := id()
	c.Install("broker-0")
	c.Run("upgrade", "--keep-cluster-id")
	c.Restart("broker-0")
	if after := id(); after != before {
		t.Errorf("%s became %s", before, after)
	}
}
