package clients

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// Every broker goes away at once, with requests in flight. The programs end at the first event that fails.
func TestClientsCarryOnThroughAnUpgrade(t *testing.T) {
	tier.Outside(t)
	for _, client := range stockClients(t) {
		// What docs/operate/upgrading.md asks of these two.
		switch client.name {
		case "sarama":
			client.command = []string{installed(t, "bin/go-clients"), "sarama-through-a-pause"}
		case "kafka-python":
			client.command = append([]string{"env", "NO_BROKER_RUNS=1"}, client.command...)
		}
		t.Run(client.name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Release: "ed0a052", Brokers: 2})
			c.UpgradeCatalog()
			c.CreateTopic(topic, partitions)
			brokers := strings.Join(c.Info().Kafka, ",")
			producer, consumer := start(t, client.command, "produce", brokers, topic), start(t, client.command, "consume", brokers, topic)
			sent := 0
			send := func() {
				_, _ = fmt.Fprintf(producer.input, "k%d-%d\n", sent%keys, sent) // await tells if the program has ended
				sent++
				time.Sleep(10 * time.Millisecond)
			}
			for range 100 {
				send()
			}
			consumer.await(t, sent)

			c.Install("broker-0", "broker-1")
			upgraded := make(chan error, 1)
			go func() { upgraded <- c.Command("upgrade").Run() }()
			for len(upgraded) == 0 {
				send()
			}
			harness.Must(t, <-upgraded)
			for range 100 {
				send()
			}
			acked := producer.await(t, sent)
			read := consumer.await(t, sent)

			log := readLog(t, c)
			for _, e := range append(acked[:len(acked):len(acked)], read...) {
				// That such an event is in the log, once, is checked below.
				isImplicit := client.idempotent && e.offset == -1
				if log[e.place] != e.value && !isImplicit {
					t.Fatalf("the client has %+v, and the log has %q there", e, log[e.place])
				}
			}
			if client.idempotent {
				expectOnceAndInOrder(t, log, sent)
			}
			admin := kadm.NewClient(c.Client())
			harness.Eventually(t, func() error { return committedAll(withTimeout(t), admin, len(log)) })
		})
	}
}
