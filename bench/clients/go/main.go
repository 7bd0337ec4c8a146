// franz-go, Sarama and kafka-go. See ../run for the arguments and the output.
package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/IBM/sarama"
	"github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
)

var ctx = context.Background()

func now() int64 { return time.Now().UnixMicro() }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func report(err error) {
	if err != nil {
		fmt.Println("error", err)
	}
}

func main() {
	a := os.Args[1:]
	if a[1] == "produce" {
		produce(a[0], a[2], a[3], int64(must(strconv.Atoi(a[4]))))
	} else {
		consume(a[0], a[2], a[3], a[4], a[5])
	}
}

func produce(client, boot, topic string, rate int64) {
	tails := bytes.Split(bytes.TrimSpace(must(os.ReadFile(os.Getenv("EVENTS")))), []byte("\n"))
	var send func(key, value []byte)
	switch client {
	case "franz-go":
		c := must(kgo.NewClient(kgo.SeedBrokers(boot)))
		send = func(k, v []byte) {
			c.Produce(ctx, &kgo.Record{Topic: topic, Key: k, Value: v}, func(_ *kgo.Record, err error) { report(err) })
		}
	case "sarama":
		p := must(sarama.NewAsyncProducer([]string{boot}, sarama.NewConfig()))
		go func() {
			for e := range p.Errors() {
				report(e)
			}
		}()
		send = func(k, v []byte) {
			p.Input() <- &sarama.ProducerMessage{Topic: topic, Key: sarama.ByteEncoder(k), Value: sarama.ByteEncoder(v)}
		}
	case "kafka-go": // up to 50,000 callers wait in WriteMessages, with one event each
		w := &kafka.Writer{Addr: kafka.TCP(boot), Topic: topic, RequiredAcks: kafka.RequireAll} // by default it would not wait for any
		callers := make(chan struct{}, 50000)
		send = func(k, v []byte) {
			callers <- struct{}{}
			go func() { report(w.WriteMessages(ctx, kafka.Message{Key: k, Value: v})); <-callers }()
		}
	}
	start := now()
	for i := int64(0); ; i++ {
		due := now()
		if rate > 0 {
			due = start + i*1e6/rate
			time.Sleep(time.Duration(due-now()) * time.Microsecond)
		}
		send(fmt.Appendf(nil, "drv_%d", i%10000), append(fmt.Appendf(make([]byte, 0, 360), `{"sent_us":%d`, due), tails[int(i)%len(tails)]...))
	}
}

type counter struct {
	sync.Mutex
	mode     string
	start, n int64
	out      []byte
}

func (c *counter) add(value []byte) int64 {
	c.Lock()
	defer c.Unlock()
	if c.n++; c.n == 1 {
		fmt.Println("first", now()-c.start)
	}
	if c.mode == "latency" {
		c.out = fmt.Appendf(c.out, "seen %s %d\n", value[11:27], now())
	}
	return c.n
}

func (*counter) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (*counter) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (c *counter) ConsumeClaim(s sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for m := range claim.Messages() {
		n := c.add(m.Value)
		s.MarkMessage(m, "")
		if c.mode == "event" || c.mode == "poll" && n%500 == 0 {
			s.Commit()
		}
	}
	return nil
}

func consume(client, boot, topic, group, mode string) {
	c := &counter{mode: mode, start: now()}
	auto := mode == "default" || mode == "latency"
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			c.Lock()
			fmt.Printf("%scount %d %d\n", c.out, c.n, now())
			c.out = c.out[:0]
			c.Unlock()
		}
	}()
	switch client {
	case "franz-go":
		options := []kgo.Opt{kgo.SeedBrokers(boot), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic)}
		if !auto {
			options = append(options, kgo.DisableAutoCommit())
		}
		k := must(kgo.NewClient(options...))
		for {
			k.PollFetches(ctx).EachRecord(func(r *kgo.Record) {
				c.add(r.Value)
				if mode == "event" {
					report(k.CommitRecords(ctx, r))
				}
			})
			if mode == "poll" {
				report(k.CommitUncommittedOffsets(ctx))
			}
		}
	case "sarama":
		config := sarama.NewConfig()
		config.Consumer.Offsets.Initial, config.Consumer.Offsets.AutoCommit.Enable = sarama.OffsetOldest, auto
		g := must(sarama.NewConsumerGroup([]string{boot}, group, config))
		for {
			report(g.Consume(ctx, []string{topic}, c))
			time.Sleep(time.Second)
		}
	case "kafka-go":
		r := kafka.NewReader(kafka.ReaderConfig{Brokers: []string{boot}, Topic: topic, GroupID: group})
		var held []kafka.Message
		for mode != "poll" { // ReadMessage commits each event
			c.add(must(r.ReadMessage(ctx)).Value)
		}
		for {
			m := must(r.FetchMessage(ctx))
			c.add(m.Value)
			if held = append(held, m); len(held) == 500 {
				report(r.CommitMessages(ctx, held...))
				held = held[:0]
			}
		}
	}
}
