package kafka

import (
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestARunningConsumerNeverGetsEventsOfADeletedTopicOfItsName(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	c := f.dial()
	bytesAt := func(offset int64) int {
		asked := kmsg.FetchRequestTopic{Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: offset, PartitionMaxBytes: 1 << 20}}}
		req := &kmsg.FetchRequest{Version: 12, SessionEpoch: -1, MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{asked}}
		return len(ask[*kmsg.FetchResponse](c, req).Topics[0].Partitions[0].RecordBatches)
	}
	ask[*kmsg.ProduceResponse](c, f.produce(batchOf("a", "b")))
	expect(t, "whether the old topic has events", bytesAt(0) > 0, true)
	ask[*kmsg.ProduceResponse](c, f.produce(batchOf("c")))

	f.recreate() // the fixture's broker has no watch, as if that were late
	expect(t, "the bytes that it gets of the deleted topic", bytesAt(2), 0)
}

func TestEventsFromBeforeLogAppendTimeKeepTheirTimestampType(t *testing.T) {
	t.Parallel()
	expect(t, "the verdict", relabelled(t, 1000), nil)
}

func TestPostdatedEventsFromBeforeLogAppendTimeKeepTheirTimestampType(t *testing.T) {
	t.Parallel()
	expect(t, "the verdict", relabelled(t, time.Now().Add(time.Hour).UnixMilli()), nil)
}

// relabelled is the verdict on an event that a producer has stamped before its topic gets LogAppendTime.
func relabelled(t *testing.T, timestamp int64) error {
	f := newFixture(t)
	c := f.dial()
	ask[*kmsg.ProduceResponse](c, f.produce(batchAt(timestamp)))
	setSetting(t, f, topic.TimestampType, topic.LogAppendTime)

	answer := &ask[*kmsg.FetchResponse](c, f.fetch(0)).Topics[0].Partitions[0]
	fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{}, answer, kgo.DefaultDecompressor(), nil)
	if len(fetched.Records) != 1 {
		t.Fatalf("got %d events: %v", len(fetched.Records), fetched.Err)
	}
	if fetched.Records[0].Attrs.TimestampType() != 0 {
		return errors.New("its producer's time is called LogAppendTime")
	}
	return nil
}
