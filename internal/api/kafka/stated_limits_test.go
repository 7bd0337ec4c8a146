package kafka

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestAnEventThatWasSentCompressedIsServedWithinItsTopicsLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	c := f.dial()
	value := strings.Repeat(`{"state":"packed"}`, 200_000)
	sent := record.Built(batchOf(value)).Compress(record.Gzip)
	expect(t, "the produce's error", produced(ask[*kmsg.ProduceResponse](c, f.produce(sent)))[0].ErrorCode, 0)

	for asked, wantCompressed := range map[int32]bool{1 << 20: true, 1 << 30: false} {
		req := f.fetch(0)
		req.Topics[0].Partitions[0].PartitionMaxBytes = asked
		answer := &ask[*kmsg.FetchResponse](c, req).Topics[0].Partitions[0]
		withinLimit := len(answer.RecordBatches) <= f.topic.Config.MaxBatchBytes()
		expect(t, fmt.Sprint("whether it is compressed for a consumer of ", asked, " bytes"), withinLimit, wantCompressed)

		fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{}, answer, kgo.DefaultDecompressor(), nil)
		if len(fetched.Records) != 1 || !bytes.Equal(fetched.Records[0].Value, []byte(value)) {
			t.Errorf("got %d events, and not the one that was sent: %v", len(fetched.Records), fetched.Err)
		}
	}
}

func TestAHealthyTopicIsNotUnderItsMinimumOfReplicas(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	c := f.dial()
	for minimum, want := range map[string]int{"-1": 1, "1": 1, " 2": 2, "3": 3, "2000000000": topic.MaxShownReplicas} {
		setSetting(t, f, topic.MinInSyncReplicas, minimum)
		p := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12}).Topics[0].Partitions[0]
		expect(t, "the replicas, and those in sync, for "+minimum, [2]int{len(p.Replicas), len(p.ISR)}, [2]int{want, want})
		expect(t, "the preferred leader", p.Replicas[0], p.Leader)
	}
}
