package estate

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
)

// compare runs the guide's test of whether to switch.
func (m *move) compare(more ...string) (string, error) {
	said, err := m.tarn.Command(append(m.command("compare"), more...)...).CombinedOutput()
	return string(said), err
}

var otherRetention = regexp.MustCompile(`topic (\S+) has retention\.ms=(\S+),`)

// awaitComplete does as the guide says. This Kafka has its retention from the broker's file, which MirrorMaker does not copy.
func (m *move) awaitComplete(flags ...string) {
	m.t.Helper()
	harness.Eventually(m.t, func() error {
		said, err := m.compare(flags...)
		if err == nil {
			return nil
		}
		for _, match := range otherRetention.FindAllStringSubmatch(said, -1) {
			// What fails here is reported again by the next comparison.
			_, _ = m.new.AlterTopicConfigs(m.t.Context(), []kadm.AlterConfig{{Name: "retention.ms", Value: &match[2]}}, match[1])
		}
		return fmt.Errorf("%w: %s", err, said)
	})
}

// wantIncomplete expects a refusal to switch, for some reasons.
func (m *move) wantIncomplete(flags []string, reasons ...string) {
	m.t.Helper()
	said, err := m.compare(flags...)
	if err == nil || slices.ContainsFunc(reasons, func(reason string) bool { return !strings.Contains(said, reason) }) {
		m.t.Fatalf("want a refusal for %q, and got %v: %s", reasons, err, said)
	}
}

// put writes one event to a partition on Kafka, and if a transaction is asked for, aborts a second.
func (m *move) put(topic string, partition int32, value []byte, options ...kgo.Opt) {
	m.t.Helper()
	producer, err := kgo.NewClient(append(options, kgo.SeedBrokers(m.kafka), kgo.RecordPartitioner(kgo.ManualPartitioner()))...)
	harness.Must(m.t, err)
	defer producer.Close()
	ctx := withTimeout(m.t)
	send := func() error {
		return producer.ProduceSync(ctx, &kgo.Record{Topic: topic, Partition: partition, Value: value}).FirstErr()
	}
	if transactional := producer.OptValues(kgo.TransactionalID)[1].(bool); !transactional {
		harness.Must(m.t, send())
		return
	}
	for _, end := range []kgo.TransactionEndTry{kgo.TryCommit, kgo.TryAbort} {
		harness.Must(m.t, producer.BeginTransaction(), send(), producer.EndTransaction(ctx, end))
	}
}

// create makes a topic on Kafka, or grows it, and waits until its partitions are served.
func (m *move) create(topic string, partitions int) {
	m.t.Helper()
	if _, err := m.old.CreateTopic(withTimeout(m.t), int32(partitions), 1, nil, topic); err != nil {
		grown, err := m.old.UpdatePartitions(withTimeout(m.t), partitions, topic)
		harness.Must(m.t, err, grown.Error())
	}
	harness.Eventually(m.t, func() error {
		ends, err := m.old.ListEndOffsets(m.t.Context(), topic)
		if err != nil || ends.Error() != nil || len(ends[topic]) != partitions {
			return fmt.Errorf("%s has the ends %v: %v", topic, ends, err)
		}
		return nil
	})
}

func TestTheGuideSaysToSwitchOnlyOnceEverythingIsOnTarn(t *testing.T) {
	m := newMove(t)
	m.create("orders", 1)
	m.create("refunds", 2)
	m.create("scans", 1)
	for _, value := range []string{"picked up", "sorted", "delivered"} {
		m.put("scans", 0, []byte(value))
	}
	m.put("orders", 0, []byte("first"))
	m.put("refunds", 0, []byte("kept"))
	m.put("refunds", 1, []byte("expired"))
	_, err := m.old.DeleteRecords(withTimeout(t), kadm.OffsetsList{{Topic: "refunds", Partition: 1, At: 1}}.Offsets())
	harness.Must(t, err)
	m.wantIncomplete(nil, "topic orders is not on Tarn")
	mirror := m.startMirror()
	m.awaitCopy("orders")

	// All this comes after MirrorMaker has looked at Kafka.
	m.create("returns", 1)
	m.create("orders", 2)
	m.put("returns", 0, []byte("in a new topic"), kgo.TransactionalID("returns"))
	m.put("orders", 1, []byte("in a new partition"))
	fitsOnlyCompressed := bytes.Repeat([]byte(`{"state": "scanned"}`), 100_000)
	m.put("orders", 0, fitsOnlyCompressed, kgo.ProducerBatchMaxBytes(5<<20), kgo.ProducerBatchCompression(kgo.GzipCompression()))
	m.put("refunds", 0, []byte("later"))
	for _, topic := range []string{"orders", "refunds", "returns"} {
		m.finish("billing", topic)
	}
	m.awaitComplete()
	mirror.Stop(syscall.SIGTERM)

	m.awaitCopy("orders")
	m.awaitCopy("refunds")
	committed, err := m.new.FetchOffsets(withTimeout(t), "billing")
	harness.Must(t, err, committed.Error())
	var positions []string
	for _, at := range committed.Sorted() {
		positions = append(positions, fmt.Sprintf("%s-%d@%d", at.Topic, at.Partition, at.At))
	}
	if got, want := strings.Join(positions, " "), "orders-0@2 orders-1@1 refunds-0@2 refunds-1@0 returns-0@1"; got != want {
		t.Errorf("the group is at %s, want %s", got, want)
	}

	// With MirrorMaker gone, Tarn's topics have stopped growing and no group lags there.
	m.put("orders", 1, []byte("left behind"))
	m.create("order-events", 1)
	m.create("order_events", 1)
	m.tarn.CreateTopic("order-events", 1)
	m.create("refunds", 3)
	m.finish("audit", "returns")
	m.wantIncomplete(nil,
		"topic orders, partition 1: the events from offset 1", "topic order_events is not on Tarn", "topic order-events has retention.ms=-1",
		"topic refunds has 3 partitions, and 2 on Tarn", "group audit would read at least 1 events of topic returns")
	m.awaitComplete("--ignore", "order.*|refunds", "--accept-repeats")

	// MirrorMaker never takes a group back, and never copies again what Tarn has removed.
	onlyScans := []string{"--ignore", "order.*|refunds|returns"}
	m.awaitComplete(onlyScans...)
	for admin, at := range map[*kadm.Client]int64{m.old: 1, m.new: 2} {
		harness.Must(t, admin.CommitAllOffsets(withTimeout(t), "rewound", kadm.OffsetsList{{Topic: "scans", At: at, LeaderEpoch: -1}}.Offsets()))
	}
	_, err = m.new.DeleteRecords(withTimeout(t), kadm.OffsetsList{{Topic: "scans", At: 1}}.Offsets())
	harness.Must(t, err)
	m.wantIncomplete(onlyScans, "group rewound is further on Tarn", "topic scans, partition 0 lacks its oldest events")

	m.tarn.Run("topic", "delete", "returns")
	m.tarn.CreateTopic("returns", 1, "retention.ms=-1")
	m.wantIncomplete([]string{"--ignore", "order.*|refunds"}, "topic returns, partition 0 does not end with the same event")
}
