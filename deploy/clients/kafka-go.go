//go:build ignore

// A kafka-go producer to copy. `kafka-go BROKERS TOPIC` sends each line of its input.
package main

import (
	"bufio"
	"bytes"
	"context"
	"log"
	"os"
	"strings"
	"time"

	"github.com/segmentio/kafka-go"
)

// A partition takes one batch in each round trip to the store. This fits the default max.message.bytes of a topic.
// For more throughput, raise both.
const batchBytes = 1_000_000

func main() {
	writer := &kafka.Writer{
		Addr:         kafka.TCP(strings.Split(os.Args[1], ",")...),
		Topic:        os.Args[2],
		RequiredAcks: kafka.RequireAll,
		MaxAttempts:  30, // it asks where partitions are only every few seconds

		// It never joins the batches that wait, so it must not close them faster than they are acknowledged.
		BatchBytes:   batchBytes,
		BatchSize:    100_000,
		BatchTimeout: time.Second,

		Async:      true, // nothing then bounds its queue
		Completion: func(_ []kafka.Message, err error) { check(err) },
	}
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		check(writer.WriteMessages(context.Background(), kafka.Message{Value: bytes.Clone(lines.Bytes())}))
	}
	check(lines.Err())
	check(writer.Close())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
