package estate

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/test/harness"
)

// A move follows docs/use/migrating.md. It takes its commands from that page, and its settings from the files that the page names.
type move struct {
	t           *testing.T
	tarn        *harness.Cluster
	kafka       string
	oldRegistry string
	producer    *kgo.Client // to Kafka
	old, new    *kadm.Client
}

func newMove(t *testing.T) *move {
	m := &move{t: t, tarn: startTarn(t)}
	m.kafka = harness.StartKafka(t, "auto.create.topics.enable=true",
		"transaction.state.log.replication.factor=1", "transaction.state.log.min.isr=1", "transaction.state.log.num.partitions=1")
	var err error
	m.producer, err = kgo.NewClient(kgo.SeedBrokers(m.kafka))
	harness.Must(t, err)
	t.Cleanup(m.producer.Close)
	m.old = kadm.NewClient(m.producer)
	m.new = kadm.NewClient(m.tarn.Client(kgo.AlwaysRetryEOF(), kgo.MetadataMinAge(250*time.Millisecond)))
	return m
}

// block returns the guide's block of code in a language that begins with some words, with this test's addresses.
func (m *move) block(language, begins string) string {
	page, err := os.ReadFile(filepath.Join(harness.Root(m.t), "docs", "use", "migrating.md"))
	harness.Must(m.t, err)
	_, rest, found := strings.Cut(string(page), "```"+language+"\n"+begins)
	if !found {
		m.t.Fatalf("the guide has no %s that begins with %q", language, begins)
	}
	code, _, _ := strings.Cut(begins+rest, "```")
	m.requireAddresses(string(page), "old-kafka:9092", "http://old-registry:8081")
	return m.addressed(code)
}

func (m *move) requireAddresses(text string, addresses ...string) {
	for _, address := range addresses {
		if !strings.Contains(text, address) {
			m.t.Fatalf("the guide no longer says %s, so its examples would be run against other addresses than the test's", address)
		}
	}
}

// addressed puts this test's addresses into an example.
func (m *move) addressed(example string) string {
	return strings.NewReplacer("old-kafka:9092", m.kafka, "http://old-registry:8081", m.oldRegistry, "127.0.0.1:9092", strings.Join(m.tarn.Info().Kafka, ",")).Replace(example)
}

// command returns the arguments that the guide gives to one of tarn's commands.
func (m *move) command(name string) []string { return strings.Fields(m.block("sh", "tarn "+name))[1:] }

func (m *move) copySchemas() { m.tarn.Run(m.command("schema")...) }

func (m *move) startMirror() *harness.Daemon {
	text := shipped(m.t, "mm2.properties")
	m.requireAddresses(text, "old-kafka:9092", "127.0.0.1:9092")
	settings := writeFile(m.t, m.addressed(text))
	return harness.StartDaemon(m.t, "MirrorMaker", java(m.t, "connect", "org.apache.kafka.connect.mirror.MirrorMaker", settings))
}

// finish has a group commit the ends of a topic on Kafka.
func (m *move) finish(group, topic string) {
	ends, err := m.old.ListEndOffsets(withTimeout(m.t), topic)
	harness.Must(m.t, err, ends.Error())
	harness.Must(m.t, m.old.CommitAllOffsets(withTimeout(m.t), group, ends.Offsets()))
}

// position returns a group's offset in a topic's first partition.
func (m *move) position(cluster *kadm.Client, group, topic string) int64 {
	committed, err := cluster.FetchOffsets(withTimeout(m.t), group)
	harness.Must(m.t, err, committed.Error())
	return committed[topic][0].At
}

// awaitNoLag waits until a group is at the end of some topics on Tarn.
func (m *move) awaitNoLag(group string, topics ...string) {
	harness.Eventually(m.t, func() error {
		committed, fetchErr := m.new.FetchOffsets(m.t.Context(), group)
		ends, listErr := m.new.ListEndOffsets(m.t.Context(), topics...)
		errs := []error{fetchErr, listErr, ends.Error()}
		ends.Each(func(end kadm.ListedOffset) {
			if at, _ := committed.Lookup(end.Topic, end.Partition); at.At != end.Offset {
				errs = append(errs, fmt.Errorf("%s is at %d of %d in %s-%d", group, at.At, end.Offset, end.Topic, end.Partition))
			}
		})
		return errors.Join(errs...)
	})
}

// describe leaves out the offset, which a mirror does not keep.
func describe(r *kgo.Record) string {
	return fmt.Sprintf("%d %d %q %t %q %q", r.Partition, r.Timestamp.UnixMilli(), r.Key, r.Value == nil, r.Value, r.Headers)
}

// readKafka returns what a topic has on Kafka, by partition.
func (m *move) readKafka(topic string) map[int32][]string {
	ctx := withTimeout(m.t)
	starts, err := m.old.ListStartOffsets(ctx, topic)
	harness.Must(m.t, err, starts.Error())
	ends, err := m.old.ListEndOffsets(ctx, topic)
	harness.Must(m.t, err, ends.Error())
	var left int64
	ends.Each(func(end kadm.ListedOffset) { left += end.Offset - starts[topic][end.Partition].Offset })

	consumer, err := kgo.NewClient(kgo.SeedBrokers(m.kafka), kgo.ConsumeTopics(topic))
	harness.Must(m.t, err)
	defer consumer.Close()
	events := map[int32][]string{}
	for left > 0 {
		fetches := consumer.PollFetches(ctx)
		harness.Must(m.t, fetches.Err())
		for _, r := range fetches.Records() {
			events[r.Partition] = append(events[r.Partition], describe(r))
			left--
		}
	}
	return events
}

// awaitCopy waits until Tarn has just the events that a topic has on Kafka, once each and in order.
func (m *move) awaitCopy(topic string) {
	type place struct{ partition, offset int64 }
	want := map[place]string{}
	for partition, events := range m.readKafka(topic) {
		for i, event := range events {
			want[place{int64(partition), int64(i)}] = event
		}
	}
	copied := follow(m.t, m.tarn, topic)
	harness.Eventually(m.t, func() error {
		records := copied.all()
		if len(records) < len(want) {
			return fmt.Errorf("%s has %d events of %d", topic, len(records), len(want))
		}
		got := map[place]string{}
		for _, r := range records {
			got[place{int64(r.Partition), r.Offset}] = describe(r)
		}
		harness.Must(m.t, difference(got, want))
		return nil
	})
}

// send produces Avro records of one small number to Kafka, with a tombstone now and then.
func (m *move) send(topic string, schemaID, count int) {
	records := make([]*kgo.Record, count)
	for i := range records {
		records[i] = &kgo.Record{Topic: topic, Key: fmt.Append(nil, i), Headers: []kgo.RecordHeader{{Key: "trace", Value: fmt.Append(nil, i*i)}}}
		if i%100 != 99 {
			const three = 6 // zigzagged
			records[i].Value = []byte{0, 0, 0, 0, byte(schemaID), three}
		}
	}
	harness.Must(m.t, m.producer.ProduceSync(withTimeout(m.t), records...).FirstErr())
}

// startOldRegistry registers a schema for orders, under an id that an empty registry would not give it.
// Confluent's server is not on Maven Central, so a second Tarn cluster stands in for it.
func (m *move) startOldRegistry() (schemaID int) {
	m.oldRegistry = harness.Start(m.t, harness.Options{Brokers: 1}).Info().Registry
	registry, err := sr.NewClient(sr.URLs(m.oldRegistry))
	harness.Must(m.t, err)
	for _, subject := range []string{"other", "orders"} {
		text := fmt.Sprintf(`{"type": "record", "name": %q, "fields": [{"name": "total", "type": "long"}]}`, subject)
		harness.Eventually(m.t, func() error {
			schemaID, err = registry.RegisterSchema(m.t.Context(), subject+"-value", sr.Schema{Schema: text}, -1, -1)
			return err
		})
	}
	return schemaID
}

func TestMirrorMakerCopiesTopicsGroupsAndSchemasThroughAKilledBroker(t *testing.T) {
	m := newMove(t)
	schemaID := m.startOldRegistry()
	settings := map[string]string{
		"orders": "retention.ms=-1", "customers": "cleanup.policy=compact", "clicks": "retention.bytes=1073741824", "scans": "max.message.bytes=20971520",
	}
	for topic, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		_, err := m.old.CreateTopic(withTimeout(t), 3, 1, map[string]*string{name: &value}, topic)
		harness.Must(t, err)
		m.send(topic, schemaID, 1000)
	}
	// Without its first events, a partition has other offsets on Tarn.
	const trimmed = 100
	_, err := m.old.DeleteRecords(withTimeout(t), kadm.OffsetsList{{Topic: "clicks", At: trimmed}}.Offsets())
	harness.Must(t, err)
	m.finish("billing", "orders")
	m.finish("slow", "clicks")

	m.copySchemas()
	m.startMirror()
	m.awaitCopy("orders")
	m.awaitCopy("clicks")
	m.awaitNoLag("slow", "clicks")
	caughtUp := m.position(m.old, "slow", "clicks")

	m.send("orders", schemaID, 20_000)
	killLeader(t, m.tarn, "orders")
	m.send("orders", schemaID, 1000)
	m.send("clicks", schemaID, 1000)
	stoppedAt := caughtUp + 150 // in the middle of the new events
	harness.Must(t, m.old.CommitAllOffsets(withTimeout(t), "slow", kadm.OffsetsList{{Topic: "clicks", At: stoppedAt, LeaderEpoch: -1}}.Offsets()))
	m.finish("billing", "clicks")
	m.finish("billing", "orders")

	for topic, setting := range settings {
		m.awaitCopy(topic)
		described := strings.Join(strings.Fields(m.tarn.Run("topic", "describe", topic)), "=")
		if !strings.Contains(described, setting) {
			t.Errorf("%s has lost %s: %s", topic, setting, described)
		}
	}
	m.awaitNoLag("billing", "clicks", "orders")
	if at := m.position(m.new, "slow", "clicks") + trimmed; at < caughtUp || at > stoppedAt {
		t.Errorf("the slow group is at Kafka's offset %d, and had got from %d to %d", at, caughtUp, stoppedAt)
	}
	harness.NeedSQL(t)
	if sum := m.tarn.Run("sql", "--format", "csv", "SELECT sum(total) AS total FROM orders"); sum != fmt.Sprintf("total\n%d\n", 22_000*99/100*3) {
		t.Errorf("the copied schema has not typed the copied events: %s", sum)
	}
}

func TestConnectAndStreamsGoOnWhereTheyStoppedOnKafka(t *testing.T) {
	m := newMove(t)
	_, err := m.old.CreateTopic(withTimeout(t), 2, 1, nil, "lines")
	harness.Must(t, err)
	app, sent := startWordCount(t, m.kafka), text{}
	w := startWorker(t, []string{m.kafka}, "config.storage.replication.factor=1", "offset.storage.replication.factor=1", "status.storage.replication.factor=1")
	p := startPipe(t, w, "copied")
	sent.send(t, m.producer, 1000)
	p.write(1000)
	p.await()
	sent.awaitCounts(t, followAt(t, []string{m.kafka}, "counts"))
	app.Stop(syscall.SIGTERM)
	w.daemon.Stop(syscall.SIGTERM)

	mirror := m.startMirror()
	for _, topic := range []string{"lines", repartitionTopic, "words-counts-changelog", "counts", "copied", "connect-configs", "connect-offsets"} {
		m.awaitCopy(topic)
	}
	m.awaitNoLag("words", "lines", repartitionTopic)
	m.awaitNoLag("connect-sink", "copied")
	m.awaitComplete("--accept-repeats")
	mirror.Stop(syscall.SIGTERM)

	startWordCount(t, m.tarn.Info().Kafka...)
	startWorker(t, m.tarn.Info().Kafka, shipped(t, "connect.properties"))
	sent.send(t, m.tarn.Client(), 1000)
	p.write(100)
	sent.awaitCounts(t, follow(t, m.tarn, "counts"))
	if repeats := p.await(); repeats > 0 {
		t.Errorf("the move has repeated %d lines", repeats)
	}
}
