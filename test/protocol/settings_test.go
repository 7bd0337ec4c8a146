package protocol

import (
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/test/harness"
)

// awaitSameTable waits until a topic's table has just what a consumer gets.
func awaitSameTable(t *testing.T, c *harness.Cluster, topic string) {
	tables, admin := c.Tables(), kadm.NewClient(c.Client())
	harness.Eventually(t, func() error {
		starts, err := admin.ListStartOffsets(withTimeout(t), topic)
		harness.Must(t, err, starts.Error())
		tables.Deleted = harness.Ends{}
		starts.Each(func(start kadm.ListedOffset) { tables.Deleted[start.Partition] = start.Offset })
		var streamed harness.Digest
		c.Stream(topic, streamed.Add)
		table, err := tables.Read(t.Context(), "tables."+topic)
		if err == nil && table.Digest != streamed {
			err = fmt.Errorf("the table has %+v, and the stream %+v", table.Digest, streamed)
		}
		return err
	})
}

// sendNumbered sends a producer's nth batch, of two events from 1970, until it has an answer.
func sendNumbered(t *testing.T, broker *kgo.Broker, producerID int64, n int32, value string) (answer kmsg.ProduceResponseTopicPartition) {
	builder := record.NewBuilder(nil, 0)
	builder.Add(&record.Record{Timestamp: 1000, Value: []byte(value)})
	builder.Add(&record.Record{Timestamp: 90_000, Value: fmt.Append(nil, n)})
	var batch kmsg.RecordBatch
	harness.Must(t, batch.ReadFrom(builder.Finish()))
	batch.ProducerID, batch.ProducerEpoch, batch.FirstSequence = producerID, 0, 2*n
	const afterChecksum = 21
	batch.CRC = int32(crc32.Checksum(batch.AppendTo(nil)[afterChecksum:], crc32.MakeTable(crc32.Castagnoli)))

	metadata, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("stamped")}}}).RequestWith(withTimeout(t), broker)
	harness.Must(t, err)
	request := &kmsg.ProduceRequest{Acks: -1, Topics: []kmsg.ProduceRequestTopic{{
		Topic: "stamped", TopicID: metadata.Topics[0].TopicID, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch.AppendTo(nil)}},
	}}}
	harness.Eventually(t, func() error {
		response, err := request.RequestWith(withTimeout(t), broker)
		if err != nil {
			return err
		}
		answer = response.Topics[0].Partitions[0]
		if err := kerr.ErrorForCode(answer.ErrorCode); kerr.IsRetriable(err) {
			return err
		}
		return nil
	})
	return answer
}

func TestProducerRetryStreamAndTableAgreeOnTheAppendTime(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1})
	c.CreateTopic("stamped", 1, "message.timestamp.type=LogAppendTime", "message.timestamp.before.max.ms=1000")
	client := c.Client()
	producerID, _, err := client.ProducerID(withTimeout(t))
	harness.Must(t, err)

	// A partition remembers five batches. Retries of the first two must be traced.
	var times []int64
	for n := range int32(7) {
		before := time.Now().UnixMilli()
		answer := sendNumbered(t, client.SeedBrokers()[0], producerID, n, "first")
		if answer.ErrorCode != 0 || answer.LogAppendTime < before || answer.LogAppendTime > time.Now().UnixMilli() {
			t.Fatalf("batch %d was sent at %d, and got %+v", n, before, answer)
		}
		times = append(times, answer.LogAppendTime)
	}
	for _, broker := range client.SeedBrokers() {
		for _, n := range []int32{0, 6} {
			if answer := sendNumbered(t, broker, producerID, n, "first"); answer.BaseOffset != int64(2*n) || answer.LogAppendTime != times[n] {
				t.Errorf("batch %d was appended at %d, and its retry got %+v", n, times[n], answer)
			}
			if answer := sendNumbered(t, broker, producerID, n, "other"); answer.ErrorCode != kerr.OutOfOrderSequenceNumber.Code {
				t.Errorf("other events with the numbers of batch %d got %+v", n, answer)
			}
		}
	}

	expectTimes := func() {
		count := 0
		c.Stream("stamped", func(r *kgo.Record) {
			count++
			if r.Timestamp.UnixMilli() != times[r.Offset/2] || r.Attrs.TimestampType() != 1 {
				t.Errorf("offset %d has the time %d, of type %d", r.Offset, r.Timestamp.UnixMilli(), r.Attrs.TimestampType())
			}
		})
		if count != 2*len(times) {
			t.Errorf("the stream has %d events", count)
		}
	}
	expectTimes()
	awaitSameTable(t, c, "stamped")
	c.Restart("broker-0", "broker-1") // so that they read the table's files
	expectTimes()
}

func TestABatchWithATimestampOutOfBoundsIsRefusedWhole(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.CreateTopic("open", 1)
	c.CreateTopic("bounded", 1, "message.timestamp.after.max.ms=3600000", "message.timestamp.difference.max.ms=86400000")
	stored := map[string]int{}
	for _, attempt := range []struct {
		topic string
		shift time.Duration
		want  error
	}{
		{"open", 48 * time.Hour, nil},
		{"bounded", 2 * time.Hour, kerr.InvalidTimestamp},
		{"bounded", 30 * time.Minute, nil},
		{"bounded", -2 * time.Hour, nil},
		{"bounded", -25 * time.Hour, kerr.InvalidTimestamp},
	} {
		client := producer(c, kgo.DefaultProduceTopic(attempt.topic), kgo.ManualFlushing())
		var results kgo.FirstErrPromise
		client.Produce(withTimeout(t), &kgo.Record{}, results.Promise())
		client.Produce(withTimeout(t), &kgo.Record{Timestamp: time.Now().Add(attempt.shift)}, results.Promise())
		harness.Must(t, client.Flush(withTimeout(t)))
		if err := results.Err(); !errors.Is(err, attempt.want) {
			t.Errorf("%+v got %v", attempt, err)
		}
		if attempt.want == nil {
			stored[attempt.topic] += 2
		}
	}
	for topic, missing := range stored {
		c.Stream(topic, func(*kgo.Record) { missing-- })
		if missing != 0 {
			t.Errorf("%s lacks %d events", topic, missing)
		}
	}
}

func TestRetentionBytesLimitsEachPartitionAndTheTableFollows(t *testing.T) {
	t.Parallel()
	const limit, valueBytes, eventsPerRound, rounds = 1 << 20, 10_000, 700, 2
	c := harness.Start(t, harness.Options{Compactors: 1, Grace: 4 * time.Second})
	c.CreateTopic("clicks", 2, fmt.Sprint("retention.bytes=", limit))
	client := producer(c)
	for range rounds {
		var records []*kgo.Record
		for range eventsPerRound {
			value := make([]byte, valueBytes)
			_, _ = rand.Read(value) // it never fails
			// The second partition has as many events, in the same files, and stays far below the limit.
			records = append(records, &kgo.Record{Topic: "clicks", Value: value}, &kgo.Record{Topic: "clicks", Partition: 1, Value: value[:10]})
		}
		harness.Must(t, client.ProduceSync(withTimeout(t), records...).FirstErr())
	}

	harness.Eventually(t, func() error {
		starts, err := kadm.NewClient(client).ListStartOffsets(withTimeout(t), "clicks")
		harness.Must(t, err, starts.Error())
		kept := (rounds*eventsPerRound - starts["clicks"][0].Offset) * valueBytes
		if kept < limit*99/100 || starts["clicks"][1].Offset > 0 {
			t.Fatalf("events have gone early: %+v", starts)
		}
		const pageGroupBytes = 6 << 20
		if kept > limit+limit/8+pageGroupBytes {
			return fmt.Errorf("the first partition has %d bytes", kept)
		}
		return nil
	})
	awaitSameTable(t, c, "clicks")
}

func TestTopicsAreCreatedOnFirstUseUnlessThatIsTurnedOff(t *testing.T) {
	t.Parallel()
	for want, flags := range map[error][]string{nil: nil, kerr.UnknownTopicOrPartition: {"--auto-create-partitions", "0"}} {
		c := harness.Start(t, harness.Options{Flags: map[up.Role][]string{up.Broker: flags}})
		client := c.Client(kgo.AllowAutoTopicCreation(), kgo.UnknownTopicRetries(0))
		if err := client.ProduceSync(withTimeout(t), &kgo.Record{Topic: "new"}).FirstErr(); !errors.Is(err, want) {
			t.Errorf("with the flags %q, a first event got %v", flags, err)
		}
	}
}
