// Franz is franz-go with its defaults, as a program like those of test/clients/programs.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	action, brokers, topic := os.Args[1], os.Args[2], os.Args[3]
	options := []kgo.Opt{kgo.SeedBrokers(strings.Split(brokers, ",")...)}
	if action == "consume" {
		options = append(options, kgo.ConsumerGroup(topic), kgo.ConsumeTopics(topic))
	}
	client, err := kgo.NewClient(options...)
	if err != nil {
		log.Fatal(err)
	}

	ctx := context.Background()
	for action == "consume" {
		client.PollFetches(ctx).EachRecord(func(r *kgo.Record) { show(r, nil) })
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		key, _, _ := strings.Cut(lines.Text(), "-")
		client.Produce(ctx, &kgo.Record{Topic: topic, Key: []byte(key), Value: []byte(lines.Text())}, show)
	}
	if err := client.Flush(ctx); err != nil {
		log.Fatal(err)
	}
}

func show(r *kgo.Record, err error) {
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d %d %s\n", r.Partition, r.Offset, r.Value)
}
