package clients

import (
	"fmt"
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
			return c.Up.WaitReady(patiently(t), name)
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
