package stream

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// A client that talks only to the silent broker cannot be warned, and may then ask that very broker for metadata.
// How many timeouts that costs is the client's own luck, but each producer must get away.
func TestEveryProducerLeavesASilentBroker(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const producers = 16
	c := harness.Start(t, harness.Options{Brokers: 3})
	c.CreateTopic("events", 1)
	var clients []*kgo.Client
	for range producers {
		clients = append(clients, c.Client())
	}
	// sendAll has each producer send one event, and returns how many still wait after some time.
	sendAll := func(overdue time.Duration) (waiting int) {
		results, timeout := make(chan error, producers), time.After(overdue)
		for _, client := range clients {
			client.Produce(t.Context(), &kgo.Record{Topic: "events"}, func(_ *kgo.Record, err error) { results <- err })
		}
		for waiting = producers; waiting > 0; waiting-- {
			select {
			case err := <-results:
				harness.Must(t, err)
			case <-timeout:
				return waiting
			}
		}
		return 0
	}
	if waiting := sendAll(harness.Timeout); waiting > 0 {
		t.Fatalf("%d producers got no answer from a healthy cluster", waiting)
	}

	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: new("events")}}
	leader := must(request.RequestWith(t.Context(), c.Client())).Topics[0].Partitions[0].Leader
	silent := fmt.Sprint("broker-", leader)
	c.Pause(silent)
	defer c.Resume(silent)
	if waiting := sendAll(harness.Timeout); waiting > 0 {
		t.Errorf("%d of %d producers still wait after %v", waiting, producers, harness.Timeout)
	}
}

// A metadataWatch counts a client's requests for Metadata that were never answered.
type metadataWatch struct{ unanswered atomic.Int32 }

func (w *metadataWatch) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, e2e kgo.BrokerE2E) {
	// A new connection hangs at its first request, which is ApiVersions.
	if (key == kmsg.Metadata.Int16() || key == kmsg.ApiVersions.Int16()) && e2e.Err() != nil {
		w.unanswered.Add(1)
	}
}

// These consumers also read from a broker that is well, which tells them to ask for metadata. Each
// asks any broker that it knows. With so many of them, some are certain to ask the silent one.
func TestEveryWarnedConsumerLeavesASilentBrokerBeforeItsTimeout(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const (
		consumers = 64
		width     = 128              // partitions, which is enough for two writers
		timeout   = 10 * time.Second // franz-go's default, for Metadata
	)
	c := harness.Start(t, harness.Options{Brokers: 3})
	c.CreateTopic("events", width)
	producer := c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	var events []*kgo.Record
	for partition := range int32(width) {
		events = append(events, &kgo.Record{Topic: "events", Partition: partition})
	}
	harness.Must(t, producer.ProduceSync(t.Context(), events...).FirstErr())
	clients, watches := make([]*kgo.Client, consumers), make([]metadataWatch, consumers)
	for i := range clients {
		clients[i] = c.Client(kgo.ConsumeTopics("events"), kgo.WithHooks(&watches[i]))
	}
	// readAll returns when each consumer had read some more events.
	readAll := func(count int) []time.Time {
		ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Timeout)
		defer cancel()
		times := make([]time.Time, consumers)
		var reading sync.WaitGroup
		for i, client := range clients {
			reading.Go(func() {
				for read := 0; read < count && ctx.Err() == nil; {
					read += client.PollFetches(ctx).NumRecords()
				}
				times[i] = time.Now()
			})
		}
		reading.Wait()
		harness.Must(t, ctx.Err())
		return times
	}
	readAll(width)

	var partitions []kmsg.MetadataResponseTopicPartition // two, with different leaders
	harness.Eventually(t, func() error {
		request := kmsg.NewPtrMetadataRequest()
		request.Topics = []kmsg.MetadataRequestTopic{{Topic: new("events")}}
		all := must(request.RequestWith(t.Context(), c.Client())).Topics[0].Partitions
		other := slices.IndexFunc(all, func(p kmsg.MetadataResponseTopicPartition) bool { return p.Leader != all[0].Leader })
		if other < 0 {
			return fmt.Errorf("broker %d leads every partition", all[0].Leader)
		}
		partitions = []kmsg.MetadataResponseTopicPartition{all[0], all[other]}
		return nil
	})
	silent := fmt.Sprint("broker-", partitions[0].Leader)
	c.Pause(silent)
	defer c.Resume(silent)
	paused := time.Now()
	// This producer knows only a broker that is well, and starts once that has dropped the silent one.
	well := fmt.Sprint("broker-", partitions[1].Leader)
	harness.Eventually(t, func() error {
		if c.Metrics(well).Sum("tarn_kafka_silence_warnings_total") == 0 {
			return fmt.Errorf("%s has warned nobody", well)
		}
		return nil
	})
	producer = c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.SeedBrokers(c.Node(well).Address))
	harness.Must(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: "events", Partition: partitions[0].Partition}).FirstErr())
	t.Logf("the silent broker's partition took an event after %v", time.Since(paused))

	var verdict error
	for i, at := range readAll(1) {
		took := at.Sub(paused)
		if unanswered := watches[i].unanswered.Load(); took >= timeout && unanswered > 0 {
			verdict = fmt.Errorf("a consumer waited for %v, with %d unanswered requests for metadata", took, unanswered)
		}
	}
	knownbug.Shows(t, verdict)
}
