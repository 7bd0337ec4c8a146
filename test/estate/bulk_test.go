package estate

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
)

// A bulkLoad is a program's writing of numbered events to one partition, as fast as it can.
type bulkLoad struct {
	testing.TB
	brokers  []string
	events   int
	defaults bool // a Java program goes without its file of deploy/clients
	raised   bool // any other program has four times its bytes in a batch, and the topic allows that
}

// A bulkProgram is one of those that deploy/clients has a file for.
type bulkProgram struct {
	name, topic string
	start       func(bulkLoad)
	isJava      bool
}

var bulkPrograms = []bulkProgram{
	{"java", "out", bulkLoad.withJava, true},
	{"connect", "out", bulkLoad.withConnect, true},
	{"debezium", "shop.public.orders", bulkLoad.withDebezium, true},
	{"mirrormaker", "in", bulkLoad.withMirrorMaker, true},
	{"streams", "out", bulkLoad.withStreams, true},
	{"flink", "out", bulkLoad.withFlink, true},
	{"kafka-go", "out", bulkLoad.withKafkaGo, false},
	{"kafkajs", "out", bulkLoad.withKafkaJS, false},
	{"kafka-python", "out", bulkLoad.withKafkaPython, false},
}

const padding = 590

func numbered(i int) string { return fmt.Sprintf("#%d#%s", i, strings.Repeat("x", padding)) }

// shipped returns the text of a file that users are told to copy.
func shipped(t testing.TB, name string) string {
	text, err := os.ReadFile(filepath.Join(harness.Root(t), "deploy", "clients", name))
	harness.Must(t, err)
	return string(text)
}

func (l bulkLoad) settings(name string) string {
	if l.defaults {
		return ""
	}
	return shipped(l, name)
}

// program returns the path of a copy of a file that is a whole program.
func (l bulkLoad) program(name string) string {
	text := shipped(l, name)
	if l.raised {
		text = strings.Replace(text, "= 1_000_000", "= 4_000_000", 1)
	}
	path := filepath.Join(l.TempDir(), name)
	harness.Must(l, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// settingsFile adds the brokers' address, and more lines.
func (l bulkLoad) settingsFile(name string, more ...string) string {
	return writeFile(l, strings.Join(append(more, l.settings(name), "bootstrap.servers="+l.brokers[0]), "\n"))
}

func (l bulkLoad) client(brokers []string, options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(brokers...))...)
	harness.Must(l, err)
	l.Cleanup(client.Close)
	return client
}

func (l bulkLoad) create(brokers []string, topic string) {
	settings := map[string]*string{}
	if l.raised {
		settings["max.message.bytes"] = new("4194304")
	}
	_, err := kadm.NewClient(l.client(brokers)).CreateTopic(withTimeout(l), 1, 1, settings, topic)
	harness.Must(l, err)
}

// fill puts the events into a topic "in".
func (l bulkLoad) fill(brokers ...string) {
	l.create(brokers, "in")
	records := make([]*kgo.Record, l.events)
	for i := range records {
		records[i] = &kgo.Record{Topic: "in", Value: []byte(numbered(i))}
	}
	harness.Must(l, l.client(brokers).ProduceSync(withTimeout(l), records...).FirstErr())
}

func (l bulkLoad) lines() string {
	var lines strings.Builder
	for i := range l.events {
		lines.WriteString(numbered(i) + "\n")
	}
	return lines.String()
}

// feed starts a program that sends each line of its input.
func (l bulkLoad) feed(cmd *exec.Cmd) {
	cmd.Stdin = strings.NewReader(l.lines())
	harness.StartDaemon(l, "the producer", cmd)
}

func (l bulkLoad) withJava() {
	l.feed(java(l, "streams", "programs/Lines.java", l.settingsFile("java.properties")))
}

func (l bulkLoad) startWorker(more ...string) *worker {
	for _, topic := range []string{"config", "offset", "status"} {
		more = append(more, topic+".storage.replication.factor=1") // for a Kafka of one node
	}
	return startWorker(l, l.brokers, append(more, l.settings("connect.properties"))...)
}

func (l bulkLoad) withConnect() {
	l.startWorker().addConnector("lines", map[string]string{"connector.class": "FileStreamSource", "file": writeFile(l, l.lines()), "topic": "out"})
}

func (l bulkLoad) withDebezium() {
	db := startPostgres(l)
	db.run("CREATE TABLE orders (id int PRIMARY KEY, state text)")
	// A snapshot follows the order on disk, which is that of the ids only while no short row fills a gap in an earlier page.
	db.run(fmt.Sprintf("INSERT INTO orders SELECT n, rpad('#' || n || '#', %d, 'x') FROM generate_series(0, %d) n", padding+10, l.events-1))
	l.startWorker(debeziumPlugin(l)).addDebezium(db)
}

func (l bulkLoad) withMirrorMaker() {
	old := harness.StartKafka(l)
	l.fill(old)
	var settings []string
	for line := range strings.Lines(shipped(l, "mm2.properties")) {
		isAddress := strings.Contains(line, "bootstrap.servers")
		isLeftOut := l.defaults && strings.HasPrefix(line, "tarn.producer.")
		if !isAddress && !isLeftOut {
			settings = append(settings, line)
		}
	}
	settings = append(settings, "old.bootstrap.servers="+old, "tarn.bootstrap.servers="+l.brokers[0], "replication.factor=1")
	for _, topic := range []string{"config.storage", "offset.storage", "status.storage", "checkpoints.topic", "heartbeats.topic", "offset-syncs.topic"} {
		settings = append(settings, topic+".replication.factor=1") // for a Kafka of one node
	}
	// The padding would shrink to nothing, which real events do not.
	settings = append(settings, "tarn.producer.compression.type=none")
	harness.StartDaemon(l, "MirrorMaker", java(l, "connect", "org.apache.kafka.connect.mirror.MirrorMaker", writeFile(l, strings.Join(settings, "\n"))))
}

func (l bulkLoad) withStreams() {
	l.fill(l.brokers...)
	harness.StartDaemon(l, "Copy", java(l, "streams", "programs/Copy.java", l.settingsFile("streams.properties", "state.dir="+l.TempDir())))
}

func (l bulkLoad) withFlink() {
	classPath := compileForFlink(l, "programs/flink/Flood.java")
	harness.StartDaemon(l, "Flink", harness.Java(l, classPath, "Flood", l.settingsFile("java.properties"), strconv.Itoa(l.events), strconv.Itoa(padding)))
}

func (l bulkLoad) withKafkaGo() {
	// That module has kafka-go, on which Tarn does not depend.
	program := filepath.Join(l.TempDir(), "kafka-go")
	harness.Output(l, exec.CommandContext(l.Context(), "go", "build", "-C", "../clients/programs/go", "-o", program, l.program("kafka-go.go")))
	l.feed(exec.CommandContext(l.Context(), program, l.brokers[0], "out"))
}

func (l bulkLoad) withKafkaJS() {
	cmd := exec.CommandContext(l.Context(), "node", l.program("kafkajs.js"), l.brokers[0], "out")
	cmd.Env = append(os.Environ(), "NODE_PATH="+filepath.Join(harness.Installed(l, "clients"), "node_modules"))
	l.feed(cmd)
}

func (l bulkLoad) withKafkaPython() {
	python := filepath.Join(harness.Installed(l, "clients"), "bin", "python")
	l.feed(exec.CommandContext(l.Context(), python, l.program("kafka-python.py"), l.brokers[0], "out"))
}

// read checks that the events of a topic come once and in order, until it has all or limit has passed since the first.
// It returns how many came after the first fetch, their bytes, and the time that they took.
func (l bulkLoad) read(topic string, limit time.Duration, options ...kgo.Opt) (events, size int, took time.Duration) {
	consumer := l.client(l.brokers, append(options, kgo.ConsumeTopics(topic))...)
	ctx, cancel := context.WithTimeout(l.Context(), 2*harness.Timeout)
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
