package stream

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/harness"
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
	sendAll := func(patience time.Duration) (waiting int) {
		results, timeout := make(chan error, producers), time.After(patience)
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
	if waiting := sendAll(harness.Patience); waiting > 0 {
		t.Fatalf("%d producers got no answer from a healthy cluster", waiting)
	}

	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: new("events")}}
	leader := must(request.RequestWith(t.Context(), c.Client())).Topics[0].Partitions[0].Leader
	silent := fmt.Sprint("broker-", leader)
	c.Pause(silent)
	defer c.Resume(silent)
	if waiting := sendAll(harness.Patience); waiting > 0 {
		t.Errorf("%d of %d producers still wait after %v", waiting, producers, harness.Patience)
	}
}
