package clients

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// A backlog is large and old enough for its replay to be sent to a spare.
const backlogEvents, backlogEventBytes, backlogAge = 3600, 10_000, 16 * time.Second

// A backlog is a topic of one partition, whose events begin with their offset.
type backlog struct {
	topic  string
	client *kgo.Client
	sent   int
}

func (b *backlog) send(t *testing.T, count int) {
	var records []*kgo.Record
	for range count {
		value := fmt.Sprint(b.sent, "-", strings.Repeat("x", backlogEventBytes))
		records = append(records, &kgo.Record{Topic: b.topic, Value: []byte(value)})
		b.sent++
	}
	harness.Must(t, b.client.ProduceSync(withTimeout(t), records...).FirstErr())
}

func (b *backlog) expectRead(t *testing.T, consumer *program) {
	t.Helper()
	for i, e := range consumer.await(t, b.sent) {
		if e.offset != int64(i) || !strings.HasPrefix(e.value, fmt.Sprint(i, "-")) {
			t.Fatalf("event %d is %.10q at offset %d", i, e.value, e.offset)
		}
	}
}

// consumeWithFranz is franz-go as a program.
func consumeWithFranz(t *testing.T, c *harness.Cluster, topic string) *program {
	p := &program{}
	// A test program has no list of its modules, from which franz-go would learn its version.
	client := c.Client(kgo.ConsumeTopics(topic), kgo.SoftwareNameAndVersion("kgo", "v1.22.5"))
	go func() {
		for t.Context().Err() == nil {
			client.PollFetches(t.Context()).EachRecord(func(r *kgo.Record) {
				p.mu.Lock()
				defer p.mu.Unlock()
				p.printed = append(p.printed, event{place{int64(r.Partition), r.Offset}, string(r.Value)})
			})
		}
	}()
	return p
}

// writerAndSpare names the two brokers. The topics are small, so they share one lane.
func writerAndSpare(t *testing.T, c *harness.Cluster) (writer, spare string) {
	topics, err := kadm.NewClient(c.Client()).ListTopics(withTimeout(t))
	harness.Must(t, err)
	leader := topics["calm"].Partitions[0].Leader
	return fmt.Sprint("broker-", leader), fmt.Sprint("broker-", 1-leader)
}

func TestAReplayGoesToASpareAndBackAndOutlivesTheSpare(t *testing.T) {
	tier.Outside(t)
	for name, command := range map[string][]string{
		"java":       java(t, "programs/Client.java"),
		"librdkafka": {installed(t, "bin/python"), "programs/with_librdkafka.py"},
		"franz-go":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Brokers: 2})
			consume := func(b *backlog) *program {
				if command == nil {
					return consumeWithFranz(t, c, b.topic)
				}
				return start(t, command, "consume", c.Info().Kafka[0], b.topic)
			}
			moves := func(to string) float64 { return c.Sum(up.Broker, "tarn_kafka_replay_moves_total", "role", to) }
			served := func(broker string) float64 { return c.Metrics(broker).Sum("tarn_read_served_bytes_total") }

			calm, stormy := &backlog{topic: "calm", client: c.Client()}, &backlog{topic: "stormy", client: c.Client()}
			for _, b := range []*backlog{calm, stormy} {
				c.CreateTopic(b.topic, 1)
				b.send(t, backlogEvents)
			}
			// Each send is an entry, and a new reader of the lane begins with only the newest few.
			for filled, entries := time.Now(), 0; time.Since(filled) < backlogAge || entries < 40; entries++ {
				calm.send(t, 1)
			}

			writer, spare := writerAndSpare(t, c)
			consumer := consume(calm)
			harness.Eventually(t, func() error {
				calm.send(t, 1)
				if moves("spare") == 0 || moves("writer") == 0 || served(spare) == 0 || served(writer) == 0 {
					return fmt.Errorf("%v moves to the spare and %v back; it served %v bytes", moves("spare"), moves("writer"), served(spare))
				}
				return nil
			})
			calm.send(t, 1)
			calm.expectRead(t, consumer)

			before := moves("spare")
			consumer = consume(stormy)
			harness.Eventually(t, func() error {
				stormy.send(t, 1)
				if moves("spare") == before {
					return fmt.Errorf("it has not been sent to the spare")
				}
				return nil
			})
			c.Kill(spare)
			stormy.send(t, 1)
			stormy.expectRead(t, consumer)
		})
	}
}
