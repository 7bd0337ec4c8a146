package main

import (
	"context"
	"log"
	"time"

	"github.com/segmentio/kafka-go"
)

func produceWithKafkaGo(brokers []string, topic string) {
	writer := &kafka.Writer{
		Addr: kafka.TCP(brokers...), Topic: topic, Balancer: kafka.Murmur2Balancer{},
		RequiredAcks: kafka.RequireAll, BatchTimeout: 50 * time.Millisecond, Async: true,
		MaxAttempts: 30, // it asks where partitions are only every few seconds
		Completion: func(messages []kafka.Message, err error) {
			check(err)
			for _, m := range messages {
				show(m.Partition, m.Offset, m.Value)
			}
		},
	}
	for key, line := range input() {
		check(writer.WriteMessages(context.Background(), kafka.Message{Key: []byte(key), Value: []byte(line)}))
	}
	check(writer.Close())
}

func consumeWithKafkaGo(brokers []string, topic string) {
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: brokers, Topic: topic, GroupID: topic, CommitInterval: time.Second})
	for {
		if m, err := reader.ReadMessage(context.Background()); err != nil {
			log.Print(err)
		} else {
			show(m.Partition, m.Offset, m.Value)
		}
	}
}
