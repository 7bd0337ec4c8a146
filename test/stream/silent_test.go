package stream

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// A client that talks only to the silent broker cannot be warned, and may then ask that very broker for metadata.
func TestASilentBrokerCostsAProducerOneTimeoutAtMost(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const producers, oneTimeout = 16, 20*time.Second + 5*time.Second // franz-go's, and time to move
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
	var verdict error
	if waiting := sendAll(oneTimeout); waiting > 0 {
		verdict = fmt.Errorf("%d of %d producers still wait after %v", waiting, producers, oneTimeout)
	}
	knownbug.MayShow(t, verdict)
}
