package kafka

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func setSetting(t *testing.T, f *fixture, name, value string) {
	expectError(t, "configuring", f.cfg.Topics.Configure(t.Context(), f.topic.ID, func(config topic.Config) error {
		config.Set(name, value)
		return nil
	}), nil)
}

func batchAt(timestamps ...int64) []byte {
	builder := record.NewBuilder(nil, 0)
	for _, timestamp := range timestamps {
		builder.Add(&record.Record{Timestamp: timestamp})
	}
	return builder.Finish()
}

// Empty events that each have their own time grow eightfold when they are marked.
func TestEventsFromBeforeLogAppendTimeKeepTheirTimesWithinAFetchsLimit(t *testing.T) {
	const limit = 2000
	f := newFixture(t)
	c := f.dial()
	timestamps := make([]int64, 200)
	for i := range timestamps {
		timestamps[i] = int64(1000 + i)
	}
	ask[*kmsg.ProduceResponse](c, f.produce(batchAt(timestamps...)))
	setSetting(t, f, topic.TimestampType, topic.LogAppendTime)

	for next := int64(0); next < int64(len(timestamps)); {
		request := f.fetch(next)
		request.Topics[0].Partitions[0].PartitionMaxBytes = limit
		answer := &ask[*kmsg.FetchResponse](c, request).Topics[0].Partitions[0]
		fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: next}, answer, kgo.DefaultDecompressor(), nil)
		if len(answer.RecordBatches) > limit || len(fetched.Records) == 0 {
			t.Fatalf("offset %d gave %d events in %d bytes: %v", next, len(fetched.Records), len(answer.RecordBatches), fetched.Err)
		}
		for _, r := range fetched.Records {
			expect(t, "offset and time", [2]int64{r.Offset, r.Timestamp.UnixMilli()}, [2]int64{next, timestamps[next]})
			next++
		}
	}
}

func TestTheRecordWithABadTimestampIsNamed(t *testing.T) {
	f := newFixture(t)
	setSetting(t, f, topic.TimestampBeforeMaxMs, "3600000")
	answer := produced(ask[*kmsg.ProduceResponse](f.dial(), f.produce(batchAt(time.Now().UnixMilli(), time.Now().Add(-2*time.Hour).UnixMilli()))))[0]
	expectRefused(t, answer, kerr.InvalidTimestamp)
	if len(answer.ErrorRecords) != 1 || answer.ErrorRecords[0].RelativeOffset != 1 {
		t.Errorf("it names %+v", answer.ErrorRecords)
	}
	answer = produced(ask[*kmsg.ProduceResponse](f.dial(), f.produce(batchAt(record.NoTimestamp))))[0]
	expect(t, "the error for a record without a timestamp", answer.ErrorCode, 0)
}
