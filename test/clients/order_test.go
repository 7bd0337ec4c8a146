package clients

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// As with Kafka, some of its events may fail at a move. None may be overtaken.
func TestJavaWithoutIdempotenceOrRetriesKeepsItsOrderAsBrokersComeAndGo(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 3})
	c.CreateTopic(topic, partitions)
	producer := start(t, java(t, "programs/Unsequenced.java"), strings.Join(c.Info().Kafka, ","), topic)
	sent := 0
	send := func(count int) {
		for range count {
			fmt.Fprintf(producer.input, "k%d-%d\n", sent%keys, sent)
			sent++
			time.Sleep(time.Millisecond) // so that requests are in flight all the while
		}
	}
	sendDuring := func(move func() error) {
		moved := make(chan error, 1)
		go func() { moved <- move() }()
		for len(moved) == 0 {
			send(100)
		}
		harness.Must(t, <-moved)
		send(2000)
	}
	send(keys)
	producer.await(t, sent)
	for round := range 9 {
		name := fmt.Sprint("broker-", round%3)
		sendDuring(func() error { return c.Up.Drain(name) })
		sendDuring(func() error {
			if err := c.Up.Release(name); err != nil {
				return err
			}
			return c.Up.WaitReady(withTimeout(t), name)
		})
	}

	answers, log := producer.await(t, sent), readLog(t, c)
	failed := 0
	for _, e := range answers {
		if e.offset < 0 {
			failed++
		} else if log[e.place] != e.value {
			t.Fatalf("the client has %+v, and the log has %q there", e, log[e.place])
		}
	}
	t.Logf("%d of %d events failed", failed, sent)
	if failed > sent/2 {
		t.Error("too few events were written to show anything")
	}
	expectInOrder(t, log)
}

// Two producers of each kind write the same partitions, one from a zone and one from none. Retries may repeat
// and reorder their events, as in Kafka. But none may fail, and a producer that has been refused must be served again.
func TestClientsWithoutIdempotenceCarryOnThroughMovesAndKills(t *testing.T) {
	tier.Outside(t)
	for _, client := range stockClients(t) {
		if !slices.Contains([]string{"librdkafka", "kafka-python", "kafkajs-across-brokers", "kafka-go"}, client.name) {
			continue
		}
		t.Run(client.name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Brokers: 4, Zones: []string{"a", "b"}})
			c.CreateTopic(topic, partitions)
			var producers []*program
			for _, id := range []string{"billing,zone=a", "billing"} {
				command := slices.Concat([]string{"env", "NO_IDEMPOTENCE=1", "CLIENT_ID=" + id}, client.command)
				producers = append(producers, start(t, command, "produce", strings.Join(c.Info().Kafka, ","), topic))
			}
			sent := 0
			send := func(count int) {
				for range count {
					for i, p := range producers {
						fmt.Fprintf(p.input, "k%d-%d-%d\n", sent%keys, sent, i)
					}
					sent++
					time.Sleep(4 * time.Millisecond) // so that requests are in flight all the while
				}
			}
			sendDuring := func(move func() error) {
				moved := make(chan error, 1)
				go func() { moved <- move() }()
				for len(moved) == 0 {
					send(25)
				}
				harness.Must(t, <-moved)
				send(keys)
				for _, p := range producers {
					p.await(t, sent)
				}
			}
			bringBack := func(name string) func() error {
				return func() error {
					if err := c.Up.Release(name); err != nil {
						return err
					}
					return c.Up.WaitReady(withTimeout(t), name)
				}
			}
			sendDuring(func() error { return nil })
			sendDuring(func() error { return c.Up.Drain("broker-0") })
			sendDuring(func() error { return c.Up.Hold("broker-2") }) // zone a has no broker now
			sendDuring(bringBack("broker-0"))
			sendDuring(func() error { return c.Up.Hold("broker-1") })
			sendDuring(bringBack("broker-2"))

			log := readLog(t, c)
			for _, p := range producers {
				for _, e := range p.await(t, sent) {
					if log[e.place] != e.value {
						t.Fatalf("the client has %+v, and the log has %q there", e, log[e.place])
					}
				}
			}
			t.Logf("%d events were sent, and the log has %d", len(producers)*sent, len(log))
		})
	}
}
