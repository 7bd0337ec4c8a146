package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
)

func TestClientsStayInTheirZoneUntilItIsEmpty(t *testing.T) {
	t.Parallel()
	zones := []string{"a", "b", "c"}
	c := harness.Start(t, harness.Options{Brokers: 3, Zones: zones})
	c.CreateTopic("t", 100)
	in := func(zone string) []kgo.Opt {
		return []kgo.Opt{kgo.ClientID("test,zone=" + zone), kgo.MetadataMinAge(100 * time.Millisecond)}
	}
	expectServers := func(request string, want ...bool) {
		t.Helper()
		for i := range want {
			count := c.Metrics(fmt.Sprint("broker-", i)).Sum("tarn_kafka_request_seconds", "request", request)
			if count > 0 != want[i] {
				t.Errorf("broker %d has answered %v of %s", i, count, request)
			}
		}
	}
	var sent []*kgo.Record
	write := func(client *kgo.Client) {
		more := events("t", 100, 500)
		harness.Must(t, client.ProduceSync(withTimeout(t), more...).FirstErr())
		sent = append(sent, more...)
	}

	last := producer(c, in("c")...)
	write(last)
	expectServers("Produce", false, false, true)
	write(producer(c, in("a")...))
	expectServers("Produce", true, false, true)
	expectEvents(t, c.Client(append(in("b"), kgo.ConsumeTopics("t"))...), sent)
	expectServers("Fetch", false, true, false)

	c.Kill("broker-2")
	write(last)
	expectEvents(t, c.Client(append(in("c"), kgo.ConsumeTopics("t"))...), sent)
}
