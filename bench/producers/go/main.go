// This program drives franz-go, Sarama and kafka-go. It is a module of its own, so
// that Tarn does not depend on the last two. See ../run for what a producer does.
package main

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/IBM/sarama"
	"github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
)

type job struct {
	broker, topic string
	rate          int
	value         []byte
	settings      []string
}

func main() {
	rate, err := strconv.Atoi(os.Args[4])
	check(err)
	j := job{broker: os.Args[2], topic: os.Args[3], rate: rate, value: []byte(os.Args[5]), settings: os.Args[6:]}
	map[string]func(){"franz-go": j.withFranzGo, "sarama": j.withSarama, "kafka-go": j.withKafkaGo}[os.Args[1]]()
}

// applySettings gives the flags that a client has defined their values.
func (j job) applySettings() {
	for _, setting := range j.settings {
		check(flag.CommandLine.Parse([]string{"-" + setting}))
	}
}

// keys yields each event's number once it is due.
func (j job) keys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		fmt.Println("begun")
		began := time.Now()
		for number := 0; ; number++ {
			time.Sleep(time.Until(began.Add(time.Duration(number) * time.Second / time.Duration(j.rate))))
			if !yield([]byte(strconv.Itoa(number))) {
				return
			}
		}
	}
}

func show(key []byte, partition int, offset int64) {
	number, err := strconv.Atoi(string(key))
	check(err)
	if number%23 == 0 {
		fmt.Println(number, partition, offset)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (j job) withFranzGo() {
	options := []kgo.Opt{kgo.SeedBrokers(j.broker)}
	buffered := flag.Int("MaxBufferedRecords", 0, "")
	j.applySettings()
	if *buffered > 0 {
		options = append(options, kgo.MaxBufferedRecords(*buffered))
	}
	client, err := kgo.NewClient(options...)
	check(err)
	for key := range j.keys() {
		client.Produce(context.Background(), &kgo.Record{Topic: j.topic, Key: key, Value: j.value}, func(r *kgo.Record, err error) {
			check(err)
			show(r.Key, int(r.Partition), r.Offset)
		})
	}
}

func (j job) withSarama() {
	j.applySettings()
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	producer, err := sarama.NewAsyncProducer([]string{j.broker}, config)
	check(err)
	go func() { log.Fatal(<-producer.Errors()) }()
	go func() {
		for m := range producer.Successes() {
			show(m.Key.(sarama.ByteEncoder), int(m.Partition), m.Offset)
		}
	}()
	for key := range j.keys() {
		producer.Input() <- &sarama.ProducerMessage{Topic: j.topic, Key: sarama.ByteEncoder(key), Value: sarama.ByteEncoder(j.value)}
	}
}

// By default kafka-go asks for no acknowledgement, and then there would be nothing to time.
func (j job) withKafkaGo() {
	// Its own queue has no bound.
	const mostWaiting = 200_000
	waiting := make(chan struct{}, mostWaiting)
	writer := &kafka.Writer{
		Addr: kafka.TCP(j.broker), Topic: j.topic, Balancer: kafka.Murmur2Balancer{}, RequiredAcks: kafka.RequireAll, Async: true,
		Completion: func(messages []kafka.Message, err error) {
			check(err)
			for _, m := range messages {
				show(m.Key, m.Partition, m.Offset)
				<-waiting
			}
		},
	}
	flag.IntVar(&writer.BatchSize, "BatchSize", 0, "")
	flag.Int64Var(&writer.BatchBytes, "BatchBytes", 0, "")
	flag.DurationVar(&writer.BatchTimeout, "BatchTimeout", 0, "")
	j.applySettings()
	for key := range j.keys() {
		waiting <- struct{}{}
		check(writer.WriteMessages(context.Background(), kafka.Message{Key: key, Value: j.value}))
	}
}
