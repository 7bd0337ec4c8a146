package protocol

import (
	"fmt"
	"maps"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestConsumersGetTheTopicsCodecOrElseTheBrokers(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Flags: map[up.Role][]string{up.Broker: {"--fetch-codec", "lz4"}}})
	value := strings.Repeat("courier ", 100)
	for name, number := range map[string]uint8{"uncompressed": 0, "gzip": 1, "snappy": 2, "lz4": 3, "zstd": 4, "producer": 3} {
		c.CreateTopic(name, 1, "compression.type="+name)
		var sent []*kgo.Record
		var want strings.Builder
		for i := range 500 { // several batches
			sent = append(sent, &kgo.Record{Topic: name, Value: []byte(value)})
			fmt.Fprintf(&want, "%d %s\n", i, value)
		}
		harness.Must(t, producer(c).ProduceSync(withTimeout(t), sent...).FirstErr())
		got := c.Client(kgo.ConsumeTopics(name)).PollFetches(withTimeout(t))
		if harness.Must(t, got.Err()); got.Records()[0].Attrs.CompressionType() != number {
			t.Errorf("topic %s came with codec %d", name, got.Records()[0].Attrs.CompressionType())
		}
		kcat := exec.CommandContext(withTimeout(t), harness.Tool(t, "kcat"),
			"-C", "-b", c.Info().Kafka[0], "-t", name, "-c", "500", "-X", "check.crcs=true", "-f", `%o %s\n`)
		if read := harness.Output(t, kcat); read != want.String() {
			t.Errorf("from topic %s, kcat read something else:\n%.500s", name, read)
		}
	}
}

func TestProducingCreatesATopicWhereBrokersAllowIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Flags: map[up.Role][]string{up.Broker: {"--auto-create-partitions", "3"}}})
	sent := events("new", 3, 30)
	harness.Must(t, producer(c, kgo.AllowAutoTopicCreation()).ProduceSync(withTimeout(t), sent...).FirstErr())
	expectEvents(t, c.Client(kgo.ConsumeTopics("new")), sent)
}

func TestRunningClientsFollowATopicThatGrows(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	for name, protocol := range map[string]kgo.Opt{"classic": kgo.Balancers(kgo.RangeBalancer()), "incremental": kgo.ServerSideBalancer()} {
		c.CreateTopic(name, 2)
		often := []kgo.Opt{kgo.MetadataMinAge(50 * time.Millisecond), kgo.MetadataMaxAge(200 * time.Millisecond)}
		writer := c.Client(append(often, kgo.RecordPartitioner(kgo.RoundRobinPartitioner()))...)
		reader := c.Client(append(often, protocol, kgo.ConsumerGroup(name), kgo.ConsumeTopics(name))...)
		type place struct {
			partition int32
			offset    int64
		}
		made, reached := 0, map[int32]bool{}
		acked, read := map[place]string{}, map[place]string{}
		flowTo := func(partitions int) {
			for ctx := withTimeout(t); len(reached) < partitions; {
				var batch []*kgo.Record
				for range 100 {
					made++
					batch = append(batch, &kgo.Record{Topic: name, Value: fmt.Append(nil, made)})
				}
				harness.Must(t, writer.ProduceSync(ctx, batch...).FirstErr())
				for _, r := range batch {
					acked[place{r.Partition, r.Offset}], reached[r.Partition] = string(r.Value), true
				}
			}
			for ctx := withTimeout(t); len(read) < made; {
				fetches := reader.PollFetches(ctx)
				harness.Must(t, fetches.Err())
				fetches.EachRecord(func(r *kgo.Record) { read[place{r.Partition, r.Offset}] = string(r.Value) })
			}
		}
		flowTo(2)
		grown, err := kadm.NewClient(c.Client()).UpdatePartitions(withTimeout(t), 50, name)
		harness.Must(t, err)
		harness.Must(t, grown.Error())
		flowTo(50)
		if len(acked) != made || !maps.Equal(acked, read) {
			t.Errorf("%s: %d events were sent and %d acknowledged, but other events were read", name, made, len(acked))
		}
	}
}
