package kafka

import (
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// recreate deletes "t" and makes it again, through another broker.
func (f *fixture) recreate() {
	if err := f.others.Delete(f.Context(), f.topic.ID); err != nil {
		f.Fatal(err)
	}
	must(f.others.Create(f.Context(), topic.Spec{Name: "t", Partitions: 4}))
}

func TestEndOffsetIsNeverThatOfADeletedTopicOfItsName(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	client := f.dial()
	end := func() kmsg.ListOffsetsResponseTopicPartition {
		asked := kmsg.ListOffsetsRequestTopic{Topic: "t", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: read.Latest}}}
		return ask[*kmsg.ListOffsetsResponse](client, &kmsg.ListOffsetsRequest{Version: 6, Topics: []kmsg.ListOffsetsRequestTopic{asked}}).Topics[0].Partitions[0]
	}
	ask[*kmsg.ProduceResponse](client, f.produce(batchOf("a", "b")))
	expect(t, "the old topic's end", end().Offset, 2)

	f.recreate()
	f.catalog.CutOff(true)
	expect(t, "whether a broker that cannot know says to retry", kerr.IsRetriable(kerr.ErrorForCode(end().ErrorCode)), true)
	f.catalog.CutOff(false)
	expect(t, "the new topic's end", end().Offset, 0)
}

// The catalog may be back by the time the Reader asks it, and the deleted topic's
// start would make a consumer skip the new topic's first events.
func TestEarliestOffsetIsNeverThatOfADeletedTopicOfItsName(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.recreate()
	f.catalog.CutOff(true)
	asked := kmsg.ListOffsetsRequestTopic{Topic: "t", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: read.Earliest}}}
	reply := ask[*kmsg.ListOffsetsResponse](f.dial(), &kmsg.ListOffsetsRequest{Version: 6, Topics: []kmsg.ListOffsetsRequestTopic{asked}})
	expect(t, "whether a broker that cannot know says to retry", kerr.IsRetriable(kerr.ErrorForCode(reply.Topics[0].Partitions[0].ErrorCode)), true)
}

func TestCommitIsNeverStoredForADeletedTopicOfItsName(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	commit := func(offset int64) {
		asked := kmsg.OffsetCommitRequestTopic{Topic: "t", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}}
		req := &kmsg.OffsetCommitRequest{Version: 8, Group: "g", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{asked}}
		client := f.dial()
		ask[*kmsg.ApiVersionsResponse](client, &kmsg.ApiVersionsRequest{}) // or it could not go back from 7
		f.await("the commit is acknowledged", func() bool {
			return ask[*kmsg.OffsetCommitResponse](client, req).Topics[0].Partitions[0].ErrorCode == 0
		})
	}
	var routing sync.WaitGroup
	t.Cleanup(routing.Wait)
	routing.Go(func() { f.cfg.Router.(*route.Router).Run(t.Context()) })
	commit(7)
	f.recreate()
	commit(3)
	req := &kmsg.OffsetFetchRequest{Version: 7, Group: "g", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "t", Partitions: []int32{0}}}}
	expect(t, "the committed offset", ask[*kmsg.OffsetFetchResponse](f.dial(), req).Topics[0].Partitions[0].Offset, 3)
}

func TestNewConsumerNeverGetsEventsOfADeletedTopicOfItsName(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	client := f.dial()
	fetch := func(offset int64) kmsg.FetchResponseTopicPartition {
		asked := kmsg.FetchRequestTopic{Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: offset, PartitionMaxBytes: 1 << 20}}}
		req := &kmsg.FetchRequest{Version: 12, SessionEpoch: -1, MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{asked}}
		return ask[*kmsg.FetchResponse](client, req).Topics[0].Partitions[0]
	}
	ask[*kmsg.ProduceResponse](client, f.produce(batchOf("a", "b")))
	expect(t, "whether the old topic has events", len(fetch(0).RecordBatches) > 0, true)

	f.recreate()
	f.catalog.CutOff(true)
	expect(t, "the error for carrying on without the catalog", fetch(2).ErrorCode, 0)
	expect(t, "whether a broker that cannot know says to retry", kerr.IsRetriable(kerr.ErrorForCode(fetch(0).ErrorCode)), true)
	f.catalog.CutOff(false)
	got := fetch(0)
	expect(t, "the error for the new topic", got.ErrorCode, 0)
	expect(t, "the bytes of the new topic", len(got.RecordBatches), 0)
}
