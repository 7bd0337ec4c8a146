package clients

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// Every broker is a writer, so the lanes of one that goes move to brokers that have some already.
func TestKafkaJSLosesNothingOfSendsThatSpanBrokersAsTheyComeAndGo(t *testing.T) {
	tier.Outside(t)
	for _, idempotent := range []bool{true, false} {
		t.Run(fmt.Sprint("idempotent=", idempotent), func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Brokers: 3, Flags: map[up.Role][]string{up.Broker: {"--writers", "all"}}})
			c.CreateTopic(topic, partitions)
			producer := start(t, []string{"node", "programs/plain_kafkajs.js"},
				strings.Join(c.Info().Kafka, ","), topic, fmt.Sprint(partitions), fmt.Sprint(idempotent))

			sent := 0
			// The fault comes when one send has resolved, and others are still to be made.
			sendThrough := func(fault func()) {
				const sends = 4
				before := sent
				for ; sent < before+sends*partitions; sent++ {
					fmt.Fprintf(producer.input, "k0-%d\n", sent)
				}
				producer.await(t, before+partitions)
				fault()
				producer.await(t, sent)
			}
			for _, stop := range []func(string){c.Drain, c.Kill} {
				for _, name := range []string{"broker-0", "broker-1", "broker-2"} {
					sendThrough(func() { stop(name) })
					sendThrough(func() { c.Restart(name) })
				}
			}

			log := readLog(t, c)
			for _, e := range producer.await(t, sent) {
				if log[e.place] != e.value {
					t.Fatalf("the client has %+v, and the log has %q there", e, log[e.place])
				}
			}
			if idempotent {
				expectOnceAndInOrder(t, log, sent)
			}
		})
	}
}

// KafkaJS sets an offset by joining the group and seeking. If that commit is refused, it drops the seek and reports success.
func TestKafkaJSSetsTheOffsetsOfAGroupThatHasMoved(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1})
	c.CreateTopic(topic, 1)
	// By another name, so that it connects to the coordinator afresh, and without ApiVersions.
	seed := strings.Replace(c.Info().Kafka[0], "127.0.0.1", "localhost", 1)
	admin := start(t, []string{"node", "programs/reset_kafkajs.js"}, seed, topic)
	fmt.Fprintln(admin.input, 9)
	admin.await(t, 1)
	c.Kill("broker-0")
	c.Restart("broker-0")
	fmt.Fprintln(admin.input, 5)
	for _, e := range admin.await(t, 2) {
		if fmt.Sprint(e.offset) != e.value {
			t.Errorf("the offset was set to %s, and is %d", e.value, e.offset)
		}
	}
}

// KafkaJS commits a seek at once, and drops it without a word if that is refused.
func TestKafkaJSSeeksJustAfterItHasReconnected(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1})
	c.CreateTopic(topic, 1)
	harness.Must(t, c.Client().ProduceSync(withTimeout(t), &kgo.Record{Topic: topic}).FirstErr())
	consumer := start(t, []string{"node", "programs/seek_kafkajs.js"}, c.Info().Kafka[0], topic)
	consumer.await(t, 1)
	for seeks := range 3 {
		fmt.Fprintln(consumer.input)
		consumer.await(t, 2+seeks)
	}
}
