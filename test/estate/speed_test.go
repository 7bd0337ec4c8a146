package estate

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
)

// A bulkLoad is a program's writing of numbered events to one partition, as fast as it can.
type bulkLoad struct {
	testing.TB
	brokers []string
	events  int
	advised bool // it has the settings of docs/use/clients.md, and not its defaults
}

const padding = 590

func numbered(i int) string { return fmt.Sprintf("#%d#%s", i, strings.Repeat("x", padding)) }

// settings returns each of the producer's in a format, which takes its name and its value.
func (l bulkLoad) settings(format string) (lines []string) {
	if !l.advised {
		return nil
	}
	page, err := os.ReadFile(filepath.Join(harness.Root(l), "docs", "use", "clients.md"))
	harness.Must(l, err)
	_, rest, _ := strings.Cut(string(page), "```properties\n")
	block, _, _ := strings.Cut(rest, "```")
	for setting := range strings.FieldsSeq(block) {
		name, value, _ := strings.Cut(setting, "=")
		lines = append(lines, fmt.Sprintf(format, name, value))
	}
	return lines
}

func (l bulkLoad) client(brokers []string, options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(brokers...))...)
	harness.Must(l, err)
	l.Cleanup(client.Close)
	return client
}

func (l bulkLoad) create(brokers []string, topic string) {
	_, err := kadm.NewClient(l.client(brokers)).CreateTopic(patiently(l), 1, 1, nil, topic)
	harness.Must(l, err)
}

// fill puts the events into a topic "in".
func (l bulkLoad) fill(brokers ...string) {
	l.create(brokers, "in")
	records := make([]*kgo.Record, l.events)
	for i := range records {
		records[i] = &kgo.Record{Topic: "in", Value: []byte(numbered(i))}
	}
	harness.Must(l, l.client(brokers).ProduceSync(patiently(l), records...).FirstErr())
}

func (l bulkLoad) startWorker(more ...string) *worker {
	for _, topic := range []string{"config", "offset", "status"} {
		more = append(more, topic+".storage.replication.factor=1") // for a Kafka of one node
	}
	return startWorker(l, l.brokers, append(more, l.settings("producer.%s=%s")...)...)
}

func (l bulkLoad) withConnect() {
	var lines strings.Builder
	for i := range l.events {
		lines.WriteString(numbered(i) + "\n")
	}
	l.startWorker().addConnector("lines", map[string]string{"connector.class": "FileStreamSource", "file": writeFile(l, lines.String()), "topic": "out"})
}

func (l bulkLoad) withDebezium() {
	db := startPostgres(l)
	db.run("CREATE TABLE orders (id int PRIMARY KEY, state text)")
	db.run(fmt.Sprintf("INSERT INTO orders SELECT n, '#' || n || '#' || repeat('x', %d) FROM generate_series(0, %d) n", padding, l.events-1))
	l.startWorker(debeziumPlugin(l)).addDebezium(db)
}

func (l bulkLoad) withMirrorMaker() {
	old := harness.StartKafka(l)
	l.fill(old)
	settings := append(l.settings("new.producer.%s=%s"),
		"clusters=old,new", "old->new.enabled=true", "old.bootstrap.servers="+old, "new.bootstrap.servers="+l.brokers[0], "replication.factor=1")
	for _, topic := range []string{"config.storage", "offset.storage", "status.storage", "checkpoints.topic", "heartbeats.topic", "offset-syncs.topic"} {
		settings = append(settings, topic+".replication.factor=1")
	}
	harness.StartDaemon(l, "MirrorMaker", java(l, "connect", "org.apache.kafka.connect.mirror.MirrorMaker", writeFile(l, strings.Join(settings, "\n"))))
}

func (l bulkLoad) withStreams() {
	l.fill(l.brokers...)
	settings := append(l.settings("producer.%s=%s"), "bootstrap.servers="+l.brokers[0], "state.dir="+l.TempDir())
	harness.StartDaemon(l, "Copy", java(l, "streams", "programs/Copy.java", writeFile(l, strings.Join(settings, "\n"))))
}

// No test needs Flink's connector, so `make tools` leaves it out, and this fetches it.
func (l bulkLoad) withFlink() {
	connector := l.TempDir()
	harness.Output(l, exec.CommandContext(l.Context(), "mvn", "--quiet", "--batch-mode", "--file", "programs/pom.xml", "--activate-profiles", "flink",
		"-Dmaven.repo.local="+filepath.Join(harness.Root(l), "bin", "maven"),
		"org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies", "-DincludeScope=runtime", "-DoutputDirectory="+connector))
	l.fill(l.brokers...)
	table := func(topic string, options ...string) string {
		options = append(options, "'connector'='kafka'", "'format'='raw'", "'topic'='"+topic+"'", "'properties.bootstrap.servers'='"+l.brokers[0]+"'")
		return fmt.Sprintf("CREATE TABLE `%s` (line STRING) WITH (%s)", topic, strings.Join(options, ", "))
	}
	var requests bytes.Buffer
	for _, sql := range []string{
		table("in", "'scan.startup.mode'='earliest-offset'"), table("out", l.settings("'properties.%s'='%s'")...), "INSERT INTO `out` SELECT * FROM `in`",
	} {
		harness.Must(l, json.NewEncoder(&requests).Encode(map[string]any{"sql": sql, "streaming": true, "limit": 1}))
	}
	flink := harness.Java(l, fmt.Sprintf("%s/classes:%[1]s/flink/*:%s/*", harness.Installed(l, "jvm"), connector), "-Xmx2g", "FlinkSql")
	flink.Stdin = &requests
	harness.StartDaemon(l, "Flink", flink)
}

// read checks the events of a topic as they come, until it has all or limit has passed since the first.
// It returns how many came after the first fetch, their bytes, and the time that they took.
func (l bulkLoad) read(topic string, limit time.Duration) (events, size int, took time.Duration) {
	consumer := l.client(l.brokers, kgo.ConsumeTopics(topic))
	ctx, cancel := context.WithTimeout(l.Context(), harness.Patience+limit)
	defer cancel()
	var began time.Time
	for next := 0; next < l.events && took < limit; took = time.Since(began) {
		fetches := consumer.PollFetches(ctx)
		harness.Must(l, fetches.Err())
		for r := range fetches.RecordsAll() {
			if !bytes.Contains(r.Value, []byte(numbered(next))) {
				l.Fatalf("event %d is %s", next, r.Value)
			}
			next++
			events++
			size += len(r.Key) + len(r.Value)
		}
		if began.IsZero() {
			began = time.Now()
			events, size = 0, 0
		}
	}
	return events, size, took
}

// BenchmarkOnePartition times each program for ten seconds:
//
//	go test ./test/estate -run '^$' -bench OnePartition -benchtime 1x -timeout 1h
func BenchmarkOnePartition(b *testing.B) {
	for _, program := range []struct {
		name, topic string
		start       func(bulkLoad)
	}{
		{"connect", "out", bulkLoad.withConnect}, {"debezium", "shop.public.orders", bulkLoad.withDebezium},
		{"mirrormaker", "old.in", bulkLoad.withMirrorMaker}, {"streams", "out", bulkLoad.withStreams}, {"flink", "out", bulkLoad.withFlink},
	} {
		for _, variant := range []string{"default", "advised", "fast", "kafka"} {
			b.Run(program.name+"/"+variant, func(b *testing.B) {
				l := bulkLoad{TB: b, events: 200_000, advised: variant == "advised"}
				switch variant {
				case "kafka":
					l.brokers = []string{harness.StartKafka(b)}
				case "fast":
					l.brokers = harness.Start(b, harness.Options{Brokers: 3, Compactors: 1, LogStoreProfile: "fast"}).Info().Kafka
				default:
					l.brokers = harness.Start(b, harness.Options{Brokers: 3, Compactors: 1}).Info().Kafka
				}
				l.create(l.brokers, program.topic)
				program.start(l)
				events, size, took := l.read(program.topic, 10*time.Second)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(events)/took.Seconds(), "events/s")
				b.ReportMetric(float64(size)/1e6/took.Seconds(), "MB/s")
			})
		}
	}
}

func TestConnectIsToldOfItsCeilingAndTheAdvisedSettingsLiftIt(t *testing.T) {
	t.Parallel()
	t.Run("default", func(t *testing.T) {
		c := startTarn(t)
		c.SetStoreProfile("standard") // a store without delay sets no ceiling
		bulkLoad{TB: t, brokers: c.Info().Kafka, events: 20_000}.withConnect()
		harness.Eventually(t, func() error {
			if c.Sum(up.Broker, "tarn_kafka_producer_limited_seconds_total", "client_id", "connector-producer-lines-0", "setting", "batch.size") == 0 {
				return errors.New("no broker names the connector")
			}
			return nil
		})
	})
	t.Run("advised", func(t *testing.T) {
		c := startTarn(t)
		c.SetStoreProfile("standard")
		l := bulkLoad{TB: t, brokers: c.Info().Kafka, events: 20_000, advised: true}
		l.create(l.brokers, "out")
		l.withConnect()
		l.read("out", harness.Patience)
		// By default each flush would have 24 events.
		if flushes := c.Sum(up.Broker, "tarn_ingest_segments_total"); flushes > 200 {
			t.Errorf("%d events took %v flushes", l.events, flushes)
		}
	})
}
