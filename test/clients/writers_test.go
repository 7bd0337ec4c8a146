package clients

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// A trial is one client's producer and consumer, on a cluster of their own.
type trial struct {
	*testing.T
	cluster            *harness.Cluster
	producer, consumer *program
	keys, sent         int
}

func startTrial(t *testing.T, c *harness.Cluster, command []string, keys int) *trial {
	brokers := strings.Join(c.Info().Kafka, ",")
	return &trial{
		T: t, cluster: c, keys: keys,
		producer: start(t, command, "produce", brokers, topic),
		consumer: start(t, command, "consume", brokers, topic),
	}
}

func (r *trial) send(count int) {
	for range count {
		fmt.Fprintf(r.producer.input, "k%d-%d\n", r.sent%r.keys, r.sent)
		r.sent++
		time.Sleep(2 * time.Millisecond) // so that requests are in flight all the while
	}
}

// sendUntil keeps events flowing while it waits for a condition.
func (r *trial) sendUntil(what string, holds func() bool) {
	r.Helper()
	for ctx := withTimeout(r.T); !holds(); r.send(100) {
		if ctx.Err() != nil {
			r.Fatalf("still waiting until %s", what)
		}
	}
}

// finish checks the log against what the client was told.
func (r *trial) finish() {
	r.Helper()
	acked := r.producer.await(r.T, r.sent)
	read := r.consumer.await(r.T, r.sent)
	log := readLog(r.T, r.cluster)
	for _, e := range append(acked[:len(acked):len(acked)], read...) {
		if log[e.place] != e.value {
			r.Fatalf("the client has %+v, and the log has %q there", e, log[e.place])
		}
	}
	expectOnceAndInOrder(r.T, log, r.sent)
}

// test/sim does the same with franz-go, and bench/moves times all seven clients.
func TestClientsCarryOnWhileASpareIsRecruited(t *testing.T) {
	tier.Outside(t)
	for name, command := range map[string][]string{
		"java":       java(t, "programs/Client.java"),
		"librdkafka": {installed(t, "bin/python"), "programs/with_librdkafka.py"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Brokers: 3, Flags: map[up.Role][]string{up.Broker: {"--writer-events", "5"}}})
			c.CreateTopic(topic, partitions)
			r := startTrial(t, c, command, keys)
			r.send(2)
			r.consumer.await(t, r.sent)

			asker := c.Client()
			r.sendUntil("all three brokers write", func() bool {
				routes, err := kmsg.NewPtrMetadataRequest().RequestWith(withTimeout(t), asker)
				harness.Must(t, err)
				leaders := map[int32]bool{}
				for _, p := range routes.Topics[0].Partitions {
					leaders[p.Leader] = true
				}
				return len(leaders) == 3
			})
			r.send(1000)
			r.finish()
		})
	}
}

func TestAStarvedLibrdkafkaGetsMoreConnectionsAndKeepsItsOrder(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 3, StoreProfile: "standard"})
	c.CreateTopic(topic, 400)
	r := startTrial(t, c, []string{installed(t, "bin/python"), "programs/with_librdkafka.py"}, 2000)
	r.sendUntil("it has many connections", func() bool { return c.Sum(up.Broker, "tarn_kafka_connections") > 25 })
	r.send(500)
	c.Kill("broker-0")
	r.send(1000)
	r.finish()
}
