// Probe is a franz-go producer and consumer on default settings. See ../drive.
//
//	probe create BROKERS TOPIC PARTITIONS
//	probe run BROKERS TOPIC SECONDS
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	gap        = 2 * time.Millisecond
	valueBytes = 600
	lastWait   = 5 * time.Second
)

func main() {
	if len(os.Args) != 5 {
		log.Fatal("the top of bench/sick/probe/main.go has the arguments")
	}
	seeds := kgo.SeedBrokers(strings.Split(os.Args[2], ",")...)
	topic := os.Args[3]
	n := must(strconv.Atoi(os.Args[4]))
	if os.Args[1] == "create" {
		const defaultReplicas = -1
		must(kadm.NewClient(must(kgo.NewClient(seeds))).CreateTopic(context.Background(), int32(n), defaultReplicas, nil, topic))
		return
	}
	go consume(must(kgo.NewClient(seeds, kgo.ConsumerGroup(topic), kgo.ConsumeTopics(topic))))
	go produce(must(kgo.NewClient(seeds)), topic, time.Duration(n)*time.Second)
	time.Sleep(time.Duration(n)*time.Second + lastWait)
}

func produce(client *kgo.Client, topic string, length time.Duration) {
	start := time.Now()
	for due := start; due.Sub(start) < length; due = due.Add(gap) {
		time.Sleep(time.Until(due))
		key := strconv.AppendInt(nil, due.UnixMilli(), 10)
		client.Produce(context.Background(), &kgo.Record{Topic: topic, Key: key, Value: make([]byte, valueBytes)}, nil)
	}
}

func consume(client *kgo.Client) {
	for {
		client.PollFetches(context.Background()).EachRecord(func(r *kgo.Record) {
			fmt.Printf("%s %d %d\n", r.Key, time.Now().UnixMilli(), r.Partition)
		})
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
