package clients

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// throttleCount counts the throttle times that franz-go is told.
type throttleCount struct{ atomic.Int32 }

func (n *throttleCount) OnBrokerThrottle(kgo.BrokerMetadata, time.Duration, bool) { n.Add(1) }

// Each client moves a megabyte each way, at 200 kB a second.
func TestClientsAreThrottled(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1})
	broker := c.Info().Kafka[0]
	expectOutput := func(t *testing.T, want string, command ...string) {
		t.Helper()
		began := time.Now()
		got := harness.Output(t, exec.CommandContext(withTimeout(t), command[0], command[1:]...))
		match := regexp.MustCompile(want).FindString(got)
		if match == "" {
			t.Fatalf("%q printed:\n%s\nwant %s", command, got, want)
		}
		t.Logf("after %v: %s", time.Since(began).Round(100*time.Millisecond), match)
	}
	tool := func(name, args string) []string {
		return java(t, append([]string{"org.apache.kafka.tools." + name, "--bootstrap-server", broker}, strings.Fields(args)...)...)
	}
	const defaults = "--entity-type clients --entity-default"
	expectOutput(t, "Completed", tool("ConfigCommand", "--alter --add-config producer_byte_rate=200000,consumer_byte_rate=200000 "+defaults)...)
	expectOutput(t, `default client-id are consumer_byte_rate=200000.0, producer_byte_rate=200000.0`, tool("ConfigCommand", "--describe "+defaults)...)

	t.Run("clients", func(t *testing.T) {
		for _, name := range []string{"java", "librdkafka", "franz-go"} {
			c.CreateTopic(name, 1)
		}
		t.Run("java", func(t *testing.T) {
			t.Parallel()
			const common = "--topic java --num-records 1000 --print-metrics --command-property client.id=java "
			expectOutput(t, `produce-throttle-time-max\S* +: [1-9][0-9.]*`, tool("ProducerPerformance", common+"--record-size 1000 --throughput -1")...)
			expectOutput(t, `fetch-throttle-time-max\S* +: [1-9][0-9.]*`, tool("ConsumerPerformance", common+"--timeout 100000")...)
		})
		t.Run("librdkafka", func(t *testing.T) {
			t.Parallel()
			expectOutput(t, `produce [1-9]\d*\nfetch [1-9]\d*`,
				installed(t, "bin/python"), filepath.Join("programs", "throttled_librdkafka.py"), broker, "librdkafka", "librdkafka")
		})
		t.Run("franz-go", func(t *testing.T) {
			t.Parallel()
			var told throttleCount
			client := c.Client(kgo.ClientID("franz-go"), kgo.WithHooks(&told), kgo.ProducerBatchMaxBytes(100_000))
			var events []*kgo.Record
			for range 1000 {
				events = append(events, &kgo.Record{Topic: "franz-go", Value: make([]byte, 1000)})
			}
			began := time.Now()
			harness.Must(t, client.ProduceSync(withTimeout(t), events...).FirstErr())
			producing, halfway := told.Swap(0), time.Now()
			client.AddConsumeTopics("franz-go")
			for ctx, read := withTimeout(t), 0; read < len(events); {
				fetches := client.PollFetches(ctx)
				harness.Must(t, fetches.Err())
				read += fetches.NumRecords()
			}
			t.Logf("produced in %v, and fetched in %v", halfway.Sub(began), time.Since(halfway))
			if producing == 0 || told.Load() == 0 {
				t.Errorf("it was throttled %d times in producing, and %d in fetching", producing, told.Load())
			}
		})
	})
	for _, name := range []string{"java", "librdkafka", "franz-go"} {
		if c.Sum(up.Broker, "tarn_kafka_throttled_seconds_total", "client_id", name) == 0 {
			t.Errorf("no metric names %s", name)
		}
	}
	expectOutput(t, "Completed", tool("ConfigCommand", "--alter --delete-config producer_byte_rate,consumer_byte_rate "+defaults)...)
	if got := c.Run("quota", "list"); strings.Count(got, "\n") != 1 {
		t.Errorf("these are left:\n%s", got)
	}
}
