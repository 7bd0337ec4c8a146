package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/dev/up"
)

const (
	positions = "driver_positions"
	orders    = "order_events"

	partitions = 8
	eventsPerS = 1000
	// Every orderEvery-th event is an order.
	orderEvery = 10
	feedPeriod = 20 * time.Millisecond
	// retention keeps a demo that is left running from filling the disk.
	retention = time.Hour
)

// A feeder produces two of Larkfield's topics.
type feeder struct {
	client *kgo.Client
	feeds  map[string]*larkfield.Feed
}

func newFeeder(ctx context.Context, info up.Info) (*feeder, error) {
	client, err := kgo.NewClient(kgo.SeedBrokers(info.Kafka...))
	if err != nil {
		return nil, err
	}
	f := &feeder{client: client, feeds: map[string]*larkfield.Feed{}}
	types := map[string]sr.SchemaType{positions: sr.TypeJSON, orders: sr.TypeAvro}
	for _, topic := range larkfield.Topics(larkfield.PeakPartitions) {
		schemaType, wanted := types[topic.Name]
		if !wanted {
			continue
		}
		if err := f.add(ctx, info.Registry, topic, schemaType); err != nil {
			client.Close()
			return nil, fmt.Errorf("setting up %s: %w", topic.Name, err)
		}
	}
	return f, nil
}

func (f *feeder) add(ctx context.Context, url string, topic larkfield.Topic, schemaType sr.SchemaType) error {
	settings := map[string]*string{"retention.ms": new(fmt.Sprint(retention.Milliseconds()))}
	if _, err := kadm.NewClient(f.client).CreateTopic(ctx, partitions, -1, settings, topic.Name); err != nil && !errors.Is(err, kerr.TopicAlreadyExists) {
		return err
	}
	registry, err := sr.NewClient(sr.URLs(url))
	if err != nil {
		return err
	}
	id, err := registry.RegisterSchema(ctx, topic.Name+"-value", sr.Schema{Schema: topic.Schema, Type: schemaType}, -1, -1)
	topic.Partitions = partitions
	f.feeds[topic.Name] = larkfield.NewFeed(topic, rand.Uint64(), id)
	return err
}

// run produces until ctx ends or an event is refused.
func (f *feeder) run(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	ticker := time.NewTicker(feedPeriod)
	defer ticker.Stop()
	var source larkfield.Source
	var sent uint32
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
		}
		for range eventsPerS * feedPeriod / time.Second {
			topic, now := positions, time.Now()
			if sent++; sent%orderEvery == 0 {
				topic = orders
			}
			e := source.Make(f.feeds[topic], larkfield.ID{N: sent}, now.UnixMilli())
			record := &kgo.Record{Topic: topic, Timestamp: now, Key: bytes.Clone(e.Key), Value: bytes.Clone(e.Value)}
			f.client.Produce(ctx, record, func(_ *kgo.Record, err error) {
				if err != nil {
					fail(fmt.Errorf("producing to %s: %w", topic, err))
				}
			})
		}
	}
}

// follow reads both topics in a consumer group, so that there is a lag to look at.
func follow(ctx context.Context, info up.Info) error {
	client, err := kgo.NewClient(kgo.SeedBrokers(info.Kafka...), kgo.ConsumerGroup("dispatch"), kgo.ConsumeTopics(positions, orders))
	if err != nil {
		return err
	}
	defer client.Close()
	for ctx.Err() == nil {
		client.PollFetches(ctx) // the client retries whatever fails
	}
	return context.Cause(ctx)
}
