package clients

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The new topic knows no producer, just as an old one does after a quiet day or a restore.
func TestProducersCarryOnInATopicThatIsMadeAgain(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	commands := map[string][]string{
		"java":         java(t, "programs/Client.java"),
		"librdkafka":   {installed(t, "bin/python"), "programs/with_librdkafka.py"},
		"kafka-python": {installed(t, "bin/python"), "programs/with_kafka_python.py"},
		"kafkajs":      {"node", "programs/with_kafkajs.js"},
		"sarama":       {installed(t, "bin/go-clients"), "sarama"},
	}
	const partitions, events = 4, 40
	c := harness.Start(t, harness.Options{})
	c.CreateTopic(topic, partitions)
	producers := map[string]*program{}
	for name, command := range commands {
		producers[name] = start(t, command, "produce", strings.Join(c.Info().Kafka, ","), topic)
	}
	send := func(round int) {
		for name, p := range producers {
			for i := range events {
				fmt.Fprintf(p.input, "k%d-%s-%d\n", i, name, round)
			}
		}
		for _, p := range producers {
			p.await(t, (round+1)*events)
		}
	}

	send(0)
	_, err := kadm.NewClient(c.Client()).DeleteTopic(withTimeout(t), topic)
	harness.Must(t, err)
	c.CreateTopic(topic, partitions)
	send(1)

	log := readLog(t, c)
	if len(log) != len(producers)*events {
		t.Errorf("%d events were sent, and the log has %d", len(producers)*events, len(log))
	}
	for name, p := range producers {
		for _, e := range p.await(t, 2*events)[events:] {
			if log[e.place] != e.value {
				t.Fatalf("%s has %+v, and the log has %q there", name, e, log[e.place])
			}
		}
	}
}
