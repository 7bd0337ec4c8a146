// Single measures one stock producer that sends one event at a time, and waits for
// each answer, on a cluster that is otherwise idle.
//
//	tarn up &
//	go run ./bench/single [-broker HOST:PORT] [-events N]
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

var (
	broker = flag.String("broker", "127.0.0.1:9092", "any broker")
	events = flag.Int("events", 300, "how many to time")
)

const warmUpEvents = 5

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	topic := fmt.Sprint("single-", time.Now().UnixNano())
	producer, err := kgo.NewClient(kgo.SeedBrokers(*broker), kgo.DefaultProduceTopic(topic))
	if err != nil {
		return err
	}
	defer producer.Close()
	if _, err := kadm.NewClient(producer).CreateTopic(ctx, 1, -1, nil, topic); err != nil {
		return err
	}
	consumer, err := kgo.NewClient(kgo.SeedBrokers(*broker), kgo.ConsumeTopics(topic))
	if err != nil {
		return err
	}
	defer consumer.Close()

	total := warmUpEvents + *events
	arrivals := make(chan time.Time, total)
	go func() {
		for fetches := consumer.PollFetches(ctx); !fetches.IsClientClosed(); fetches = consumer.PollFetches(ctx) {
			fetches.EachRecord(func(*kgo.Record) { arrivals <- time.Now() })
		}
	}()

	var sent []time.Time
	var toAck, toConsume []time.Duration
	for range total {
		began := time.Now()
		if err := producer.ProduceSync(ctx, kgo.SliceRecord(make([]byte, 600))).FirstErr(); err != nil {
			return err
		}
		sent = append(sent, began)
		toAck = append(toAck, time.Since(began))
	}
	for _, began := range sent {
		toConsume = append(toConsume, (<-arrivals).Sub(began))
	}
	report("send to ack", toAck[warmUpEvents:])
	report("send to consume", toConsume[warmUpEvents:])
	return nil
}

func report(what string, times []time.Duration) {
	slices.Sort(times)
	fmt.Printf("%-16s p50 %d ms, p99 %d ms\n", what, times[len(times)/2].Milliseconds(), times[len(times)*99/100].Milliseconds())
}
