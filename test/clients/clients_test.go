// Package clients runs stock Kafka clients and Kafka's own tools on real clusters.
//
// Each client has a program in programs/, which takes an action, the brokers and a
// topic. "produce" sends each line of its input, keyed by the part before the
// dash. "consume" reads the topic in a group of the same name, for ever. Both
// print "partition offset value" for each event that was acknowledged or read.
package clients

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestMain(m *testing.M) { harness.Main(m) }

// installed returns the path of something that scripts/install-clients installs.
func installed(t *testing.T, path string) string {
	dir := filepath.Join(harness.Root(t), ".tools", "clients")
	if _, err := os.Stat(filepath.Join(dir, "installed")); err != nil {
		t.Fatal("the Kafka clients are not installed; run `make tools`")
	}
	return filepath.Join(dir, path)
}

func java(t *testing.T, args ...string) []string {
	return append([]string{"java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", installed(t, "jars/*")}, args...)
}

func withTimeout(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// A place is where an event is.
type place struct{ partition, offset int64 }

type event struct {
	place
	value string
}

// A program is a running client.
type program struct {
	input io.WriteCloser
	ended chan struct{}
	err   error // set once it has ended

	mu      sync.Mutex
	printed []event
}

func start(t *testing.T, command []string, args ...string) *program {
	cmd := exec.CommandContext(t.Context(), command[0], append(command[1:len(command):len(command)], args...)...)
	cmd.Env = append(os.Environ(), "NODE_PATH="+installed(t, "node_modules"))
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	input, err := cmd.StdinPipe()
	harness.Must(t, err)
	output, err := cmd.StdoutPipe()
	harness.Must(t, err)
	harness.Must(t, cmd.Start())
	p := &program{input: input, ended: make(chan struct{})}
	go func() {
		defer close(p.ended)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			var e event
			if _, err := fmt.Sscan(lines.Text(), &e.partition, &e.offset, &e.value); err == nil {
				p.mu.Lock()
				p.printed = append(p.printed, e)
				p.mu.Unlock()
			}
		}
		p.err = cmd.Wait()
	}()
	t.Cleanup(func() {
		if <-p.ended; t.Failed() {
			t.Logf("%s ended with %v, and said:\n%s", args[0], p.err, stderr.Bytes()[max(stderr.Len()-3000, 0):])
		}
	})
	return p
}

// await returns what the program has printed, once that has count different values.
func (p *program) await(t *testing.T, count int) (printed []event) {
	t.Helper()
	harness.Eventually(t, func() error {
		ended := false
		select {
		case <-p.ended:
			ended = true
		default:
		}
		p.mu.Lock()
		printed = p.printed
		p.mu.Unlock()
		values := map[string]bool{}
		for _, e := range printed {
			values[e.value] = true
		}
		if len(values) >= count {
			return nil
		}
		if ended {
			t.Fatalf("the program ended after %d of %d events", len(values), count)
		}
		return fmt.Errorf("%d of %d events", len(values), count)
	})
	return printed
}

const (
	topic      = "events"
	partitions = 60 // several lanes, so that every broker has some
	keys       = 100
)

// with848 makes a program use the new group protocol.
func with848(command []string) []string {
	return append([]string{"env", "GROUP_PROTOCOL=consumer"}, command...)
}

// A stockClient is a program that can both produce and consume.
type stockClient struct {
	name       string
	command    []string
	idempotent bool
}

func stockClients(t *testing.T) []stockClient {
	return []stockClient{
		{"java", java(t, "programs/Client.java"), true},
		{"java-kip848", with848(java(t, "programs/Client.java")), true},
		{"librdkafka-kip848", with848([]string{installed(t, "bin/python"), "programs/with_librdkafka.py"}), true},
		{"librdkafka", []string{installed(t, "bin/python"), "programs/with_librdkafka.py"}, true},
		{"librdkafka-connections", []string{"env", "CLIENT_ID=connections=8", installed(t, "bin/python"), "programs/with_librdkafka.py"}, true},
		// Versions 2.1 to 2.6 have bugs in following a partition whose leader epoch does not rise.
		{"librdkafka-2.6", []string{"env", "PYTHONPATH=" + installed(t, "older"), installed(t, "bin/python"), "programs/with_librdkafka.py"}, true},
		{"kafka-python", []string{installed(t, "bin/python"), "programs/with_kafka_python.py"}, true},
		{"kafkajs", []string{"node", "programs/with_kafkajs.js"}, true},
		{"kafkajs-across-brokers", []string{"env", "ACROSS_BROKERS=1", "node", "programs/with_kafkajs.js"}, true},
		{"sarama", []string{installed(t, "bin/go-clients"), "sarama"}, true},
		{"kafka-go", []string{installed(t, "bin/go-clients"), "kafka-go"}, false},
	}
}

func TestClientsCarryOnThroughAKilledBroker(t *testing.T) {
	tier.Outside(t)
	for _, client := range stockClients(t) {
		t.Run(client.name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Brokers: 3})
			c.CreateTopic(topic, partitions)
			brokers := strings.Join(c.Info().Kafka, ",")
			producer, consumer := start(t, client.command, "produce", brokers, topic), start(t, client.command, "consume", brokers, topic)
			sent := 0
			send := func(count int) {
				for range count {
					fmt.Fprintf(producer.input, "k%d-%d\n", sent%keys, sent)
					sent++
					time.Sleep(2 * time.Millisecond) // so that requests are in flight all the while
				}
			}
			send(200)
			consumer.await(t, sent)

			admin := kadm.NewClient(c.Client())
			coordinator := admin.FindGroupCoordinators(withTimeout(t), topic)[topic]
			harness.Must(t, coordinator.Err)
			send(400)
			c.Kill(fmt.Sprintf("broker-%d", coordinator.NodeID))
			send(600)
			acked := producer.await(t, sent)
			read := consumer.await(t, sent)

			log := readLog(t, c)
			for _, e := range append(acked[:len(acked):len(acked)], read...) {
				if log[e.place] != e.value {
					t.Fatalf("the client has %+v, and the log has %q there", e, log[e.place])
				}
			}
			if client.idempotent {
				expectOnceAndInOrder(t, log, sent)
			}
			harness.Eventually(t, func() error { return committedAll(withTimeout(t), admin, len(log)) })
		})
	}
}

func readLog(t *testing.T, c *harness.Cluster) map[place]string {
	client := c.Client(kgo.ConsumeTopics(topic))
	defer client.Close()
	ends, err := kadm.NewClient(client).ListEndOffsets(withTimeout(t), topic)
	harness.Must(t, err)
	harness.Must(t, ends.Error())
	total := 0
	ends.Each(func(end kadm.ListedOffset) { total += int(end.Offset) })
	log := map[place]string{}
	for ctx := withTimeout(t); len(log) < total; {
		fetches := client.PollFetches(ctx)
		harness.Must(t, fetches.Err())
		fetches.EachRecord(func(r *kgo.Record) { log[place{int64(r.Partition), r.Offset}] = string(r.Value) })
	}
	return log
}

func expectOnceAndInOrder(t *testing.T, log map[place]string, sent int) {
	t.Helper()
	if len(log) != sent {
		t.Errorf("%d events were sent, and the log has %d", sent, len(log))
	}
	expectInOrder(t, log)
}

func expectInOrder(t *testing.T, log map[place]string) {
	t.Helper()
	for partition := range int64(partitions) {
		last := -1
		for at := (place{partition, 0}); log[at] != ""; at.offset++ {
			var key, number int
			if fmt.Sscanf(log[at], "k%d-%d", &key, &number); number <= last {
				t.Fatalf("at %+v, event %d follows %d", at, number, last)
			}
			last = number
		}
	}
}

func committedAll(ctx context.Context, admin *kadm.Client, total int) error {
	offsets, err := admin.FetchOffsets(ctx, topic)
	if err != nil {
		return err
	}
	committed := 0
	offsets.Each(func(o kadm.OffsetResponse) { committed += int(max(o.At, 0)) })
	if committed != total {
		return fmt.Errorf("the group has committed %d of %d events", committed, total)
	}
	return nil
}
