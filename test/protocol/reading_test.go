package protocol

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/test/harness"
)

func topicID(t *testing.T, client *kgo.Client, topic string) [16]byte {
	t.Helper()
	details, err := kadm.NewClient(client).ListTopics(withTimeout(t), topic)
	harness.Must(t, errors.Join(err, details.Error()))
	return details[topic].ID
}

func TestListOffsetsOnEveryBroker(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.CreateTopic("t", 2)
	client := producer(c)
	for _, ms := range []int64{1000, 3000, 2000, 5000, 4000} {
		harness.Must(t, client.ProduceSync(withTimeout(t), &kgo.Record{Topic: "t", Timestamp: time.UnixMilli(ms)}).FirstErr())
	}
	for _, broker := range client.SeedBrokers() {
		for _, want := range []struct {
			partition                int32
			asked, offset, timestamp int64
		}{
			{0, -2, 0, -1}, {0, -1, 5, -1}, {0, -3, 3, 5000},
			{0, 0, 0, 1000}, {0, 2000, 1, 3000}, {0, 3000, 1, 3000}, {0, 3001, 3, 5000}, {0, 5001, -1, -1},
			{1, -2, 0, -1}, {1, -1, 0, -1}, {1, -3, -1, -1}, {1, 0, -1, -1},
		} {
			resp, err := (&kmsg.ListOffsetsRequest{ReplicaID: -1, Topics: []kmsg.ListOffsetsRequestTopic{{
				Topic: "t", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: want.partition, Timestamp: want.asked}},
			}}}).RequestWith(withTimeout(t), broker)
			harness.Must(t, err)
			if got := resp.Topics[0].Partitions[0]; got.ErrorCode != 0 || got.Offset != want.offset || got.Timestamp != want.timestamp {
				t.Errorf("got %+v, want %+v", got, want)
			}
		}
	}
}

// A rawFetcher sends Fetch requests for the first partitions of topic "t".
type rawFetcher struct {
	t      *testing.T
	broker *kgo.Broker
	id     [16]byte
}

func (f rawFetcher) fetch(offsets []int64, maxBytes, partitionBytes int32, wait time.Duration) ([]kmsg.FetchResponseTopicPartition, error) {
	req := kmsg.NewPtrFetchRequest()
	req.MinBytes, req.MaxBytes, req.MaxWaitMillis = 1, maxBytes, int32(wait.Milliseconds())
	req.Topics = []kmsg.FetchRequestTopic{{Topic: "t", TopicID: f.id}}
	for i, offset := range offsets {
		p := kmsg.NewFetchRequestTopicPartition()
		p.Partition, p.FetchOffset, p.PartitionMaxBytes = int32(i), offset, partitionBytes
		req.Topics[0].Partitions = append(req.Topics[0].Partitions, p)
	}
	resp, err := req.RequestWith(withTimeout(f.t), f.broker)
	if err != nil {
		return nil, err
	}
	return resp.Topics[0].Partitions, nil
}

func TestFetchKeepsByteLimitsAndStarvesNoPartition(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1})
	const partitions, each, valueBytes = 8, 100, 10 << 10
	c.CreateTopic("t", partitions)
	client := producer(c)
	sent := events("t", partitions, partitions*each)
	for _, r := range sent {
		r.Value = bytes.Repeat([]byte("x"), valueBytes)
	}
	harness.Must(t, client.ProduceSync(withTimeout(t), sent...).FirstErr())
	fetcher := rawFetcher{t, client.SeedBrokers()[0], topicID(t, client, "t")}

	for _, limit := range []struct{ all, each int32 }{{1, 1}, {100 << 10, 1 << 20}, {1 << 20, 30 << 10}} {
		offsets := make([]int64, partitions)
		for left := len(sent); left > 0; {
			got, err := fetcher.fetch(offsets, limit.all, limit.each, 10*time.Second)
			harness.Must(t, err)
			size, largest, count := 0, 0, 0
			for _, p := range got {
				harness.Must(t, kerr.ErrorForCode(p.ErrorCode))
				size, largest = size+len(p.RecordBatches), max(largest, len(p.RecordBatches))
				harness.Must(t, record.Scan(p.RecordBatches, func(offset record.Offset, _ *record.Record) error {
					if int64(offset) == offsets[p.Partition] {
						offsets[p.Partition]++
						count++
					}
					return nil
				}))
			}
			// As in Kafka, a reply may break the limits to make any progress at all.
			if left -= count; count == 0 || count > 1 && (size > int(limit.all) || largest > int(limit.each)) {
				t.Fatalf("with limits %+v: %d events in %d bytes, %d of them for one partition", limit, count, size, largest)
			}
			for partition, offset := range offsets {
				if offset == 0 && left < len(sent)/2 {
					t.Fatalf("with limits %+v: half is read, and nothing of partition %d: %v", limit, partition, offsets)
				}
			}
		}
	}
}

func TestLongPollOnOneBrokerSeesAWriteToAnother(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.CreateTopic("t", 1)
	writer, reader := producer(c), c.Client()
	id := topicID(t, reader, "t")
	sizes := make(chan int)
	for _, broker := range reader.SeedBrokers() {
		fetcher := rawFetcher{t, broker, id}
		past, err := fetcher.fetch([]int64{1}, 1<<20, 1<<20, 0)
		harness.Must(t, err)
		if past[0].ErrorCode != kerr.OffsetOutOfRange.Code || past[0].HighWatermark != -1 {
			t.Errorf("past the end: got %+v", past[0])
		}
		go func() {
			size := 0
			if got, err := fetcher.fetch([]int64{0}, 1<<20, 1<<20, 30*time.Second); err == nil {
				size = len(got[0].RecordBatches)
			}
			sizes <- size
		}()
	}
	harness.Must(t, writer.ProduceSync(withTimeout(t), events("t", 1, 1)...).FirstErr())
	for range reader.SeedBrokers() {
		if <-sizes == 0 {
			t.Error("a poll ended without the event")
		}
	}
}
