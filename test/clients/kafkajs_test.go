package clients

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/lab/up"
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
