package main

import (
	"context"
	"log"
	"time"

	"github.com/IBM/sarama"
)

func produceWithSarama(brokers []string, topic string) {
	produce(sarama.NewConfig(), brokers, topic)
}

// produceThroughAPause outlasts a time in which no broker answers. Sarama fails an idempotent batch
// when it finds no leader for it, however many retries the batch has left, and by default it looks for 750 ms.
func produceThroughAPause(brokers []string, topic string) {
	config := sarama.NewConfig()
	config.Metadata.Retry.Max, config.Metadata.Retry.Backoff = 50, 500*time.Millisecond
	produce(config, brokers, topic)
}

func produce(config *sarama.Config, brokers []string, topic string) {
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	// The default, three tries in 300 ms, is over before any cluster has noticed a death.
	config.Producer.Retry.Max, config.Producer.Retry.Backoff = 50, 500*time.Millisecond
	config.Producer.Return.Successes = true
	producer, err := sarama.NewAsyncProducer(brokers, config)
	check(err)
	go func() {
		for key, line := range input() {
			producer.Input() <- &sarama.ProducerMessage{Topic: topic, Key: sarama.StringEncoder(key), Value: sarama.ByteEncoder(line)}
		}
		producer.AsyncClose()
	}()
	go func() {
		for err := range producer.Errors() {
			log.Fatal(err)
		}
	}()
	for m := range producer.Successes() {
		show(int(m.Partition), m.Offset, m.Value.(sarama.ByteEncoder))
	}
}

func consumeWithSarama(brokers []string, topic string) {
	config := sarama.NewConfig()
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	group, err := sarama.NewConsumerGroup(brokers, topic, config)
	check(err)
	for {
		if err := group.Consume(context.Background(), []string{topic}, printer{}); err != nil {
			log.Print(err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

type printer struct{}

func (printer) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (printer) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (printer) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for m := range claim.Messages() {
		show(int(m.Partition), m.Offset, m.Value)
		session.MarkMessage(m, "")
	}
	return nil
}
